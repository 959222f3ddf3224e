package keystone.proxy.cluster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.wire.directory.ChunkedList;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;

/**
 * Makes the {@link Routing} of each image from that of the one before. It looks only at placements
 * that have changed, and at those of a node that has died or come back. For one thread.
 */
public final class RoutingUpdates {
  /** By node, the partitions whose in-sync sets name it. */
  private final List<BitSet> held = new ArrayList<>();

  private final BitSet stale = new BitSet();
  private Routing routing = Routing.EMPTY;

  /** Takes images in the order of their versions. */
  public Routing at(ClusterImage later) {
    ClusterImage earlier = routing.image();
    if (later.version() == earlier.version()) {
      return routing;
    }
    stale.clear();
    ChunkedList.forEachChanged(
        earlier.nodes(),
        later.nodes(),
        node -> {
          if (node == held.size()) {
            held.add(new BitSet());
          } else if (!runsAlike(earlier.node(node), later.node(node))) {
            stale.or(held.get(node));
          }
        });
    ChunkedList.forEachChanged(
        earlier.placements(),
        later.placements(),
        partition -> {
          stale.set(partition);
          if (partition < earlier.partitionCount()) {
            setHeld(earlier, partition, false);
          }
          setHeld(later, partition, true);
        });
    routing = routing.with(later, stale);
    return routing;
  }

  private void setHeld(ClusterImage image, int partition, boolean isHeld) {
    for (CopyId copy : image.placement(partition).inSync()) {
      held.get(copy.node()).set(partition, isHeld);
    }
  }

  private static boolean runsAlike(NodeInfo earlier, NodeInfo later) {
    return earlier.alive() == later.alive() && earlier.incarnation() == later.incarnation();
  }
}
