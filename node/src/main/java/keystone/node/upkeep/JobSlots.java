package keystone.node.upkeep;

import java.util.concurrent.TimeUnit;

/**
 * How many jobs of one kind a node may run at once. An outage of the blob store fails those that
 * run, and takes their slots. They come back one a second, so the jobs that waited do not all begin
 * just when the flushes and the refills do.
 */
final class JobSlots {
  /** Small jobs mostly wait for the blob store, so more of them may run at once. */
  private static final int MOST = 12;

  private static final int MOST_IF_LARGE = 4;
  private static final long RETURN_NANOS = TimeUnit.SECONDS.toNanos(1);

  private int slots = MOST;
  private long changedAtNanos;

  int count(boolean jobsAreLarge) {
    return jobsAreLarge ? Math.min(slots, MOST_IF_LARGE) : slots;
  }

  void storeFailed(long nowNanos) {
    slots = Math.ceilDiv(slots, 2);
    changedAtNanos = nowNanos;
  }

  void succeeded(long nowNanos) {
    if (slots < MOST && nowNanos - changedAtNanos >= RETURN_NANOS) {
      slots++;
      changedAtNanos = nowNanos;
    }
  }
}
