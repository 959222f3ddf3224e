package keystone.monitor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.NodeInfo;
import keystone.wire.storage.NodeStatus;

/**
 * The verdict of {@code status} and the status page: a cluster serves in full if it has no trouble.
 * The leader and the nodes export the same parts as metrics.
 */
public final class Troubles {
  private Troubles() {}

  /**
   * A sentence for each.
   *
   * @param answers by node id. Nothing is known of the bucket of a live node that gave none
   */
  public static List<String> of(ClusterStatus status, Map<Integer, NodeStatus> answers) {
    List<String> lines = new ArrayList<>(status.troubles());
    for (NodeInfo node :
        status.image().nodes().stream().sorted(Comparator.comparing(NodeInfo::name)).toList()) {
      NodeStatus answer = answers.get(node.id());
      if (answer != null) {
        answer.bucket().trouble().ifPresent(why -> lines.add(node.name() + ": " + why + "."));
      } else if (node.alive()) {
        lines.add(
            "%s did not answer at %s, so its state is not known."
                .formatted(node.name(), node.coreAddress()));
      }
    }
    return lines;
  }
}
