package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.wire.health.Thresholds;

/**
 * How long one process may stay silent before it is suspected.
 *
 * <p>A wrong suspicion is safe but costs a failover and a rejoin, which on a starved machine cause
 * the next one. So patience grows to twice any recent silence that nearly ran out, and doubles with
 * each wrong suspicion after the first, and is forgotten after a quiet spell. A broken connection
 * means a dead process far more surely than silence does, and cuts it short.
 */
final class Patience {
  private static final long AFTER_DISCONNECT_NANOS = MILLISECONDS.toNanos(300);
  private static final int MAX_FACTOR = 16;

  private final long baseNanos;
  private long extendedNanos;
  private long extendedUntilNanos;
  private long heardAtNanos;
  private long deadlineNanos;
  private boolean broken;

  /** Starts out with extra patience, which lapses by itself. */
  Patience(long baseNanos, long firstNanos, long nowNanos) {
    this.baseNanos = baseNanos;
    extendedNanos = firstNanos;
    extendedUntilNanos = nowNanos + 2 * firstNanos;
    heardAtNanos = nowNanos;
    deadlineNanos = nowNanos + firstNanos;
  }

  void heard(long nowNanos) {
    long silenceNanos = nowNanos - heardAtNanos;
    long limitNanos = limitNanos(nowNanos);
    boolean onNotice = extendedUntilNanos - nowNanos > 0;
    if (silenceNanos > limitNanos) {
      extend(onNotice ? 2 * limitNanos : limitNanos, nowNanos);
    } else if (silenceNanos > limitNanos / 2) {
      extend(2 * silenceNanos, nowNanos);
    }
    broken = false;
    heardAtNanos = nowNanos;
    deadlineNanos = nowNanos + limitNanos(nowNanos);
  }

  void disconnected(long nowNanos) {
    disconnected(nowNanos, AFTER_DISCONNECT_NANOS);
  }

  void disconnected(long nowNanos, long graceNanos) {
    broken = true;
    deadlineNanos = nowNanos + Math.min(remainingNanos(nowNanos), graceNanos);
  }

  /** The leader itself was not listening for this long. */
  void excuse(long stallNanos) {
    heardAtNanos += stallNanos;
    deadlineNanos += stallNanos;
  }

  long remainingNanos(long nowNanos) {
    return deadlineNanos - nowNanos;
  }

  /** The same, if a process whose connection is whole may be silent for at least this long. */
  long remainingNanos(long nowNanos, long leastNanos) {
    return broken
        ? remainingNanos(nowNanos)
        : Math.max(remainingNanos(nowNanos), heardAtNanos + leastNanos - nowNanos);
  }

  private long limitNanos(long nowNanos) {
    return extendedUntilNanos - nowNanos > 0 ? extendedNanos : baseNanos;
  }

  private void extend(long limitNanos, long nowNanos) {
    extendedNanos = Math.min(limitNanos, MAX_FACTOR * baseNanos);
    extendedUntilNanos = nowNanos + Thresholds.RECENT_NANOS;
  }
}
