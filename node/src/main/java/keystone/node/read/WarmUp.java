package keystone.node.read;

import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeParts;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;

/**
 * Whether a process that has just started, or come back from a suspicion, is still filling its
 * caches. It rejoins its partitions at once, since a third copy matters more than speed, but asks
 * proxies to read elsewhere meanwhile.
 *
 * <p>It is over when the node holds what it should and a request to warm all of it returns within a
 * tick, or after half a minute. Only {@link #isWarming} may be called off the node's loop.
 */
public final class WarmUp {
  private static final int MAX_TICKS = 300;

  private final NodeParts node;
  private volatile boolean warming = true;
  private CompletableFuture<?> round = CompletableFuture.completedFuture(true);
  // The tick at which the round began, if the node held everything then.
  private int wholeAtTick = -1;
  private int ticks;

  public WarmUp(NodeParts node) {
    this.node = node;
  }

  public boolean isWarming() {
    return warming;
  }

  /** Begins again if the directory has taken the node back, since it will have missed flushes. */
  public void imageChanged(ClusterImage previous, ClusterImage image, int nodeId) {
    // A node that was cut off sees only that its entry has changed, and that it has lost its
    // places.
    if (!warming
        && image.node(nodeId).changedAt() != previous.node(nodeId).changedAt()
        && !isWhole(image, nodeId)) {
      warming = true;
      ticks = 0;
      wholeAtTick = -1;
    }
  }

  public void tick(ClusterImage image, int nodeId) {
    if (!warming) {
      return;
    }
    if (++ticks > MAX_TICKS || (round.isDone() && wholeAtTick == ticks - 1)) {
      warming = false;
    } else if (round.isDone()) {
      boolean whole = isWhole(image, nodeId);
      wholeAtTick = whole ? ticks : -1;
      round = whole ? warmAll() : round;
    }
  }

  private CompletableFuture<?> warmAll() {
    return CompletableFuture.allOf(
        node.replicas().all().stream()
            .filter(replica -> replica.copy() != null)
            .map(replica ->
                node.store().warm(replica.partition(), replica.heldCopy().data().manifest()))
            .toArray(CompletableFuture<?>[]::new));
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
