package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.Complaint;
import keystone.wire.directory.NodeInfo;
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

  /** One node's word is taken once it has complained for this long, with no longer gap. */
  private static final long LASTING_NANOS = MILLISECONDS.toNanos(300);

  /** A complaint loses two thirds of its weight in this time. */
  private static final double MEMORY_NANOS = (double) SECONDS.toNanos(10);

  /**
   * Of three nodes, a benched one has twice the witnesses that the others have. This is twice that.
   */
  private static final int STANDING_OUT = 4;

  /** What is known against one process. */
  private static final class Case {
    final int incarnation;
    final Hold hold;
    int lastWitness = -1;
    long firstNanos;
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
      if (node.isBenched()) {
        hold.extend(nowNanos);
      }
    }

    double fading(long nowNanos) {
      return StrictMath.exp((double) (lastNanos - nowNanos) / MEMORY_NANOS);
    }

    /** Counts a complaint, and returns whether an earlier one bears it out. */
    boolean add(int witness, long nowNanos) {
      long gapNanos = nowNanos - lastNanos;
      boolean seconded = lastWitness >= 0 && witness != lastWitness && gapNanos < RECENT_NANOS;
      firstNanos = lastWitness >= 0 && gapNanos < LASTING_NANOS ? firstNanos : nowNanos;
      weight = weight * fading(nowNanos) + 1;
      noise = noise * fading(nowNanos) + (isBenched() ? 0 : 1);
      lastWitness = witness;
      lastNanos = nowNanos;
      return seconded || nowNanos - firstNanos >= LASTING_NANOS;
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
  private final Map<Integer, Case> cases = new HashMap<>();
  private int proposals;

  /** The median node's noise, as of the last check. */
  private double usualWeight;

  SlowNodes(Loop loop, DirectoryState state, Rounds rounds) {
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
    boolean proven =
        complaint.slowness() != Slowness.STALLS && (known.add(witness.id(), now) || own);
    boolean standsOut = known.weight * known.fading(now) > STANDING_OUT * usualWeight;
    if (standsOut && (known.isBenched() || (proven && hasRoomFor(node)))) {
      known.hold.extend(now);
      known.noise = now - known.firstNanos < RECENT_NANOS ? known.noise : 0;
      propose(node, known, known.cause(now));
    }
  }

  void check() {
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
    usualWeight = weights.length == 0 ? 0 : weights[(weights.length - 1) / 2];
  }

  private boolean hasRoomFor(NodeInfo candidate) {
    List<NodeInfo> nodes = state.image().nodes();
    List<String> zonesOut =
        nodes.stream()
            .filter(node -> caseOf(node).isBenched())
            .map(node -> node.profile().zone())
            .toList();
    return Hold.hasRoom(candidate.profile().zone(), zonesOut, nodes.size());
  }

  private void propose(NodeInfo node, Case known, Slowness slowness) {
    if (known.verdict == slowness) {
      return;
    }
    if (slowness == Slowness.NONE) {
      LOG.info("Node {} keeps up again, and returns", node.name());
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
