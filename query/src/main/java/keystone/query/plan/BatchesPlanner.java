package keystone.query.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Query;
import keystone.model.catalog.LabelMarks;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Stage;
import keystone.query.expression.Constant;
import keystone.query.expression.Slot;
import keystone.query.write.InTransactionsStep;

/** Plans {@code CALL { } IN TRANSACTIONS} as one {@link Stage}, and all that follows as another. */
final class BatchesPlanner {
  private final Builder builder;
  private final PlanContext context;

  BatchesPlanner(Builder builder) {
    this.builder = builder;
    this.context = builder.context;
  }

  /** Leaves the statement's columns in scope. */
  void plan(Clause.CallSubquery call, Clause.Batching batching, List<Clause> rest) {
    plan(call, call.query().columns(), batching, planner -> planner.call(call), rest);
  }

  /** The same for a procedure that commits by itself. It is called for one row at a time. */
  void plan(Clause.CallProcedure call, List<Clause> rest) {
    context.propertyToWrite(LabelMarks.CREATION_STAMP);
    plan(
        call,
        call.yields().stream().map(Clause.Yield::variable).toList(),
        new Clause.Batching(
            new Expression.Literal(1L), new Expression.Literal(0L), Clause.OnError.FAIL, null),
        planner -> planner.call(call),
        rest);
  }

  private void plan(
      Clause call,
      List<String> results,
      Clause.Batching batching,
      Consumer<QueryPlanner> body,
      List<Clause> rest) {
    Map<String, Binding> variables = new LinkedHashMap<>(builder.scope.variables());
    List<Evaluator> carried = variables.values().stream().map(Binding::value).toList();
    Constant size = builder.constant(batching.rows());
    Constant retrySeconds = builder.constant(batching.retrySeconds());
    Function<Demand.Paging, Stage> eachBatch = eachBatch(call, results, body, variables);
    Stage batch = eachBatch.apply(Demand.Paging.NONE);

    List<String> columns = new Query.Single(rest).columns();
    int[] slots = columns.stream().mapToInt(_ -> builder.newSlot()).toArray();
    Stage after = null;
    if (!rest.isEmpty()) {
      // Which label identifies a new vertex may differ from one batch to the next.
      Stream.concat(results.stream(), Stream.ofNullable(batching.status()))
          .forEach(name -> variables.put(name, unknown()));
      after =
          new PlannedStage(
              context,
              variables,
              Demand.Paging.NONE,
              stage -> {
                if (Mentions.of(call).writes) {
                  stage.pipeline.duties().noteWrite();
                }
                return new QueryPlanner(stage).plan(new Query.Single(rest));
              });
      // The stages are first planned in their order, since that is the order of their new names.
      batch = after.paging() == Demand.Paging.NONE ? batch : eachBatch.apply(after.paging());
    }
    InTransactionsStep.Call each =
        new InTransactionsStep.Call(
            batch,
            results.size(),
            size,
            retrySeconds,
            batching.onError(),
            batching.status() != null,
            call instanceof Clause.CallProcedure);
    InTransactionsStep step = new InTransactionsStep(carried, each, after, slots);
    builder.add(step);
    builder.markOrdered();
    List<String> names = List.copyOf(variables.keySet());
    if (step.carriedSlots()
        .anyMatch(slot -> !context.isData(new Expression.Variable(names.get(slot))))) {
      context.propertyToWrite(LabelMarks.CREATION_STAMP);
      step.carryElements();
    }
    for (int i = 0; i < slots.length; i++) {
      builder.scope.bind(columns.get(i), new Binding.Value(new Slot(slots[i])));
    }
  }

  /** Its input ends in the number of the row, and its output starts with that. */
  private Function<Demand.Paging, Stage> eachBatch(
      Clause call,
      List<String> results,
      Consumer<QueryPlanner> body,
      Map<String, Binding> variables) {
    String row = context.hiddenName();
    Map<String, Binding> inputs = new LinkedHashMap<>(variables);
    inputs.put(row, unknown());
    return paging ->
        new PlannedStage(
            context,
            inputs,
            paging,
            stage -> {
              QueryPlanner planner = new QueryPlanner(stage);
              planner.noteLabelChanges(call);
              body.accept(planner);
              return Stream.concat(Stream.of(row), results.stream())
                  .map(name -> (Binding) new Binding.Value(stage.scope.get(name).value()))
                  .toList();
            });
  }

  /** A variable of which nothing is known. The stage gives it its slot. */
  private static Binding unknown() {
    return new Binding.Value(new Slot(0));
  }
}
