package keystone.wire.history;

/**
 * When a version was the latest, by clocks that may disagree (A14). History shows the latest of
 * them, since an early date would give a restore later writes.
 *
 * @param millis since 1970
 * @param doubtMillis how much earlier it was by another clock
 */
public record Dating(long millis, long doubtMillis) {
  /** Even the freshest report of a clock is in whole seconds, and a moment old. */
  public static final long ROUGHNESS_MILLIS = 2_000;

  /** Clocks that differ by no more than their reports' roughness leave no doubt. */
  public static Dating between(long earliestMillis, long latestMillis) {
    long doubtMillis = latestMillis - earliestMillis;
    return new Dating(latestMillis, doubtMillis > ROUGHNESS_MILLIS ? doubtMillis : 0);
  }

  public long earliestMillis() {
    return millis - doubtMillis;
  }
}
