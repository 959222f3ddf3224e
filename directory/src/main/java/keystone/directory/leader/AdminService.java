package keystone.directory.leader;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.directory.balance.Balancer;
import keystone.directory.balance.Planner;
import keystone.directory.consensus.MemberLevels;
import keystone.directory.consensus.SlowMembers;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.runtime.AuditLogger;
import keystone.wire.Peer;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.AdminReply;
import keystone.wire.directory.AdminRequest;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.LevelSupport;
import keystone.wire.directory.Mark;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/** Checks operators' commands, and reports the cluster's status. */
final class AdminService {
  private static final int REMEMBERED_COMMANDS = 4_096;

  private final int position;
  private final long office;
  private final DirectoryState state;
  private final BulkySender replies;
  private final Rounds rounds;
  private final Balancer balancer;
  private final FailureDetector detector;
  private final SlowMembers slowMembers;
  private final MemberLevels memberLevels;
  private final SettingsKeeper settings;
  private final Supplier<List<String>> stalledJobs;
  private final ArchiveLag archiveLag;

  /** By id, why each of the latest commands was refused, or nothing if it was applied. */
  private final LinkedHashMap<Long, String> answered = new LinkedHashMap<>();

  AdminService(
      int position,
      long office,
      DirectoryState state,
      BulkySender replies,
      Rounds rounds,
      Balancer balancer,
      FailureDetector detector,
      SlowMembers slowMembers,
      MemberLevels memberLevels,
      SettingsKeeper settings,
      Supplier<List<String>> stalledJobs,
      ArchiveLag archiveLag) {
    this.position = position;
    this.office = office;
    this.state = state;
    this.replies = replies;
    this.rounds = rounds;
    this.balancer = balancer;
    this.detector = detector;
    this.slowMembers = slowMembers;
    this.stalledJobs = stalledJobs;
    this.archiveLag = archiveLag;
    this.memberLevels = memberLevels;
    this.settings = settings;
  }

  void receive(Peer from, AdminRequest request) {
    boolean changes =
        !(request.command() instanceof AdminCommand.Status
            || request.command() instanceof AdminCommand.RequireHistory);
    if (changes && request.office() != office) {
      replies.send(from, new AdminReply(request.id(), office, "", status()));
      return;
    }
    if (request.command() instanceof AdminCommand.Finalize) {
      memberLevels.refresh(() -> serve(from, request, true));
    } else {
      serve(from, request, changes);
    }
  }

  private void serve(Peer from, AdminRequest request, boolean changes) {
    String earlier = answered.get(request.id());
    String error = earlier != null ? earlier : propose(request.command());
    rounds.afterNext(succeeded -> {
      if (succeeded) {
        if (changes) {
          remember(request.id(), error);
        }
        if (changes && earlier == null && error.isEmpty()) {
          AuditLogger.LOG.info("An operator at {} ran {}", from, request.command());
        }
        replies.send(from, new AdminReply(request.id(), 0, error, status()));
      }
    });
  }

  private void remember(long id, String error) {
    answered.putIfAbsent(id, error);
    if (answered.size() > REMEMBERED_COMMANDS) {
      answered.pollFirstEntry();
    }
  }

  ClusterStatus status() {
    return new ClusterStatus(
        position,
        rounds.absentMembers(),
        slowMembers.verdicts(),
        state.mark(),
        state.partitions(),
        state.image(),
        detector.allHeard(),
        balancer.isBalanced(),
        state.churnPercent(),
        state.movesCompleted(),
        balancer.oldestMoveMillis(),
        balancer.partitionBytes(),
        stalledJobs.get(),
        levelSupport(0),
        settings.status(),
        archiveLag.followers(state::behindSinceMillis));
  }

  /** Returns why the command is refused, or nothing. */
  private String propose(AdminCommand command) {
    try {
      switch (command) {
        case AdminCommand.Status() -> {
          return "";
        }
        case AdminCommand.RequireHistory(Mark mark) -> {
          return state.includes(mark) ? "" : "the cluster's history has gone another way";
        }
        case AdminCommand.Move move -> move(move);
        case AdminCommand.Maintain(String zone) -> maintain(zone);
        case AdminCommand.Finalize(int level) -> finalizeAt(level);
        case AdminCommand.Drain(String name, boolean draining) -> drain(named(name), draining);
        case AdminCommand.Pin(int partition, boolean pinned) ->
            rounds.propose(new Command.SetResident(placement(partition).partition(), pinned));
        case AdminCommand.TakeBucket(int ownerEpoch, long token) ->
            rounds.propose(new Command.TakeBucket(ownerEpoch, token));
        case AdminCommand.Rebalance() -> rounds.propose(new Command.ReleaseAnchors());
        case AdminCommand.Churn(double percent) -> churn(percent);
        case AdminCommand.Configure configure -> settings.change(configure.choice());
      }
      rounds.afterNext(_ -> balancer.lookAgain());
      return "";
    } catch (KeystoneException refused) {
      return refused.getMessage();
    }
  }

