package keystone.monitor.page;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.monitor.Troubles;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import keystone.wire.storage.CopyStates;
import keystone.wire.storage.NodeStatus;
import org.jspecify.annotations.Nullable;

/** The cluster as an administrator sees it. Nodes stand at their ids. */
record Survey(
    List<String> troubles,
    int directoryMembers,
    int absentMembers,
    List<ClusterStatus.SlowMember> slowMembers,
    List<String> stalledJobs,
    int proxies,
    List<Node> nodes,
    Partitions partitions) {

  /**
   * A storage node, whose {@code slowness} is empty unless it is benched, and whose {@code detail}
   * is null unless it answered.
   */
  record Node(
      String name,
      String zone,
      String address,
      String state,
      String slowness,
      @Nullable NodeStatus detail) {}

  /** How a partition's copies stand, worst first. */
  enum State {
    STALLED,
    SHORT,
    MOVING,
    SETTLED
  }

  /**
   * Columns, with an entry for each partition.
   *
   * @param tier the fastest of its copies', as in {@link CopyStates}, or {@link #UNKNOWN_TIER}
   * @param state the place of its {@link State}
   * @param copies the nodes with a live copy, the primary first
   * @param targets where its copies are going, unless it is settled
   */
  record Partitions(
      int[] tier,
      int[] state,
      long[] heat,
      List<Long> bytes,
      int[][] copies,
      Map<Integer, List<Integer>> targets) {}

  static final int UNKNOWN_TIER = 3;

  static Survey of(
      ClusterStatus status,
      int directoryMembers,
      Map<Integer, NodeStatus> details,
      Map<Integer, CopyStates> held) {
    return new Survey(
        Troubles.of(status, details),
        directoryMembers,
        status.absentMembers(),
        status.slowMembers(),
        status.stalledJobs(),
        status.image().proxyCount(),
        status.image().nodes().stream().map(node -> node(node, details.get(node.id()))).toList(),
        partitions(status, held));
  }

  private static Node node(NodeInfo node, @Nullable NodeStatus detail) {
    return new Node(
        node.name(),
        node.profile().zone(),
        node.coreAddress().toString(),
        node.state(),
        node.slowness().reason(),
        detail);
  }

  private static Partitions partitions(ClusterStatus status, Map<Integer, CopyStates> held) {
    ClusterImage image = status.image();
    int count = image.partitionCount();
    Partitions all =
        new Partitions(
            new int[count],
            new int[count],
            new long[count],
            status.partitionBytes(),
            new int[count][],
            new TreeMap<>());
    Arrays.fill(all.tier, UNKNOWN_TIER);
    for (Placement placement : image.placements()) {
      State state = state(placement, image);
      all.state[placement.partition()] = state.ordinal();
      all.copies[placement.partition()] =
          placement.inSync().stream().filter(image::isAlive).mapToInt(CopyId::node).toArray();
      if (state != State.SETTLED) {
        all.targets.put(placement.partition(), placement.targets());
      }
    }
    held.forEach((node, states) -> {
      for (CopyStates.Copy copy : states.copies()) {
        int partition = copy.partition();
        if (partition < count && image.placement(partition).copyOn(node) != null) {
          all.tier[partition] = Math.min(all.tier[partition], copy.tier());
          all.heat[partition] = Math.max(all.heat[partition], copy.heat());
        }
      }
    });
    return all;
  }

  private static State state(Placement placement, ClusterImage image) {
    int live = image.liveCopies(placement);
    if (live < placement.inSync().size()) {
      return State.STALLED;
    }
    if (live < placement.targets().size()) {
      return State.SHORT;
    }
    return image.isMoving(placement) ? State.MOVING : State.SETTLED;
  }
}
