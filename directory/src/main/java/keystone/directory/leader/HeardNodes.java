package keystone.directory.leader;

import java.util.HashMap;
import java.util.Map;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeInfo;

/**
 * The storage processes that have sent this member's process a heartbeat. Its log alone cannot show
 * that a process is its own: in a copy of a running cluster's disks, the log names the original's
 * as alive (W15). Followers hear heartbeats too, so an ordinary failover waits for none.
 */
public final class HeardNodes {
  private record Node(long clusterId, int id) {}

  private final Map<Node, Integer> incarnations = new HashMap<>();

  public void hear(Heartbeat heartbeat) {
    incarnations.merge(
        new Node(heartbeat.witness().clusterId(), heartbeat.node()),
        heartbeat.incarnation(),
        Math::max);
  }

  /** Whether each process that the image offers has been heard. */
  boolean vouchesFor(ClusterImage image) {
    for (NodeInfo node : image.nodes()) {
      int heard = incarnations.getOrDefault(new Node(image.clusterId(), node.id()), 0);
      if (node.alive() && heard != node.incarnation()) {
        return false;
      }
    }
    return true;
  }
}