  private LevelSupport levelSupport(int wanted) {
    return LevelSupport.of(
        state.image().level(),
        wanted,
        Stream.concat(memberLevels.all().stream(), state.levelSupport().stream()).toList());
  }

  private void finalizeAt(int level) {
    LevelSupport support = levelSupport(level);
    require(
        level == support.offered(),
        "some processes support format level "
            + support.offered()
            + ", and this command's build does not. Run it from the new release");
    require(support.lacking() == 0, support.explain());
    rounds.propose(new Command.RaiseLevel(level));
  }

  private void maintain(String zone) {
    ClusterImage image = state.image();
    require(
        zone.isEmpty()
            || image.nodes().stream().anyMatch(node -> node.failureDomain().equals(zone)),
        "there is no zone '" + zone + "'. A node that has no zone is named by itself");
    long exposed =
        image.placements().stream()
            .filter(placement ->
                placement.targets().stream()
                        .filter(node -> image.node(node).failureDomain().equals(zone))
                        .count()
                    > 1)
            .count();
    require(
        exposed == 0,
        exposed
            + " partitions have several copies in "
            + zone
            + ", so restart its nodes one at a time");
    rounds.propose(new Command.Maintain(zone.isEmpty() ? null : zone));
  }

  private void move(AdminCommand.Move move) {

    NodeInfo to = named(move.to());
    List<Integer> targets = new ArrayList<>(placement(move.partition()).targets());
    int from = move.from().isEmpty() ? -1 : named(move.from()).id();
    if (targets.contains(to.id())) {
      require(
          !targets.contains(from),
          "partition " + move.partition() + " already has a copy on " + to.name());
      rounds.propose(new Command.Retarget(move.partition(), targets, true));
      return;
    }
    require(to.alive(), to.name() + " is down");
    require(!to.draining(), to.name() + " is drained");
    require(
        from < 0 || targets.contains(from),
        "partition " + move.partition() + " has no copy on " + move.from());
    targets.set(from < 0 ? placeFor(to, targets) : targets.indexOf(from), to.id());
    rounds.propose(new Command.Retarget(move.partition(), targets, true));
  }

  /** The copy to give up: the one in the newcomer's zone, or else the last backup. */
  private int placeFor(NodeInfo newcomer, List<Integer> targets) {
    int place =
        targets.stream()
            .map(node -> state.image().node(node).profile().zone())
            .toList()
            .lastIndexOf(newcomer.profile().zone());
    return place < 0 ? targets.size() - 1 : place;
  }

  private void drain(NodeInfo node, boolean draining) {
    long others = usableNodes().filter(other -> other.id() != node.id()).count();
    require(
        !draining || others >= Planner.COPIES,
        "cannot drain "
            + node.name()
            + ": each partition needs "
            + Planner.COPIES
            + " nodes, and only "
            + others
            + " others are up");
    rounds.propose(new Command.SetDraining(node.id(), draining));
  }

  private void churn(double percent) {
    require(
        percent >= 0 && percent <= 100, "the share of moving partitions must be from 0 to 100%");
    require(
        percent == 0 || usableNodes().count() > Planner.COPIES,
        "partitions have nowhere to move: that takes more than "
            + Planner.COPIES
            + " storage nodes");
    rounds.propose(new Command.SetChurn(percent));
  }

  private Stream<NodeInfo> usableNodes() {
    return state.image().nodes().stream().filter(node -> node.alive() && !node.draining());
  }

  private Placement placement(int partition) {
    int count = state.image().partitionCount();
    require(
        partition >= 0 && partition < count,
        "there is no partition " + partition + ": the cluster has " + count + ", numbered from 0");
    return state.image().placement(partition);
  }

  private NodeInfo named(String name) {
    NodeInfo node = state.image().nodeNamed(name);
    if (node == null) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "there is no storage node named '" + name + "'");
    }
    return node;
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new KeystoneException(ErrorCode.ARGUMENT, otherwise);
    }
  }
}
