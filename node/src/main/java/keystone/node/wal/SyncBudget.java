package keystone.node.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Keeps a log to 500 syncs a second. A sync costs as much processor time as a whole write does,
 * however little it carries, and a fast disk would otherwise run thousands. Since each peer waits
 * for its answer before it sends again, this also bounds the batches between nodes.
 */
final class SyncBudget {
  private static final long GAP_NANOS = MILLISECONDS.toNanos(2);

  /** One transaction can reach a node as a primary and as a backup, and should not wait. */
  private static final int SAVED_SYNCS = 3;

  private long freeAtNanos;

  SyncBudget(long nowNanos) {
    freeAtNanos = nowNanos - SAVED_SYNCS * GAP_NANOS;
  }

  /** Takes one sync's share, and returns how long that sync must wait. */
  long reserve(long nowNanos) {
    long waitNanos = Math.max(freeAtNanos - nowNanos, -SAVED_SYNCS * GAP_NANOS);
    freeAtNanos = nowNanos + waitNanos + GAP_NANOS;
    return Math.max(0, waitNanos);
  }
}
