package keystone.query.plan;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.batch.Batch;
import keystone.query.execution.CarriedElements;
import keystone.query.execution.Constants;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Profile;
import keystone.query.execution.Sink;
import keystone.query.execution.Stage;
import keystone.query.expression.Constant;
import keystone.query.expression.Slot;

/** A stage, with its plans. */
final class PlannedStage implements Stage {
  private final Plans plans;
  private final Plan first;
  private final int inheritedConstants;

  /**
   * Plans clauses, to find their mistakes and their new names before any batch has committed.
   *
   * @param variables those that the clauses can see, in the order of their slots
   * @param paging what later stages need of its rows
   * @param clauses plans them, and returns their columns
   */
  PlannedStage(
      PlanContext outer,
      Map<String, Binding> variables,
      Demand.Paging paging,
      Function<Builder, List<Binding>> clauses) {
    Map<String, Binding> inputs = new LinkedHashMap<>(variables);
    inheritedConstants = outer.constantCount();
    plans =
        new Plans(
            outer.editions(),
            outer.forStages(),
            builder -> {
              inputs.forEach((name, binding) -> bindInput(builder, name, binding));
              builder.context.paging = paging;
              builder.markWritten();
              builder.markOrdered();
              return clauses.apply(builder);
            });
    first = plans.under(outer.catalog);
    outer.include(first);
  }

  /** Gives a variable of another plan the next slot of this one. */
  static void bindInput(Builder builder, String name, Binding outer) {
    int slot = builder.newSlot();
    builder.scope.bind(
        name,
        switch (outer) {
          case Binding.Value(Constant _) -> outer;
          case Binding.Vertex(_, int label, boolean mayBeNull) ->
              new Binding.Vertex(slot, label, mayBeNull);
          default -> new Binding.Value(new Slot(slot));
        });
  }

  @Override
  public BitSet needs() {
    return (BitSet) first.inputs().clone();
  }

  @Override
  public Demand.Paging paging() {
    return first.paging();
  }

  @Override
  public Pipeline pipeline() {
    return first.pipeline();
  }

  @Override
  public void run(Execution execution, List<Batch> input, Sink output) {
    Plan plan = planFor(execution);
    Profile.noteRunning(execution, this, plan.pipeline(), plan.subqueries());
    // Each transaction has its own, since one may be the time at which it began.
    Constants constants = execution.constants().extended(inheritedConstants, plan.constantCount());
    execution.withConstants(constants, () -> run(plan, execution, input, output));
  }

  /** The statement has been planned once, so a refusal now is no fault of a batch's rows. */
  private Plan planFor(Execution execution) {
    try {
      plans.under(execution.catalog());
    } catch (KeystoneException e) {
      throw schemaChanged(": " + e.getMessage());
    }
    Plan plan = plans.readyFor(execution.graph());
    if (!plan.inputs().stream().allMatch(first.inputs()::get)) {
      throw schemaChanged("");
    }
    return plan;
  }

  private static KeystoneException schemaChanged(String detail) {
    return new KeystoneException(
        ErrorCode.CONFLICT, "The schema changed while the statement ran" + detail);
  }

  private static void run(Plan plan, Execution execution, List<Batch> input, Sink output) {
    int slotCount = plan.pipeline().slotCount();
    int[] inputs = plan.inputs().stream().toArray();
    Sink steps =
        plan.pipeline()
            .open(
                execution,
                new Batch(1, slotCount),
                rows ->
                    output.accept(
                        Batch.of(
                            rows.size(), Evaluator.evaluateAll(plan.columns(), rows, execution))));
    Sink entrance =
        rows -> {
          Batch own = new Batch(rows.size(), slotCount);
          try (Memory.Scope _ = execution.memory().enter()) {
            own.setEach(inputs, CarriedElements.refresh(execution, rows.columns(inputs)));

            return steps.accept(own);
          }
        };
    for (Batch rows : input) {
      if (!entrance.acceptAll(rows)) {
        break;
      }
    }
    steps.finish();
  }
}
