package keystone.directory.balance;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;

/**
 * Decides when to plan, and remembers what partitions weigh. A move is nothing but a placement
 * whose copies differ from its targets, so a new leader has no task to resume, and a failed move
 * blocks no other.
 */
public final class Balancer {
  private static final long IDLE_PLAN_NANOS = SECONDS.toNanos(1);

  /** A plan looks at every partition. This keeps its share of a core small. */
  private static final long GAP_PER_PARTITION_NANOS = MICROSECONDS.toNanos(15);

  /**
   * Moves and hand-overs are spread out, at a pace that would touch every partition in this time.
   */
  private static final long SWEEP_NANOS = SECONDS.toNanos(12);

  /** The same in a busy cluster that has lost no node. One of four still drains within 20 s. */
  private static final long BUSY_SWEEP_NANOS = SECONDS.toNanos(20);

  private static final int MIN_CHANGES_PER_SWEEP = 256;
  private static final long BURST_NANOS = MILLISECONDS.toNanos(300);

  /** What a plan found, as of the image and the orders that it began with. */
  private record Draft(
      ClusterImage image,
      Orders orders,
      List<Command> commands,
      List<Placement> moving,
      boolean settled) {}

  private final Loop loop;
  private final Executor planning;
  private final DirectoryState state;
  private final PartitionWeights weights = new PartitionWeights();
  private final NodeStandings nodes;

  // Only the plan that is under way may use these.
  private final Layout layout = new Layout();
  private final PeerGraph peers = new PeerGraph();

  private final Moves moves = new Moves();
  private final HandOvers handOvers = new HandOvers();

  /** From then on every primary has told this leader what its partitions weigh, twice over. */
  private final long weighedAtNanos;

  private BitSet recovered = new BitSet();
  private long plannedImageVersion = -1;
  private long plannedAtNanos;
  private double allowance;
  private boolean awaitingPlan;
  private long balancedVersion = -1;

  /** The executor runs plans, which take too long for the loop that every query waits on. */
  public Balancer(Loop loop, Executor planning, DirectoryState state, NodeStandings nodes) {
    this.nodes = nodes;
    this.planning = planning;
    this.loop = loop;
    this.state = state;
    plannedAtNanos = loop.nowNanos() - IDLE_PLAN_NANOS;
    weighedAtNanos =
        loop.nowNanos()
            + (state.image().partitionCount() == 0 ? 0 : NodeStandings.REPAIR_AFTER_NANOS);
  }

  public void reportLoad(PartitionRequest.ReportLoad load) {
    weights.report(load, state.image().partitionCount());
  }

  /** A node says that it is warm enough to lead a partition. */
  public void offerToLead(int node, int partition) {
    handOvers.offer(node, state.image().placement(partition));
  }

  /** Keeps primaries away for a while from a node that has given one up. */
  public void distrust(int node) {
    nodes.distrust(node);
  }

  /** Takes the benched nodes that keep up again, for whose sake nothing is copied (P12a). */
  public void setRecovered(BitSet benched) {
    recovered = benched;
  }

  public void lookAgain() {
    plannedImageVersion = -1;
    balancedVersion = -1;
  }

  /** Whether no partition is on its way anywhere, and the last look found nothing to start. */
  public boolean isBalanced() {
    return balancedVersion == state.image().version();
  }

  public long oldestMoveMillis() {
    return NANOSECONDS.toMillis(moves.oldestNanos(loop.nowNanos()));
  }

  public List<Long> partitionBytes() {
    return IntStream.range(0, state.image().partitionCount()).mapToObj(weights::sizeBytes).toList();
  }

  /**
   * Starts a plan if one is due. If that has any commands they are passed on, on the loop, and
   * there are no more until {@link #planEnded}.
   */
  public void plan(Consumer<List<Command>> propose) {
    ClusterImage image = state.image();
    long now = loop.nowNanos();
    long gapNanos =
        image.version() == plannedImageVersion
                && moves.isEmpty()
                && handOvers.isEmpty()
                && image.nodes().stream().noneMatch(NodeInfo::isBenched)
            ? IDLE_PLAN_NANOS
            : GAP_PER_PARTITION_NANOS * image.partitionCount();
    if (awaitingPlan || now - plannedAtNanos < gapNanos) {
      return;
    }
    plannedImageVersion = image.version();
    double perNano =
        Math.max(MIN_CHANGES_PER_SWEEP, image.partitionCount()) / (double) sweepNanos(image);
    allowance = allowance % 1 + perNano * Math.min(now - plannedAtNanos, BURST_NANOS);
    plannedAtNanos = now;
    awaitingPlan = true;
    List<Planner.Standing> standings = nodes.of(image, state.nodes().holdings());
    Orders orders = Orders.of(state);
    PartitionWeights copied = weights.copy(image.partitionCount(), now - weighedAtNanos >= 0);
    RandomGenerator random = new SplittableRandom(loop.random().nextLong());
    BitSet offered = handOvers.offered(image);
    BitSet keepingUp = recovered;
    int changes = (int) allowance;
    planning.execute(() -> {
      copied.weigh();
      Planner planner =
          new Planner(image, orders, standings, keepingUp, copied, layout, peers, random, changes);
      List<Command> commands =
          image.partitionCount() == 0 ? planner.form() : planner.improve(offered);
      List<Placement> moving = planner.foundMoving();
      boolean settled = image.partitionCount() > 0 && changes >= 1 && planner.isSettled();
      loop.execute(() -> adopt(new Draft(image, orders, commands, moving, settled), propose));
    });
  }

  private void adopt(Draft draft, Consumer<List<Command>> propose) {
    long now = loop.nowNanos();
    // Endings go first, so that a new target for the same partition overrides one.
    List<Command> plan = moves.look(draft.image, draft.moving, draft.orders, now);
    boolean idle = plan.isEmpty();
    plan.removeIf(command -> isOvertaken(command, draft));
    for (Command command : draft.commands) {
      if (isOvertaken(command, draft)) {
        idle = false;
      } else {
        plan.add(command);
      }
    }
    awaitingPlan = !plan.isEmpty();
    balancedVersion = idle && plan.isEmpty() && draft.settled ? plannedImageVersion : -1;
    if (awaitingPlan) {
      propose.accept(plan);
    }
  }

  /** A partition that a failure or an operator has changed meanwhile waits for the next plan. */
  private boolean isOvertaken(Command command, Draft draft) {
    return command instanceof Command.Retarget(int partition, _, _)
        && (state.image().placement(partition).changedAt() > draft.image.version()
            || state.isAnchored(partition) != draft.orders.isAnchored(partition));
  }

  public void planEnded() {
    awaitingPlan = false;
  }

  private long sweepNanos(ClusterImage image) {
    boolean whole = image.nodes().stream().allMatch(NodeInfo::alive);
    return whole && weights.isBusy(image.nodes().size()) ? BUSY_SWEEP_NANOS : SWEEP_NANOS;
  }
}
