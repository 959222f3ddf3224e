package keystone.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import keystone.cypher.Optimisation;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import org.jspecify.annotations.Nullable;

/** Steps that run one after another: a whole query, or a subquery within a step or expression. */
public final class Pipeline {
  /**
   * This also bounds planning, in which parts of nested path patterns are planned more than once.
   */
  private static final int MAX_SLOTS = 100_000;

  private final List<Step> steps = new ArrayList<>();
  private final @Nullable Pipeline outer;
  private final Predicate<Optimisation> allowed;
  private final Duties duties = new Duties();
  private final BitSet ownSlots = new BitSet();

  // For steps whose results could leave the order of their rows, the slot of those rows' ranks.
  private final IdentityHashMap<Step, Integer> rankSlots = new IdentityHashMap<>();
  // The steps that have something to do, from the last to the first.
  private Prepared @Nullable [] prepared;
  private final BitSet pagedAfter = new BitSet();
  private final BitSet stableAfter = new BitSet();
  private final BitSet stopsEarlyAfter = new BitSet();
  private int slotCount;
  private boolean used;

  /**
   * A step as it runs.
   *
   * @param width how many columns of its input it and later steps read
   */
  private record Prepared(Step step, Duties.Duty duty, @Nullable InOrder inOrder, int width) {
    Sink open(Execution execution, Batch argument, Sink next) {
      Sink output = duty.output(next);
      return duty.input(
          inOrder == null
              ? step.open(execution, argument, output)
              : inOrder.open(execution, argument, output));
    }
  }

  /** Takes the test of whether the plan may use an optimisation. */
  public Pipeline(@Nullable Pipeline outer, Predicate<Optimisation> allowed) {
    this.outer = outer;
    this.allowed = allowed;
  }

  public boolean uses(Optimisation optimisation) {
    return allowed.test(optimisation);
  }

  /** A slot, unique in the whole plan, that a step of this pipeline will fill. */
  public int newSlot() {
    if (slotCount == MAX_SLOTS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "The statement's plan exceeds the limit of "
              + MAX_SLOTS
              + " variables and intermediate values");
    }
    int slot = outer == null ? slotCount++ : outer.newSlot();
    ownSlots.set(slot);
    return slot;
  }

  /** The number of slots in the whole plan so far. */
  public int slotCount() {
    return outer == null ? slotCount : outer.slotCount();
  }

  /** The slots that this pipeline and those within it fill. */
  public BitSet ownSlots() {
    return ownSlots;
  }

  public void add(Step step) {
    steps.add(step);
  }

  /**
   * Adds a step that may give some results of a later row before all those of an earlier one. If
   * later steps could tell, they are put back in order.
   *
   * @param rankSlot negative unless a clause has given the rows an order
   */
  public void addMixing(StreamingStep step, int rankSlot) {
    steps.add(step);
    rankSlots.put(step, rankSlot);
  }

  public Duties duties() {
    return duties;
  }

  public List<Step> steps() {
    return steps;
  }

  public @Nullable Step lastStep() {
    return steps.isEmpty() ? null : steps.getLast();
  }

  /** False for a subquery whose result nothing reads. */
  public boolean isUsed() {
    return used;
  }

  /** Whether some step after so many takes a page. */
  public boolean isPagedAfter(int stepCount) {
    return pagedAfter.get(stepCount);
  }

  /** Whether the rows of so many first steps have been required to come in a stable order. */
  public boolean isStableAfter(int stepCount) {
    return stableAfter.get(stepCount);
  }

  /** Whether later steps may want only the first rows of so many first steps. */
  public boolean stopsEarlyAfter(int stepCount) {
    return stopsEarlyAfter.get(stepCount);
  }

  /** Turns a demand on its output into the demand on its argument. */
  public void require(Demand demand) {
    used = true;
    List<Prepared> working = new ArrayList<>();
    for (int count = steps.size(); count > 0; count--) {
      Step step = steps.get(count - 1);
      Duties.Duty duty = duties.of(step);
      duty.impose(step, demand);
      pagedAfter.set(count, demand.isPaged());
      stableAfter.set(count, demand.isStable());
      stopsEarlyAfter.set(count, demand.stopsEarly());
      if (!allowed.test(Optimisation.MERGED_ROWS)) {
        demand.tolerate(Demand.Duplicates.KEPT);
      }
      if (!allowed.test(Optimisation.PUSHED_LIMITS)) {
        demand.consumeAll(demand.duplicates());
      }
      Integer rankSlot = rankSlots.get(step);
      InOrder inOrder = null;
      if (rankSlot != null && demand.isStable()) {
        inOrder = InOrder.ofPositions((StreamingStep) step, newSlot(), demand);
      } else if (rankSlot != null && rankSlot >= 0 && demand.isOrdered()) {
        inOrder = InOrder.ofRanks((StreamingStep) step, rankSlot, demand);
      } else {
        step.require(demand);
      }
      if (!step.isIdle()) {
        working.add(new Prepared(step, duty, inOrder, demand.liveSlots().length));
      }
    }
    prepared = working.toArray(Prepared[]::new);
  }

  /** Like {@link #run}. Returns false if the output came to want no more rows. */
  public boolean feed(Execution execution, Batch rows, Sink output) {
    boolean[] wanted = {true};
    run(execution, rows, batch -> wanted[0] = wanted[0] && output.accept(batch));
    return wanted[0];
  }

  /** Runs once for all these rows. Each output row's origin says which of them it came from. */
  public void run(Execution execution, Batch rows, Sink output) {
    Batch argument = rows.asArgument();
    Sink sink = open(execution, argument, output);
    sink.accept(argument);
    sink.finish();
  }

  /** Starts a run. The caller pushes rows that came from the argument, and finishes it. */
  public Sink open(Execution execution, Batch argument, Sink output) {
    execution.checkpoint();
    Profile profile = execution.profile();
    Sink sink = profile == null ? output : profile.returningToCaller(output);
    for (Prepared each : requireNonNull(prepared)) {
      Sink opened =
          profile == null
              ? each.open(execution, argument, sink)
              : profile.open(each.step(), next -> each.open(execution, argument, next), sink);
      sink = new ScopedSink(execution.memory(), execution.work(), each.width(), opened);
    }
    return sink;
  }
}
