package keystone.node.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;

/** A copy's wait for its caches to fill, before it takes over a partition's reads (P8). */
public final class WarmthWait {
  private static final long LEAST_NANOS = SECONDS.toNanos(6);

  /**
   * Filling yields to queries, so it can be this slow, for all of a node's arriving copies
   * together.
   */
  private static final double BYTES_PER_SECOND = 1 << 20;

  /** A node whose own way to the bucket is broken must not hold moves up for ever. */
  private static final int WAITS_IN_AN_OUTAGE = 50;

  private final NodeParts node;
  private final Replica replica;
  private final BooleanSupplier outOfReach;
  private final long firstNanos;
  private long mostBytes;
  private long startNanos;

  /** Begins now, and again while the bucket is out of reach. The replica has a copy. */
  public WarmthWait(NodeParts node, Replica replica, BooleanSupplier outOfReach) {
    this.outOfReach = outOfReach;
    this.node = node;
    this.replica = replica;
    mostBytes = replica.heldCopy().data().manifest().sizeBytes();
    startNanos = node.loop().nowNanos();
    firstNanos = startNanos;
  }

  /** Whether the copy is warm, or has had all the time that it gets. */
  public boolean isOver() {
    long nowNanos = node.loop().nowNanos();
    if (outOfReach.getAsBoolean() && nowNanos - firstNanos < WAITS_IN_AN_OUTAGE * LEAST_NANOS) {
      startNanos = nowNanos;
      return false;
    }
    mostBytes = Math.max(mostBytes, node.store().awaitedBytes());
    long mostNanos = LEAST_NANOS + (long) (mostBytes / BYTES_PER_SECOND * SECONDS.toNanos(1));
    long waitedNanos = nowNanos - startNanos;
    return waitedNanos >= mostNanos || isWarmEnough(node, replica, waitedNanos);
  }

  /** Old edges get a few seconds to reach the disk. A large partition's follow behind its reads. */
  public static boolean isWarmEnough(NodeParts node, Replica replica, long waitedNanos) {
    Copy copy = replica.copy();
    return copy != null
        && (waitedNanos < LEAST_NANOS
            ? node.store().isWarm(copy.data())
            : node.store().isWindowWarm(copy.data()));
  }
}
