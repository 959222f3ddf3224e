package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces out one loop's refusals that no {@link RefusalBudget} covers, by leaving each refused
 * connection unanswered for a while. A refusal costs half as much as a query, so clients that come
 * straight back would otherwise take the whole loop.
 */
final class RefusalBackoff {
  private static final long SPACING_NANOS = MICROSECONDS.toNanos(400);
  private static final long BURST_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_NANOS = MILLISECONDS.toNanos(1000);

  /** A team that is over its share is refused at others' expense, so it waits longer. */
  private static final long OVER_SHARE_NANOS = MILLISECONDS.toNanos(250);

  private long restedAtNanos;
  private boolean overShare;
  private boolean excused;

  RefusalBackoff(long nowNanos) {
    restedAtNanos = nowNanos;
  }

  /** Marks the refusal that the running fiber is about to report. */
  void noteOverShare() {
    overShare = true;
  }

  /** That refusal was within the budget, or its client's reads need the connection. */
  void excuse() {
    excused = true;
  }

  long nextNanos(long nowNanos) {
    if (excused) {
      excused = false;
      return 0;
    }
    long restNanos = Math.clamp(restedAtNanos - nowNanos, -BURST_NANOS, MAX_NANOS);
    restedAtNanos = nowNanos + restNanos + SPACING_NANOS;
    long leastNanos = overShare ? OVER_SHARE_NANOS : 0;
    overShare = false;
    return Math.max(leastNanos, restNanos);
  }
}
