package keystone.cli.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.catalog.RestoreFence;
import keystone.monitor.NodeProbes;
import keystone.monitor.Troubles;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.FollowerStatus;
import keystone.wire.directory.LevelSupport;
import keystone.wire.directory.NodeInfo;
import keystone.wire.netty.NettyLoop;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsStatus;
import keystone.wire.storage.NodeStatus;
import org.jspecify.annotations.Nullable;

/**
 * What {@code status} prints. The names here are the JSON's.
 *
 * @param troubles why a cluster that has a leader does not serve in full
 * @param proxies how many take clients, as far as the directory knows
 * @param processes a local cluster's, or none
 * @param pages the status pages of a local cluster's proxies
 * @param standstill why the directory has no leader, if a member knows
 * @param cluster null while the directory has no leader
 */
record StatusReport(
    boolean serving,
    List<String> troubles,
    int proxies,
    List<LocalProcess> processes,
    List<String> pages,
    @Nullable String standstill,
    @Nullable Cluster cluster) {
  /** A member of a local cluster, whose {@code pid} is null unless it runs. */
  record LocalProcess(
      String name,
      Role role,
      @Nullable Long pid,
      boolean running,
      boolean leader,
      String address,
      String monitor,
      String dataDir) {}

  record Cluster(
      long version,
      int absentMembers,
      List<ClusterStatus.SlowMember> slowMembers,
      int partitions,
      int serving,
      int underReplicated,
      int moving,
      long movesCompleted,
      long oldestMoveMillis,
      boolean balanced,
      long storedBytes,
      List<String> stalledJobs,
      LevelSupport formatLevel,
      @Nullable Settings settings,
      @Nullable String maintainedZone,
      boolean restoring,
      List<FollowerStatus> followers,
      List<Node> nodes) {}

  /** The cluster's settings, and the sentences that tell of nodes' flags that differ. */
  record Settings(
      long historySeconds, long eraseWithinSeconds, String summary, List<String> ignoredFlags) {
    static @Nullable Settings of(SettingsStatus status) {
      ClusterSettings logged = status.logged();
      return logged == null
          ? null
          : new Settings(
              logged.history().toSeconds(),
              logged.eraseWithin().toSeconds(),
              logged.describe(),
              status.ignoredFlags());
    }
  }

  /**
   * A storage node.
   *
   * @param slow why it is benched, or null if it is not
   * @param detail null unless it answered
   */
  record Node(
      String name,
      String zone,
      String address,
      boolean alive,
      boolean draining,
      String state,
      @Nullable String slow,
      int copies,
      int primaries,
      @Nullable NodeStatus detail) {}

  static StatusReport of(
      @Nullable ClusterStatus status, @Nullable String standstill, @Nullable ClusterFolder folder)
      throws IOException {
    List<LocalProcess> processes = folder == null ? List.of() : processes(folder, status);
    boolean reachable =
        folder == null
            || processes.stream()
                .anyMatch(process -> process.role == Role.PROXY && process.running);
    List<String> pages = folder == null ? List.of() : folder.pages();
    if (status == null) {
      return new StatusReport(false, List.of(), 0, processes, pages, standstill, null);
    }
    Map<Integer, NodeStatus> details = ask(status.image().nodes());
    Set<String> troubles = new LinkedHashSet<>(Troubles.of(status, details));
    if (!reachable) {
      troubles.add(ClusterStatus.NO_PROXY);
    }
    return new StatusReport(
        troubles.isEmpty(),
        List.copyOf(troubles),
        reachable ? status.image().proxyCount() : 0,
        processes,
        pages,
        standstill,
        cluster(status, details));
  }

  /** Whether the directory calls a node alive that did not answer. */
  boolean lacksAnswers() {
    return cluster != null
        && cluster.nodes.stream().anyMatch(node -> node.alive && node.detail == null);
  }

  private static List<LocalProcess> processes(ClusterFolder folder, @Nullable ClusterStatus status)
      throws IOException {
    Layout layout = folder.load();
    Member leader = status == null ? null : layout.withRole(Role.DIRECTORY).get(status.leader());
    List<LocalProcess> processes = new ArrayList<>();
    for (Member member : layout.members()) {
      Long pid = new Processes(folder).find(member).map(ProcessHandle::pid).orElse(null);
      processes.add(
          new LocalProcess(
              member.name(),
              member.role(),
              pid,
              pid != null,
              member.equals(leader),
              member.address().toString(),
              member.monitorAddress().toString(),
              folder.dataFolder(member).toString()));
    }
    return processes;
  }

  private static Cluster cluster(ClusterStatus status, Map<Integer, NodeStatus> details) {
    return new Cluster(
        status.version(),
        status.absentMembers(),
        status.slowMembers(),
        status.partitions(),
        status.serving(),
        status.underReplicated(),
        status.moving(),
        status.movesCompleted(),
        status.oldestMoveMillis(),
        status.balanced(),
        status.partitionBytes().stream().mapToLong(Long::longValue).sum(),
        status.stalledJobs(),
        status.levels(),
        Settings.of(status.settings()),
        status.maintainedZone().orElse(null),
        RestoreFence.standsIn(status.image().catalog()),
        status.followers(),
        status.image().nodes().stream()
            .map(node -> node(node, status, details.get(node.id())))
            .sorted(Comparator.comparing(Node::name))
            .toList());
  }

  private static Map<Integer, NodeStatus> ask(List<NodeInfo> nodes) {
    try (NettyLoop loop = new NettyLoop("probe")) {
      return new NodeProbes<>(loop, new NodeStatus.Request(), NodeStatus::read).ask(nodes).join();
    }
  }

  private static Node node(NodeInfo node, ClusterStatus status, @Nullable NodeStatus detail) {
    return new Node(
        node.name(),
        node.profile().zone(),
        node.coreAddress().toString(),
        node.alive(),
        node.draining(),
        node.state(),
        node.isBenched() ? node.slowness().reason() : null,
        status.copiesOn(node.id()),
        status.primariesOn(node.id()),
        detail);
  }
}
