package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How long requests queue at one endpoint, whichever nodes have filled it. A store's latency is too
 * scattered to show that, and so are this host's stalls. But a queue delays even the quickest of
 * several small reads, so that one is compared with what the quickest has taken at the best of
 * times. For the scheduler's loop. See journal/bucket-share.md.
 */
final class StoreQueue {
  private static final int GROUP = 8;
  private static final double SMOOTHING = 0.25;

  /** One group, which a stall of this process may have held, counts for no more. */
  private static final long MOST_NANOS = MILLISECONDS.toNanos(60);

  /** Chance alone makes the quickest of a group half this late. */
  private static final long SHORT_NANOS = MILLISECONDS.toNanos(7);

  /**
   * A queue that was long for two thirds of this time, though all gave way, is the store's new
   * latency. Forgetting the best times regardless would let a short queue grow, period by period.
   */
  private static final long PERIOD_NANOS = SECONDS.toNanos(10);

  private Group open = new Group();
  private long groups;
  private double quickestNanos;
  private double bestNanos = Double.MAX_VALUE;
  private double bestOfPeriodNanos = Double.MAX_VALUE;
  private int longOverShort;
  private long periodEndNanos;
  private long news;

  /** Reads that were sent one after another. Those that end together would be sorted by speed. */
  final class Group {
    private int sent;
    private int answered;
    private long leastNanos = Long.MAX_VALUE;

    void answered(long latencyNanos, long nowNanos) {
      leastNanos = Math.min(leastNanos, latencyNanos);
      if (++answered == GROUP) {
        add(leastNanos, nowNanos);
      }
    }
  }

  /** Counts a small read that is sent now. A group of which one fails says nothing. */
  Group send() {
    open = open.sent == GROUP ? new Group() : open;
    open.sent++;
    return open;
  }

  /** The store has said itself that it is full. */
  void throttled() {
    if (groups > 0) {
      smooth(Double.MAX_VALUE);
    }
  }

  double nanos() {
    return Math.max(0, quickestNanos - bestNanos);
  }

  /** Rises whenever more is known. */
  long news() {
    return news;
  }

  private void add(long leastNanos, long nowNanos) {
    groups++;
    smooth((double) leastNanos);
    bestNanos = Math.min(bestNanos, quickestNanos);
    bestOfPeriodNanos = Math.min(bestOfPeriodNanos, quickestNanos);
    longOverShort += nanos() > SHORT_NANOS ? 1 : -2;
    if (nowNanos >= periodEndNanos) {
      bestNanos = longOverShort > 0 ? bestOfPeriodNanos : bestNanos;
      bestOfPeriodNanos = Double.MAX_VALUE;
      longOverShort = 0;
      periodEndNanos = nowNanos + PERIOD_NANOS;
    }
  }

  private void smooth(double nanos) {
    double weight = Math.max(SMOOTHING, 1.0 / groups);
    quickestNanos += weight * (Math.min(nanos, bestNanos + MOST_NANOS) - quickestNanos);
    news++;
  }
}
