package keystone.directory.leader;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keystone.directory.balance.Balancer;
import keystone.directory.consensus.SlowMembers;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.Session;
import keystone.model.catalog.TimeProperty;
import keystone.runtime.Loop;
import keystone.wire.Peer;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.BucketNews;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Registration;
import keystone.wire.directory.SessionCensus;
import keystone.wire.directory.Verdict;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Talks to the storage nodes: registers them, takes their requests and keeps their images current.
 */
final class NodeService {
  private static final Logger LOG = LoggerFactory.getLogger(NodeService.class);

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final Deltas deltas;
  private final TickService ticks;
  private final long leader;
  private final Balancer balancer;
  private final FailureDetector detector;
  private final SlowNodes slowNodes;
  private final CopyReports reports;
  private final LogNotes logNotes;
  private final BucketReach bucketReach;
  private final NewestReports newestReports;
  private final BarrierOrders barrierOrders;
  private final ExpiredSessions expired;
  private final IndexBuilds indexBuilds;
  private final SettingsKeeper settings;
  private final Set<Long> registering = new HashSet<>();

  private final Map<Integer, Follower> followers = new TreeMap<>();
  private List<TimeProperty> timeProperties;

  NodeService(
      Loop loop,
      DirectoryState state,
      Rounds rounds,
      Deltas deltas,
      LogNotes logNotes,
      TickService ticks,
      Balancer balancer,
      FailureDetector detector,
      SlowMembers members) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    this.deltas = deltas;
    this.ticks = ticks;
    this.leader = loop.random().nextLong();
    this.balancer = balancer;
    this.detector = detector;
    slowNodes =
        new SlowNodes(
            loop, state, rounds, members, detector::isWarming, this::askForSecondOpinions);
    reports = new CopyReports(loop, state, rounds);

