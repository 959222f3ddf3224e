package keystone.query.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.Query;
import keystone.cypher.function.ScalarFunction;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Slot;
import keystone.query.read.TellPlaces;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.FilterStep;
import keystone.query.relational.UnionStep;

/**
 * Plans a MATCH twice where it has both an edge's element id and another way to start, such as a
 * label. Only the id's value tells which is better: a long one is a lookup, and a short one is a
 * scan of all edges. Each row takes one of the plans. See journal/edge-ids.md.
 */
final class EdgeIdChoice {
  private EdgeIdChoice() {}

  /** Returns false, with nothing planned, if there is no such choice. */
  static boolean tryPlan(Builder builder, List<Clause.Match> joined) {
    if (joined.stream().noneMatch(EdgeIdChoice::testsAnElementId)
        || Mentions.of(new Query.Single(List.copyOf(joined))).subquery) {
      return false;
    }
    MatchPlanner trial = new MatchPlanner(builder.trial(), joined, RowOrder.Fixed.PLAIN_ROUTE);
    trial.plan();
    Expression ids = trial.starts.idsPassedOver();
    if (ids == null || !Mentions.of(ids).variables.stream().allMatch(builder.scope::has)) {
      return false;
    }
    int choice =
        builder.project(new TellPlaces(builder.compile(ids)), "whether the ids tell places");
    Builder union = builder.nested(builder.scope.copy());
    Builder byId = part(union, choice, true);
    MatchPlanner seeking =
        new MatchPlanner(byId, joined, new RowOrder.OfClause(joined.getFirst(), 1));
    seeking.starts.assumeIdsTellPlaces();
    seeking.plan();
    Builder otherwise = part(union, choice, false);
    new MatchPlanner(otherwise, joined, RowOrder.of(joined.getFirst())).plan();

    Map<String, Integer> slots = new LinkedHashMap<>();
    for (String name : byId.scope.variables().keySet()) {
      // Each part has its own names for what is anonymous.
      if (!builder.scope.has(name) && otherwise.scope.has(name)) {
        slots.put(name, union.newSlot());
      }
    }
    for (Builder part : List.of(byId, otherwise)) {
      slots.forEach((name, slot) -> part.projectInto(slot, part.scope.get(name).value(), name));
    }
    int[] filled = slots.values().stream().mapToInt(slot -> slot).toArray();
    union.add(new UnionStep(List.of(byId.pipeline, otherwise.pipeline), filled, false));
    builder.add(new ApplyStep(union.pipeline, false));
    slots.forEach((name, slot) ->
        builder.scope.bind(
            name,
            byId.scope.get(name) instanceof Binding.Vertex
                ? new Binding.Vertex(slot, ReadSpec.ANY_LABEL, false)
                : new Binding.Value(new Slot(slot))));
    return true;
  }

  private static boolean testsAnElementId(Clause.Match match) {
    return match.patterns().stream().anyMatch(pattern -> !pattern.links().isEmpty())
        && match.where() != null
        && Expressions.contains(
            match.where(),
            part ->
                part instanceof Expression.FunctionCall(var function, _)
                    && function == ScalarFunction.ELEMENT_ID);
  }

  private static Builder part(Builder union, int choice, boolean tellPlaces) {
    Builder part = union.nested(union.scope.copy());
    Evaluator taken =
        Call.pure(List.of(new Slot(choice)), (v, _) -> Boolean.valueOf(tellPlaces).equals(v[0]));
    part.add(new FilterStep(taken, tellPlaces ? "the ids tell places" : "an id is short"));
    return part;
  }
}
