package keystone.wire.history;

/**
 * When a version was the latest, by clocks that may disagree (A14). History shows the latest of
 * them, since an early date would give a restore later writes.
 *
 * @param millis since 1970
 * @param doubtMillis how much earlier it was by another clock, or since when the archive was held
 *     up
 */
public record Dating(long millis, long doubtMillis) {
  /** Even the freshest report of a clock is in whole seconds, and a moment old. */
  public static final long ROUGHNESS_MILLIS = 2_000;

  /** A restore may lack the writes of so long before its time, and none from earlier (A16). */
  public static final long RESOLUTION_MILLIS = 5_000;

  /** Stands for no doubt. Release 0.4.0 gave 0, whether or not the archive had been held up. */
  private static final long VOUCHED_MILLIS = 1;

  /** Clocks that differ by no more than their reports' roughness leave no doubt. */
  public static Dating between(long earliestMillis, long latestMillis) {
    long doubtMillis = latestMillis - earliestMillis;
    return new Dating(latestMillis, doubtMillis > ROUGHNESS_MILLIS ? doubtMillis : 0);
  }

  /** That of an epoch whose first write is of a time. The epoch before stands for no later one. */
  public Dating ofWritesSince(long firstMillis) {
    long heldUpMillis = Math.max(VOUCHED_MILLIS, millis - firstMillis - RESOLUTION_MILLIS);
    return new Dating(millis, Math.max(doubtMillis, heldUpMillis));
  }

  /** Whether it would show that the archive was held up. */
  public boolean showsStops() {
    return doubtMillis >= VOUCHED_MILLIS;
  }

  public long earliestMillis() {
    return doubtMillis == VOUCHED_MILLIS ? millis : millis - doubtMillis;
  }
}