    this.logNotes = logNotes;
    bucketReach = new BucketReach(state, rounds);
    newestReports = new NewestReports(state, rounds);
    barrierOrders = new BarrierOrders(loop, state, rounds, newestReports);
    expired = new ExpiredSessions(state, rounds);
    indexBuilds = new IndexBuilds(loop, state, rounds);
    settings = new SettingsKeeper(state, rounds);
    timeProperties = state.image().catalog().timeProperties();
    state.image().nodes().forEach(node -> follower(node.id()));
  }

  void register(Peer from, Registration registration) {
    long imageVersion = state.image().version();
    NodeInfo known = state.image().nodeNamed(registration.profile().name());
    if (known != null && known.processNonce() == registration.processNonce()) {
      detector.heardRegistering(known);
    } else if (registration.replaces() == (known == null ? 0 : known.incarnation())
        && registering.add(registration.processNonce())) {
      LOG.info("Registering {}", registration.profile());
      rounds.propose(new Command.Register(registration));
      rounds.afterNext(_ -> {
        registering.remove(registration.processNonce());
        sendEverything(from, imageVersion);
      });
    }
  }

  void heartbeat(Peer from, Heartbeat heartbeat) {
    List<NodeInfo> nodes = state.image().nodes();
    NodeInfo node =
        heartbeat.node() >= 0 && heartbeat.node() < nodes.size()
            ? nodes.get(heartbeat.node())
            : null;
    if (node == null || node.incarnation() != heartbeat.incarnation()) {
      sendEverything(from, heartbeat.imageVersion());
      return;
    }
    detector.heard(node, heartbeat.phase());
    logNotes.heard(heartbeat);
    bucketReach.heard(node, heartbeat.bucket());
    BucketNews news = newestReports.answer(heartbeat, bucketReach.faultyEndpoints());
    if (heartbeat.offer() != null) {
      settings.heard(node, heartbeat.offer());
    }
    heartbeat.complaints().forEach(complaint -> slowNodes.heard(node, complaint));
    Follower follower = follower(node.id());
    follower.heard(from, heartbeat, loop.nowNanos());
    List<Verdict> verdicts = new ArrayList<>();
    for (PartitionRequest request : heartbeat.requests()) {
      if (request instanceof PartitionRequest.Inquire inquiry) {
        inquire(follower, inquiry, verdicts);
      } else if (state.isCurrent(request.partition(), request.epoch())) {
        take(node, heartbeat, request);
      }
    }
    follower.send(deltas, loop.nowNanos(), delta -> update(delta, List.of(), verdicts, news));
    if (heartbeat.wantsCensus()) {
      from.send(
          new SessionCensus(
              state.image().version(),
              state.image().ownerRecord().ownerEpoch(),
              state.sessions().lastId(),
              state.sessions().current().stream().map(Session::id).toList()));
    }
  }

  void barrier(Peer from, BarrierRequest request) {
    barrierOrders.request(from, request);
  }

  private void take(NodeInfo node, Heartbeat heartbeat, PartitionRequest request) {
    switch (request) {
      case PartitionRequest.ReportCopy report -> reports.add(report, heartbeat.runs());
      case PartitionRequest.ReportHistory report -> reports.add(report);
      case PartitionRequest.ConfirmClean confirmation -> expired.confirm(confirmation);
      case PartitionRequest.IndexBuilt built -> indexBuilds.add(built);
      case PartitionRequest.ReportLoad load -> balancer.reportLoad(load);
      case PartitionRequest.OfferToLead _ -> {
        if (bucketReach.mayTakeOver(node, request.partition())) {
          balancer.offerToLead(node.id(), request.partition());
        }
      }
      case PartitionRequest.Resign _ -> {
        balancer.distrust(node.id());
        rounds.propose(new Command.Change(request));
      }
      default -> rounds.propose(new Command.Change(request));
    }
  }

  /**
   * A decision, and the end of all hope of one, are both final, so neither needs a quorum round.
   */
  private void inquire(
      Follower follower, PartitionRequest.Inquire inquiry, List<Verdict> verdicts) {
    if (!judge(inquiry, verdicts)
        && inquiry.abortIfOpen()
        && state.isCurrent(inquiry.partition(), inquiry.epoch())) {
      rounds.propose(new Command.Change(inquiry));
      rounds.afterNext(_ -> {
        List<Verdict> late = new ArrayList<>();
        if (judge(inquiry, late)) {
          send(follower, late);
        }
      });
    }
  }

  private boolean judge(PartitionRequest.Inquire inquiry, List<Verdict> verdicts) {
    long fate = state.sessions().fate(inquiry.transaction());
    boolean known =
        fate > 0 || (fate == 0 && state.isCurrent(inquiry.partition(), inquiry.epoch()));
    if (known) {
      verdicts.add(new Verdict(inquiry.partition(), inquiry.epoch(), inquiry.transaction(), fate));
    }
    return known;
  }

  /**
   * Tells the nodes whose partitions have changed now. The others hear with their next heartbeat.
   */
  void pushChanges() {
    ClusterImage image = state.image();
    boolean formed = state.changedPlacements().size() > state.replacedPlacements().size();
    if (formed) {
      followers.values().forEach(follower -> follower.needsAll(image.version()));
    }
    BitSet touched = new BitSet();
    BitSet nodes = new BitSet();
    for (Placement old : state.replacedPlacements()) {
      Placement latest = image.placement(old.partition());
      nodes.clear();
      addInvolved(old, nodes);
      addInvolved(latest, nodes);
      for (int node = nodes.nextSetBit(0); node >= 0; node = nodes.nextSetBit(node + 1)) {
        follower(node).changed(latest);
      }
      touched.or(nodes);
    }
    // They time the retentions, in case this leader does not last (E2).
    if (formed || !image.catalog().timeProperties().equals(timeProperties)) {
      timeProperties = image.catalog().timeProperties();
      followers.keySet().forEach(touched::set);
    }
    touched.stream().forEach(node -> send(follower(node), List.of()));
  }

  /** Writes that wait for a slow primary reach no other node, which so has nothing to time. */
  private void askForSecondOpinions(NodeInfo doubted) {
    state
        .nodes()
        .holdings()
        .peersOf(doubted.id())
        .forEach(node ->
            follower(node)
                .send(
                    deltas,
                    loop.nowNanos(),
                    delta -> update(delta, List.of(doubted.id()), List.of())));
  }

  private static void addInvolved(Placement placement, BitSet nodes) {
    for (int target : placement.targets()) {
      nodes.set(target);
    }
    for (CopyId copy : placement.inSync()) {
      nodes.set(copy.node());
    }
  }

  private Follower follower(int node) {
    return followers.computeIfAbsent(node, _ -> new Follower(state.image().version()));
  }

  private void send(Follower follower, List<Verdict> verdicts) {
    follower.send(deltas, loop.nowNanos(), delta -> update(delta, List.of(), verdicts));
  }

  /** A process that is not registered yet follows every partition. */
  private void sendEverything(Peer to, long imageVersion) {
    to.send(update(deltas.pacedSince(imageVersion), List.of(), List.of()));
  }

  private NodeUpdate update(byte[] delta, List<Integer> doubted, List<Verdict> verdicts) {
    return update(delta, doubted, verdicts, newestReports.unasked(bucketReach.faultyEndpoints()));
  }

  private NodeUpdate update(
      byte[] delta, List<Integer> doubted, List<Verdict> verdicts, BucketNews news) {
    return new NodeUpdate(
        state.mark(),
        ticks.oldestSnapshot(),
        leader,
        pins(),
        state.history().bounds(state.version()),
        news,
        doubted,
        delta,
        verdicts,
        settings.logged());
  }

  /** Those of readers, and the checkpoints (K1). */
  private List<Long> pins() {
    List<Long> pins = new ArrayList<>(ticks.pins());
    state.history().state().checkpoints().forEach(checkpoint -> pins.add(checkpoint.version()));
    return pins;
  }

  void disconnected(Peer peer) {
    followers.forEach((id, follower) -> {
      if (follower.lose(peer, state.image().node(id))) {
        detector.disconnected(state.image().node(id));
      }
    });
  }

  void check() {
    slowNodes.check();
    balancer.setRecovered(slowNodes.recovered());
    logNotes.check();
    bucketReach.check();
    newestReports.check();
    barrierOrders.check();
    reports.check();
    expired.check();
    indexBuilds.check();
    settings.check();
  }

  SettingsKeeper settings() {
    return settings;
  }

  List<Integer> lostPartitions() {
    return reports.lost();
  }
}
