package keystone.wire.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What a {@link HealthMonitor} knows of one peer. Requests carry rising numbers, and the peer takes
 * them in order, so an answer settles every request before it too.
 *
 * <p>A peer is <em>late</em> from when it owes an answer for too long until it gives one in time.
 * That may be a single pause. It is <em>slow</em> once lateness has added up, and then stays so
 * until it has answered in time for a while, which doubles with each relapse.
 */
public final class PeerHealth {
  /** Longer than a young collection, so that one of those does not make a peer slow. */
  private static final long SLOW_AFTER_LATE_NANOS = MILLISECONDS.toNanos(40);

  /** Short enough that a peer which stands still for 60 ms at a time is caught in most of them. */
  private static final long PROBE_GAP_NANOS = MILLISECONDS.toNanos(20);

  /** In long silences, so that a peer which has been late for long is soon clear of it. */
  private static final int MOST_ARREARS = 5;

  private static final int TRIPS_IN_MEAN = 4;

  final String zone;
  final UsualDelay.Entry counted;

  /** Whether the monitor is reviewing it. */
  boolean watched;

  private final HealthMonitor monitor;
  private final Unanswered unanswered = new Unanswered();
  private final Hold hold;
  private long roundTripNanos = -1;
  private long meanTripNanos;
  private boolean late;
  private boolean broken;

  // On the loop's own clock, and not the monitor's.
  private long lastSentNanos;
  private long unhealthySinceNanos;
  private long lateSinceNanos;
  private long latenessNanos;
  private long arrearsNanos;
  private long latenessAsOfNanos;

  PeerHealth(HealthMonitor monitor, UsualDelay usual, String zone, long nowNanos) {
    this.monitor = monitor;
    this.zone = zone;
    counted = usual.new Entry(this);
    lastSentNanos = nowNanos - PROBE_GAP_NANOS;
    unhealthySinceNanos = nowNanos;
    lateSinceNanos = nowNanos;
    latenessAsOfNanos = nowNanos;
    hold = new Hold(nowNanos);
  }

  /** Notes a request that the peer should answer at once. */
  public void sent(long number, long nowNanos) {
    lastSentNanos = nowNanos;
    unanswered.add(number, monitor.attentiveNanos(nowNanos));
    counted.noteChange();
    monitor.watch(this);
  }

  public void answered(long number, long nowNanos) {
    broken = false;
    counted.noteChange();
    if (!unanswered.isOldestSettledBy(number)) {
      return;
    }
    long attentiveNanos = monitor.attentiveNanos(nowNanos);
    while (unanswered.isOldestSettledBy(number)) {
      roundTripNanos = attentiveNanos - unanswered.removeOldest();
      meanTripNanos += (roundTripNanos - meanTripNanos) / TRIPS_IN_MEAN;
    }
    late = late && monitor.isTooLong(delayNanos());
    if (!late) {
      hold.endIfOver(nowNanos);
    }
  }

  /** The connection failed, so what was sent will not be answered. It is late until it answers. */
  public void broke() {
    unanswered.clear();
    counted.noteChange();
    broken = true;
    late = true;
  }

  /** Something between has held up what was sent, so the peer owes nothing. */
  public void forgive() {
    unanswered.clear();
  }

  /** Counts the peer as slow from now, for a caller that has acted on its lateness already. */
  public void holdOut(long nowNanos) {
    if (!isSlow()) {
      monitor.noteHeldOut(this);
    }
    hold.extend(nowNanos);
  }

  public boolean isLate() {
    return late;
  }

  public boolean isSlow() {
    return hold.isOn();
  }

  /** Whether the connection has failed, and the peer has not answered since. */
  public boolean isBroken() {
    return broken;
  }

  public boolean isHealthy() {
    return !late && !isSlow();
  }

  /** Whether the oldest request that it owes is too old, as of the latest review. */
  public boolean isOverdue() {
    return monitor.isTooLong(owedNanos());
  }

  /** How long ago a peer that is late or slow was last found late while it was healthy. */
  public long unhealthyNanos(long nowNanos) {
    return nowNanos - unhealthySinceNanos;
  }

  /** For how long a peer that is overdue has given no answer in time. */
  public long lateNanos(long nowNanos) {
    return nowNanos - lateSinceNanos;
  }

  /**
   * How much longer it has lately been late than in time. That grows only in a peer that is late
   * for most of the time, and shrinks while it is asked nothing.
   */
  public long arrearsNanos(long nowNanos) {
    long inTimeNanos = late ? 0 : Math.max(0, nowNanos - latenessAsOfNanos);
    return Math.max(0, arrearsNanos - inTimeNanos);
  }

  public boolean owesAnswer() {
    return !unanswered.isEmpty();
  }

  /** Whether a peer that is being given no work is due an empty request, to show how it is. */
  public boolean isDueProbe(long nowNanos) {
    return nowNanos - lastSentNanos >= PROBE_GAP_NANOS;
  }

  /** Its latest round trip, or -1 if it has never answered. */
  public long roundTripNanos() {
    return roundTripNanos;
  }

  /** Its latest round trip or the age of its oldest request, whichever is longer; -1 if neither. */
  public long delayNanos() {
    return Math.max(roundTripNanos, owesAnswer() ? owedNanos() : -1);
  }

  /** How long a request might wait there. A slow peer may be between two stalls. */
  public long likelyWaitNanos() {
    return broken ? Long.MAX_VALUE : Math.max(delayNanos(), isSlow() ? SLOW_AFTER_LATE_NANOS : 0);
  }

  /** Its delay as a yardstick for others, which one lucky answer does not shorten; -1 if none. */
  long usualDelayNanos() {
    return delayNanos() < 0 ? -1 : Math.max(delayNanos(), meanTripNanos);
  }

  /** Whether it has ever answered. */
  boolean isMeasured() {
    return roundTripNanos >= 0;
  }

  long owedNanos() {
    return owesAnswer() ? monitor.lastAttentiveNanos() - unanswered.oldestSentAtNanos() : 0;
  }

  long idleNanos(long nowNanos) {
    return nowNanos - lastSentNanos;
  }

  /** Whether it is slow and still gives cause, and is not merely waiting out its hold. */
  public boolean isStillSlow(long nowNanos) {
    return isSlow() && !broken && (late || remainingLatenessNanos(nowNanos) > 0);
  }

  /** Counts more time for which it has owed too long, and returns whether that makes it slow. */
  boolean addLateness(long nanos, long nowNanos) {
    unhealthySinceNanos = isHealthy() ? nowNanos : unhealthySinceNanos;
    lateSinceNanos = late ? lateSinceNanos : nowNanos;
    long addedNanos = late ? nanos : owedNanos();
    arrearsNanos =
        Math.min(
            arrearsNanos(nowNanos - addedNanos) + addedNanos,
            MOST_ARREARS * Thresholds.LONG_SILENCE_NANOS);
    late = true;
    long earlierNanos = remainingLatenessNanos(nowNanos - nanos);
    latenessNanos = Math.min(earlierNanos + nanos, SLOW_AFTER_LATE_NANOS);
    latenessAsOfNanos = nowNanos;
    return latenessNanos == SLOW_AFTER_LATE_NANOS;
  }

  /** Lateness for only a small share of the time never adds up. */
  private long remainingLatenessNanos(long nowNanos) {
    long sinceNanos = Math.max(0, nowNanos - latenessAsOfNanos);
    return Math.max(0, latenessNanos - sinceNanos / Thresholds.FEW);
  }
}
