package keystone.directory;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.runtime.Readings;
import keystone.wire.Address;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.FollowerStatus;
import keystone.wire.directory.LevelSupport;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Slowness;
import org.jspecify.annotations.Nullable;

/**
 * A member's metrics.
 *
 * @param status null unless it leads, so that sums over the members count the cluster once
 */
record DirectoryMetrics(long version, long takeovers, @Nullable ClusterStatus status) {
  Readings readings() {
    Readings out =
        new Readings()
            .gauge("directory_leader", "1 on the member that leads.", status == null ? 0 : 1)
            .gauge("directory_version", "The last version applied.", (double) version)
            .counter(
                "directory_takeovers",
                "Elections that it has called because the leader was late, dead or on a crowded host.",
                (double) takeovers);
    if (status != null) {
      out.gauge(
          "troubles",
          "Reasons that the directory knows for not serving in full, which `keystone status` names.",
          status.troubles().size());
      addNodes(out, status);
      addMembers(out, status);
      addPartitions(out, status);
      addFollowers(out, status.followers());
      addLevels(out, status.levels());
      addRetentions(out, status.image().catalog());
      out.gauge(
          "stalled_jobs",
          "Background jobs of the directory and the proxies that keep failing or wait for an operator.",
          status.stalledJobs().size());
      Readings.Metric built =
          out.gauges("index_built_ratio", "The share of partitions that have built it.", "index");
      status
          .image()
          .catalog()
          .declaredIndexes()
          .forEach(index -> built.add(index.name(), index.populationPercent() / 100.0));
    }
    return out;
  }

  private static void addNodes(Readings out, ClusterStatus status) {
    List<NodeInfo> nodes = status.image().nodes();
    Readings.Metric states = out.gauges("nodes", "Storage nodes.", "state");
    List.of("alive", "slow", "draining", "dead").forEach(state -> states.add(state, 0));
    nodes.forEach(node -> states.add(node.state(), 1));
    for (NodeInfo node : nodes) {
      if (node.isBenched()) {
        String name = "benched_" + node.slowness().name().toLowerCase(Locale.ROOT);
        out.gauges(
                name,
                "1 for a node that is benched because " + node.slowness().reason() + ".",
                "node")
            .add(node.name(), 1);
      }
    }
    out.gauge(
        "nodes_in_maintenance",
        "Storage nodes whose copies are not repaired.",
        (double) nodes.stream().filter(NodeInfo::inMaintenance).count());
    out.gauge("proxies", "Proxies with a live session.", status.image().proxyCount());
  }

  private static void addMembers(Readings out, ClusterStatus status) {
    out.gauge(
        "directory_absent_members",
        "Members that are down, cut off, behind or not yet admitted.",
        status.absentMembers());
    List<Address> members = status.image().ownerRecord().members();
    for (Slowness slowness : EnumSet.complementOf(EnumSet.of(Slowness.NONE))) {
      Readings.Metric slow =
          out.gauges(
              "directory_slow_" + slowness.name().toLowerCase(Locale.ROOT),
              "1 for a member that is slow because " + slowness.reason() + ".",
              "member");
      for (int position = 0; position < members.size(); position++) {
        slow.add(
            members.get(position).toString(),
            status.memberSlowness().get(position) == slowness ? 1 : 0);
      }
    }
  }

  private static void addFollowers(Readings out, List<FollowerStatus> followers) {
    out.gauge("follower_copies", "Copies of the history in other buckets.", followers.size())
        .gauge(
            "follower_lag_seconds",
            "The age of the oldest write that one of those copies lacks.",
            followers.stream().mapToLong(FollowerStatus::lagMillis).max().orElse(0) / 1e3)
        .gauge(
            "follower_unpruned_seconds",
            "For how long one of them has held history that the cluster has given up.",
            followers.stream().mapToLong(FollowerStatus::unprunedMillis).max().orElse(0) / 1e3);
  }

  private static void addLevels(Readings out, LevelSupport levels) {
    out.gauge("format_level", "The active format level.", levels.active())
        .gauge(
            "format_level_offered",
            "The newest format level that any process supports.",
            levels.offered())
        .gauge(
            "format_level_lacking",
            "Processes that keep the offered format level from being made active.",
            levels.lacking());
  }

  private static void addRetentions(Readings out, Catalog catalog) {
    for (TimeProperty time : catalog.timeProperties()) {
      if (time.retention() != null) {
        out.gauges("expiry_timestamp_seconds", "When the type's cutoff last moved.", "type")
            .add(catalog.types().name(time.type()), (double) time.retention().clockSeconds());
      }
    }
  }

  private static void addPartitions(Readings out, ClusterStatus status) {
    out.gauge("partitions", "Partitions in the cluster.", status.partitions())
        .gauge("partitions_serving", "Partitions that take writes.", status.serving())
        .gauge(
            "partitions_under_replicated",
            "Partitions with too few live copies.",
            status.underReplicated())
        .gauge("partitions_moving", "Partitions that are being moved.", status.moving())
        .counter("moves", "Moves completed in the cluster.", (double) status.movesCompleted())
        .gauge(
            "oldest_move_seconds",
            "The age of the oldest move under way.",
            status.oldestMoveMillis() / 1e3)
        .gauge(
            "graph_bytes",
            "The size of one copy of the graph.",
            status.partitionBytes().stream().mapToDouble(Long::doubleValue).sum());
  }
}
