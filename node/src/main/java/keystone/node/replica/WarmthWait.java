package keystone.node.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A copy's wait for its caches to fill, before it takes over a partition's reads (P8). */
public final class WarmthWait {
  private static final long LEAST_NANOS = SECONDS.toNanos(6);

  /**
   * Filling yields to queries and is shared by a node's arriving copies, so it can be this slow.
   */
  private static final double BYTES_PER_SECOND = 1 << 20;

  private final NodeParts node;
  private final Replica replica;
  private final long deadlineNanos;

  /** Begins now. The replica has a copy. */
  public WarmthWait(NodeParts node, Replica replica) {
    this.node = node;
    this.replica = replica;
    double seconds = replica.heldCopy().data().manifest().sizeBytes() / BYTES_PER_SECOND;
    deadlineNanos = node.loop().nowNanos() + LEAST_NANOS + (long) (seconds * SECONDS.toNanos(1));
  }

  /** Whether the copy is warm, or has had all the time that it gets. */
  public boolean isOver() {
    Copy copy = replica.copy();
    return node.loop().nowNanos() - deadlineNanos >= 0
        || (copy != null && node.store().isWarm(copy.data()));
  }
}
