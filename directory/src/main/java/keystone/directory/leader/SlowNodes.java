package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keystone.directory.client.NodeAgent;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Complaint;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Slowness;
import keystone.wire.health.Hold;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Weighs the nodes' complaints, benches a node that is slow, and lets it return (P10, P13).
 *
 * <p>One node's word is not enough, since the fault may be its own. And a node must draw more
 * complaints than the others do, so that nobody is kept out of a cluster in which all stall in
 * turn.
 */
final class SlowNodes {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodes.class);

  /** Complaints this close together are taken to have one cause. */
  private static final long RECENT_NANOS = SECONDS.toNanos(1);

  /** One node's word is taken once it has complained for this long without a break. */
  private static final long LASTING_NANOS = MILLISECONDS.toNanos(300);

  /** The same while {@link Lapses} are widespread, however many complain. */
  private static final long PERSISTING_NANOS = SECONDS.toNanos(2);

  /** A node that stays slow is probed and complained of at every heartbeat, if not sooner. */
  private static final long BREAK_NANOS = 3 * NodeAgent.HEARTBEAT_NANOS / 2;

  /** Under load, a node that is slow draws a second node's complaint within this of the first. */
  private static final long SECONDING_NANOS = MILLISECONDS.toNanos(20);

  /** A complaint loses two thirds of its weight in this time. */
  private static final double MEMORY_NANOS = (double) SECONDS.toNanos(10);

  /**
   * Of three nodes, a benched one has twice the witnesses that the others have. This is twice that.
   */
  private static final int STANDING_OUT = 4;

  /** Links are blamed while at most one node in this many is accused, or the two ends of one. */
  private static final int NODES_PER_ACCUSED_ONE = 8;

  /** What is known against one process. */
  private static final class Case {
    final int incarnation;
    final Hold hold;
    String lastWitness = "";

    // The ends of the latest unbroken run of complaints.
    long firstNanos;
    long accusedAtNanos;
    long secondedAtNanos;

    long lastNanos;
    double weight;

    /** The part of it that no lasting fault of this node explains. */
    double noise;

    Slowness admitted = Slowness.NONE;
    long admittedAtNanos;

    /** What the entry on its way, or else the image, says. */
    Slowness verdict;

    Case(NodeInfo node, long nowNanos) {
      incarnation = node.incarnation();
      verdict = node.slowness();
      hold = new Hold(nowNanos);
      lastNanos = nowNanos;
      accusedAtNanos = nowNanos - BREAK_NANOS;
      firstNanos = accusedAtNanos;
      secondedAtNanos = accusedAtNanos;
      if (node.isBenched()) {
        hold.extend(nowNanos);
      }
    }

    double fading(long nowNanos) {
      return StrictMath.exp((double) (lastNanos - nowNanos) / MEMORY_NANOS);
    }

    /**
     * Counts a late link, and returns whether an earlier one bears it out.
     *
     * @param witness the link's other end
     */
    boolean add(String witness, long nowNanos) {
      long gapNanos = nowNanos - lastNanos;
      boolean any = !lastWitness.isEmpty();
      boolean seconded = any && !witness.equals(lastWitness) && gapNanos < RECENT_NANOS;
      weight = weight * fading(nowNanos) + 1;
      noise *= fading(nowNanos);
      lastWitness = witness;
      lastNanos = nowNanos;
      return seconded;
    }

    /** Counts a complaint, and returns whether it is borne out or has lasted. */
    boolean accuse(String witness, long nowNanos) {
      firstNanos = nowNanos - accusedAtNanos < BREAK_NANOS ? firstNanos : nowNanos;
      accusedAtNanos = nowNanos;
      boolean seconded = add(witness, nowNanos);
      secondedAtNanos = seconded ? nowNanos : secondedAtNanos;
      return seconded || hasLasted();
    }

    /** Whether the run of complaints has lasted, and has more than one other node's word. */
    boolean isBeyondDoubt(long nowNanos) {
      return hasLasted() && (secondedAtNanos - firstNanos > 0 || cause(nowNanos) == Slowness.DISK);
    }

    boolean hasLasted() {
      return accusedAtNanos - firstNanos >= LASTING_NANOS;
    }

    Slowness cause(long nowNanos) {
      return admitted != Slowness.NONE && nowNanos - admittedAtNanos < RECENT_NANOS
          ? admitted
          : Slowness.LATE;
    }

    boolean isBenched() {
      return verdict != Slowness.NONE;
    }
  }

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final Predicate<NodeInfo> isWarming;
  private final Consumer<NodeInfo> askOthers;
  private final Map<Integer, Case> cases = new HashMap<>();
  private final Lapses lapses = new Lapses();

  /** The links that were blamed since the last check. */
  private final Set<List<Integer>> blamedLinks = new HashSet<>();

  private int proposals;

  /** The median node's noise, as of the last check. */
  private double usualWeight;

  /** As of the last check too. */
  private int liveNodes;

  SlowNodes(
      Loop loop,
      DirectoryState state,
      Rounds rounds,
      Predicate<NodeInfo> isWarming,
      Consumer<NodeInfo> askOthers) {
    this.askOthers = askOthers;
    this.isWarming = isWarming;
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
  }

  void heard(NodeInfo witness, Complaint complaint) {
    List<NodeInfo> nodes = state.image().nodes();
    if (complaint.node() < 0 || complaint.node() >= nodes.size()) {
      return;
    }
    NodeInfo node = nodes.get(complaint.node());
    boolean own = node.id() == witness.id();
    boolean trusted = own || (witness.alive() && !caseOf(witness).isBenched());
    if (!trusted || !node.alive() || node.incarnation() != complaint.incarnation()) {
      return;
    }
    long now = loop.nowNanos();
    Case known = caseOf(node);
    if (own) {
      known.admitted = complaint.slowness();
      known.admittedAtNanos = now;
    }
    // A stall is reported when it is over, so it only explains what others have seen.
    boolean proven = false;
    if (complaint.slowness() != Slowness.STALLS) {
      boolean isNews = now - known.accusedAtNanos >= BREAK_NANOS;
      proven =
          known.accuse(witness.name(), now) || own || (!known.isBenched() && isInFailingZone(node));
      known.noise += known.isBenched() ? 0 : 1;
      if (isNews && !proven && !known.isBenched() && !isLikeTheRest(node)) {
        askOthers.accept(node);
      }
    }
    judge(node, proven);
    if (!own
        && !known.isBenched()
        && standsOut(known)
        && now - known.firstNanos >= SECONDING_NANOS
        && !isLikeTheRest(node)) {
      blameLink(witness, node);
    }
  }

  /**
   * Either end of one late link may be at fault. A node that loses what it sends has one after
   * another, so each counts against it too.
   */
  private void blameLink(NodeInfo witness, NodeInfo accused) {
    if (blamedLinks.add(List.of(witness.id(), accused.id())) && !areManyAccused()) {
      judge(witness, caseOf(witness).add(accused.name(), loop.nowNanos()));
      if (!caseOf(witness).isBenched()) {
        separate(witness, accused);
      }
    }
  }

  /** Many late links have a cause in common, and a new epoch on each would only add to it. */
  private boolean areManyAccused() {
    List<NodeInfo> nodes = state.image().nodes();
    long accused =
        nodes.stream()
            .map(this::caseOf)
            .filter(known -> loop.nowNanos() - known.accusedAtNanos < BREAK_NANOS)
            .count();
    return accused > Math.max(2, nodes.size() / NODES_PER_ACCUSED_ONE);
  }

  private void judge(NodeInfo node, boolean proven) {
    long now = loop.nowNanos();
    Case known = caseOf(node);
    if (proven && !known.isBenched() && !isInFailingZone(node)) {
      lapses.add(node.id(), known.firstNanos);
    }
    if (known.isBenched() ? standsOut(known) : proven && !isLikeTheRest(node) && mayBench(node)) {
      known.hold.extend(now);
      known.noise = known.accusedAtNanos - known.firstNanos < RECENT_NANOS ? known.noise : 0;
      propose(node, known, known.cause(now));
    }
  }

  /** One that is in no set costs nothing to bench, and would otherwise go on attracting copies. */
  private boolean mayBench(NodeInfo node) {
    Case known = caseOf(node);
    return (known.hasLasted() && !state.image().isInSync(node))
        || (standsOut(known) && hasRoomFor(node) && (known.hasLasted() || !hasColdSuccessor(node)));
  }

  private boolean isLikeTheRest(NodeInfo node) {
    Case known = caseOf(node);
    return known.accusedAtNanos - known.firstNanos < PERSISTING_NANOS
        && !isInFailingZone(node)
        && lapses.areWidespread(liveNodes, loop.nowNanos());
  }

  /** Reads follow the primary, and a cold one would cost more than a single stall does. */
  private boolean hasColdSuccessor(NodeInfo node) {
    ClusterImage image = state.image();
    return image.placements().stream()
        .filter(placement -> placement.primary().node() == node.id())
        .map(Placement::successor)
        .anyMatch(next -> next != null && isWarming.test(image.node(next.node())));
  }

  /** Whether so many nodes of its zone are benched that they bear out a complaint of another. */
  private boolean isInFailingZone(NodeInfo node) {
    String zone = node.profile().zone();
    int benched = 0;
    int all = 0;
    for (NodeInfo other : state.image().nodes()) {
      if (other.profile().zone().equals(zone)) {
        all++;
        benched += caseOf(other).isBenched() ? 1 : 0;
      }
    }
    return !zone.isEmpty() && benched >= Math.max(2, all / NODES_PER_ACCUSED_ONE);
  }

  private boolean standsOut(Case known) {
    return known.weight * known.fading(loop.nowNanos()) > STANDING_OUT * usualWeight;
  }

  /** Takes a backup out of one primary's sets, where they can spare it. */
  private void separate(NodeInfo primary, NodeInfo backup) {
    boolean any = false;
    for (Placement placement : state.image().placements()) {
      CopyId copy =
          placement.primary().node() == primary.id() ? placement.copyOn(backup.id()) : null;
      if (copy != null && state.image().liveCopies(placement) > 2) {
        rounds.propose(
            new Command.Change(
                new PartitionRequest.RemoveCopy(placement.partition(), placement.epoch(), copy)));
        any = true;
      }
    }
    if (any) {
      LOG.info("Node {} goes on without {}, which it finds late", primary.name(), backup.name());
    }
  }

  void check() {
    blamedLinks.clear();
    long now = loop.nowNanos();
    for (NodeInfo node : state.image().nodes()) {
      Case known = caseOf(node);
      known.verdict = proposals == 0 ? node.slowness() : known.verdict;
      known.hold.endIfOver(now);
      if (!known.hold.isOn()) {
        propose(node, known, Slowness.NONE);
      }
    }
    double[] weights =
        state.image().nodes().stream()
            .filter(NodeInfo::alive)
            .map(this::caseOf)
            .mapToDouble(known -> known.noise * known.fading(now))
            .sorted()
            .toArray();
    liveNodes = weights.length;
    usualWeight = weights.length == 0 ? 0 : weights[(weights.length - 1) / 2];
  }

  /** The limit guards against mistakes, so it must not shield a node that is plainly slow. */
  private boolean hasRoomFor(NodeInfo candidate) {
    List<String> benched = zonesOfBenched();
    int nodes = state.image().nodes().size();
    return Hold.hasRoom(candidate.profile().zone(), benched, nodes)
        || (caseOf(candidate).isBeyondDoubt(loop.nowNanos()) && benched.size() < nodes / 2);
  }

  private List<String> zonesOfBenched() {
    return state.image().nodes().stream()
        .filter(node -> caseOf(node).isBenched())
        .map(node -> node.profile().zone())
        .toList();
  }

  private void propose(NodeInfo node, Case known, Slowness slowness) {
    if (known.verdict == slowness) {
      return;
    }
    if (slowness == Slowness.NONE) {
      LOG.info("Node {} keeps up again, and returns", node.name());
      known.weight = known.noise;
    } else {
      LOG.warn("Benching node {}: {}", node.name(), slowness.reason());
    }
    known.verdict = slowness;
    proposals++;
    rounds.propose(new Command.Bench(node.id(), node.incarnation(), slowness));
    rounds.afterNext(_ -> proposals--);
  }

  private Case caseOf(NodeInfo node) {
    Case known = cases.get(node.id());
    if (known == null || known.incarnation != node.incarnation()) {
      known = new Case(node, loop.nowNanos());
      cases.put(node.id(), known);
    }
    return known;
  }
}
