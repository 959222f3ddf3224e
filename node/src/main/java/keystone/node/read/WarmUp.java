package keystone.node.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.BitSet;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.replica.WarmthWait;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Whether a process that has just started, or come back from a suspicion, is still filling its
 * caches. It rejoins its partitions at once, since a third copy matters more than speed, but asks
 * proxies to read elsewhere meanwhile (P8a).
 *
 * <p>It is over once each copy has been warm since the node held all that it should, or after half
 * a minute. Only {@link #isWarming} may be called off the node's loop.
 */
public final class WarmUp {
  private static final long LONGEST_NANOS = SECONDS.toNanos(30);

  private final NodeParts node;
  private volatile boolean warming = true;
  private long sinceNanos;

  /** The partitions that have yet to be warm, or null until the node holds them all. */
  private @Nullable BitSet cold;

  public WarmUp(NodeParts node) {
    this.node = node;
    sinceNanos = node.loop().nowNanos();
  }

  public boolean isWarming() {
    return warming;
  }

  /** Begins again if the directory has taken the node back, since it will have missed flushes. */
  public void imageChanged(ClusterImage previous, ClusterImage image, int nodeId) {
    // A node that was cut off sees only that its entry has changed, and that it has lost its
    // places.
    if (previous.partitionCount() == 0
        || nodeId >= previous.nodes().size()
        || (image.node(nodeId).changedAt() != previous.node(nodeId).changedAt()
            && !isWhole(image, nodeId))) {
      warming = true;
      sinceNanos = node.loop().nowNanos();
      cold = null;
    }
  }

  public void tick(ClusterImage image, int nodeId) {
    if (!warming) {
      return;
    }
    if (cold == null && isWhole(image, nodeId)) {
      cold = new BitSet();
      cold.set(0, image.partitionCount());
    }
    warming =
        node.loop().nowNanos() - sinceNanos < LONGEST_NANOS && (cold == null || isAnyLeft(cold));
  }

  private boolean isAnyLeft(BitSet partitions) {
    for (int at = partitions.nextSetBit(0); at >= 0; at = partitions.nextSetBit(at + 1)) {
      Replica replica = node.replicas().get(at);
      partitions.set(
          at,
          replica.copy() != null
              && !WarmthWait.isWarmEnough(node, replica, node.loop().nowNanos() - sinceNanos));
    }
    return !partitions.isEmpty();
  }

  private static boolean isWhole(ClusterImage image, int nodeId) {
    return image.placements().stream().noneMatch(at -> isAwaited(image, at, nodeId));
  }

  /** A move does not count: it warms its own partition before it switches. */
  private static boolean isAwaited(ClusterImage image, Placement placement, int nodeId) {
    CopyId held = placement.copyOn(nodeId);
    return placement.targets().contains(nodeId)
        && (held == null || !image.isAlive(held))
        && image.liveCopies(placement) < placement.targets().size();
  }
}
