package keystone.query.execution;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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
  private final BitSet ownSlots = new BitSet();
  // How many columns of its input each step and later ones read.
  private final IdentityHashMap<Step, Integer> widths = new IdentityHashMap<>();
  // For steps whose results could leave the order of their rows, the slot of those rows' ranks.
  private final IdentityHashMap<Step, Integer> rankSlots = new IdentityHashMap<>();
  private final IdentityHashMap<Step, InOrder> keptInOrder = new IdentityHashMap<>();
  private final BitSet stableAfter = new BitSet();
  private int slotCount;
  private boolean used;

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

  /** Whether the rows of so many first steps have been required to come in a stable order. */
  public boolean isStableAfter(int stepCount) {
    return stableAfter.get(stepCount);
  }

  /** Turns a demand on its output into the demand on its argument. */
  public void require(Demand demand) {
    used = true;
    for (int count = steps.size(); count > 0; count--) {
      Step step = steps.get(count - 1);
      stableAfter.set(count, demand.isStable());
      if (!allowed.test(Optimisation.MERGED_ROWS)) {
        demand.tolerate(Demand.Duplicates.KEPT);
      }
      if (!allowed.test(Optimisation.PUSHED_LIMITS)) {
        demand.consumeAll(demand.duplicates());
      }
      Integer rankSlot = rankSlots.get(step);
      if (rankSlot != null && demand.isStable()) {
        keptInOrder.put(step, InOrder.ofPositions((StreamingStep) step, newSlot(), demand));
      } else if (rankSlot != null && rankSlot >= 0 && demand.isOrdered()) {
        keptInOrder.put(step, InOrder.ofRanks((StreamingStep) step, rankSlot, demand));
      } else {
        step.require(demand);
      }
      widths.put(step, demand.liveSlots().length);
    }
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
    for (int i = steps.size() - 1; i >= 0; i--) {
      Step step = steps.get(i);
      InOrder inOrder = keptInOrder.get(step);
      UnaryOperator<Sink> open =
          next ->
              inOrder == null
                  ? step.open(execution, argument, next)
                  : inOrder.open(execution, argument, next);
      sink = profile == null ? open.apply(sink) : profile.open(step, open, sink);

      sink = new ScopedSink(execution.memory(), widths.getOrDefault(step, 0), sink);
    }
    return sink;
  }
}
