package keystone.directory.balance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.Holdings;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.health.Thresholds;

/**
 * Times how long nodes have been up, down or slow, and says what plans should make of each. Every
 * member keeps one, so that no election starts the wait for a repair again.
 */
public final class NodeStandings {
  /** A node that is down for less keeps its partitions, so that a restart moves nothing. */
  static final long REPAIR_AFTER_NANOS = SECONDS.toNanos(8);

  /**
   * The same for a benched node, which still takes every write. It leaves a minute for the repair,
   * of the two in which partitions should be back at three copies.
   */
  private static final long REPAIR_BENCHED_AFTER_NANOS = SECONDS.toNanos(60);

  /**
   * The same for a whole zone, which is more likely cut off than lost. Its copies would load the
   * other zones when they are busiest, and would all have to move back.
   */
  private static final long REPAIR_ZONE_AFTER_NANOS = SECONDS.toNanos(300);

  /** A node that starts so often in a row is failing, though it is never down for long. */
  private static final int FAILING_STARTS = 4;

  private static final long DISTRUST_NANOS = SECONDS.toNanos(30);

  /**
   * A node's latest process, whether it is alive or in maintenance, how long a repair would wait
   * for it, and since when.
   */
  private record Spell(
      int incarnation, boolean alive, boolean maintained, long waitNanos, long sinceNanos) {}

  /** A node's restarts since it last ran for as long as a repair waits. */
  private record Restarts(int incarnation, int count, long firstNanos, long lastNanos) {}

  private final Loop loop;
  private final Map<Integer, Spell> spells = new HashMap<>();
  private final Map<Integer, Restarts> restarts = new HashMap<>();

  /** The nodes that this member has seen without a copy, and never since with one. */
  private final BitSet newcomers = new BitSet();

  private ClusterImage followed = ClusterImage.EMPTY;

  public NodeStandings(Loop loop) {
    this.loop = loop;
  }

  /** Call it after each entry. */
  public void follow(DirectoryState state) {
    ClusterImage image = state.image();
    Holdings holdings = state.nodes().holdings();
    if (image.version() != followed.version() && !image.nodes().equals(followed.nodes())) {
      // A follower makes no plans, so it has yet to see how the nodes' last states ended.
      var _ = of(followed, holdings);
      var _ = of(image, holdings);
    }
    if (!state.changedPlacements().isEmpty()) {
      for (int node : newcomers.stream().toArray()) {
        newcomers.set(node, !holdings.isInSync(image.node(node)));
      }
    }
    followed = image;
  }

  /** Each node's standing now, by its id. */
  List<Planner.Standing> of(ClusterImage image, Holdings holdings) {
    long now = loop.nowNanos();
    Set<String> zonesDown = zonesOut(image, holdings, node -> !node.alive());
    Set<String> zonesSlow = zonesOut(image, holdings, node -> !node.alive() || node.isBenched());
    return image.nodes().stream()
        .map(node -> standing(holdings, node, zonesDown, zonesSlow, now))
        .toList();
  }

  void distrust(int node) {
    spells.computeIfPresent(
        node,
        (_, spell) ->
            spell.alive && spell.waitNanos == REPAIR_AFTER_NANOS
                ? new Spell(
                    spell.incarnation,
                    true,
                    spell.maintained,
                    REPAIR_AFTER_NANOS,
                    loop.nowNanos() + DISTRUST_NANOS)
                : spell);
  }

  /** The zones in which all are out, of several nodes that ought to hold something. */
  private static Set<String> zonesOut(
      ClusterImage image, Holdings holdings, Predicate<NodeInfo> isOut) {
    Set<String> withOneOut = new HashSet<>();
    Set<String> down = new HashSet<>();
    for (NodeInfo node : image.nodes()) {
      String zone = node.profile().zone();
      if (isOut.test(node)
          && holdings.isTarget(node.id())
          && !zone.isEmpty()
          && !withOneOut.add(zone)) {
        down.add(zone);
      }
    }
    image.nodes().stream()
        .filter(isOut.negate())
        .forEach(node -> down.remove(node.profile().zone()));
    return down;
  }

  /** One that is benched before it has ever joined has nothing that is worth waiting for. */
  private boolean hasHeldCopies(Holdings holdings, NodeInfo node) {
    boolean firstLook = !spells.containsKey(node.id()) && !node.isBenched();
    if (firstLook || newcomers.get(node.id())) {
      newcomers.set(node.id(), node.alive() && !holdings.isInSync(node));
    }
    return !newcomers.get(node.id());
  }

  private boolean keepsRestarting(NodeInfo node, long now) {
    Restarts known = restarts.get(node.id());
    if (known == null || known.incarnation != node.incarnation()) {
      boolean inARow = known != null && known.count > 0;
      known =
          new Restarts(
              node.incarnation(),
              inARow ? requireNonNull(known).count + 1 : 1,
              inARow ? requireNonNull(known).firstNanos : now,
              now);
    } else if (node.alive() && now - known.lastNanos >= REPAIR_AFTER_NANOS) {
      known = new Restarts(node.incarnation(), 0, now, now);
    }
    restarts.put(node.id(), known);
    return known.count >= FAILING_STARTS && now - known.firstNanos >= REPAIR_AFTER_NANOS;
  }

  private Planner.Standing standing(
      Holdings holdings, NodeInfo node, Set<String> zonesDown, Set<String> zonesSlow, long now) {
    boolean benched = hasHeldCopies(holdings, node) && node.isBenched();
    long waitNanos =
        (benched ? zonesSlow : zonesDown).contains(node.profile().zone())
            ? REPAIR_ZONE_AFTER_NANOS
            : benched ? REPAIR_BENCHED_AFTER_NANOS : REPAIR_AFTER_NANOS;
    Spell spell = spells.get(node.id());
    if (spell == null
        || spell.incarnation != node.incarnation()
        || spell.alive != node.alive()
        || spell.maintained != node.inMaintenance()
        || spell.waitNanos != waitNanos) {
      spell = new Spell(node.incarnation(), node.alive(), node.inMaintenance(), waitNanos, now);
      spells.put(node.id(), spell);
    }
    if (node.inMaintenance() && !node.draining()) {
      restarts.remove(node.id());
      return Planner.Standing.MAINTAINED;
    }
    long ageNanos = now - spell.sinceNanos;

    boolean overdue = ageNanos >= waitNanos;
    if (keepsRestarting(node, now)
        || node.draining()
        || (overdue && (!node.alive() || node.isBenched()))) {
      return Planner.Standing.LEAVING;
    }
    if (!node.alive()) {
      return Planner.Standing.DOWN;
    }
    if (node.isBenched()) {
      // One that only stalled is back sooner than a copy could be made elsewhere.
      return ageNanos < 3 * Thresholds.HOLD_NANOS / 2
          ? Planner.Standing.DISTRUSTED
          : Planner.Standing.SLOW;
    }
    return ageNanos >= 0 ? Planner.Standing.STEADY : Planner.Standing.DISTRUSTED;
  }
}
