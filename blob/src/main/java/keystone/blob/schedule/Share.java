package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How much a node does of something that can give way to queries, from 0 to 1. It rises in equal
 * steps while the store's queue is short, and is cut in proportion while it is not, so the nodes
 * that share a store settle at equal parts of the room that it has. For the scheduler's loop.
 */
final class Share {
  /** A change takes about this long to show in the store's answers. */
  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);

  private static final double CUT = 0.75;

  private final StoreQueue queue;
  private final long mostQueueNanos;
  private final double step;
  private double share = 1;
  private long seenNews;
  private long nextStepNanos;

  Share(StoreQueue queue, long mostQueueNanos, int steps) {
    this.queue = queue;
    this.mostQueueNanos = mostQueueNanos;
    step = 1.0 / steps;
  }

  double get(long nowNanos) {
    if (queue.news() != seenNews && nowNanos >= nextStepNanos) {
      seenNews = queue.news();
      nextStepNanos = nowNanos + STEP_NANOS;
      share = queue.nanos() > mostQueueNanos ? share * CUT : Math.min(1, share + step);
    }
    return share;
  }
}
