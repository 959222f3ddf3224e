package keystone.query.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.Projection;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Slot;
import keystone.query.relational.AggregateStep;
import keystone.query.relational.Aggregation;

/** Plans the items of a projection that aggregates. */
final class AggregationPlanner {
  private final Builder builder;
  private final Projection projection;
  private final Scope after;
  // The variable that stands for each grouping key and each aggregate once the step has run.
  private final Map<Expression, Expression> results = new HashMap<>();
  private final List<Evaluator> keys = new ArrayList<>();
  private final IntArrayList keySlots = new IntArrayList();
  private final List<Aggregation> aggregations = new ArrayList<>();

  AggregationPlanner(Builder builder, Projection projection) {
    this.builder = builder;
    this.projection = projection;
    this.after = builder.scope.onlyImports();
  }

  /** Returns what each item is bound to. */
  Map<String, Binding> plan() {
    List<Expression> expressions =
        projection.items().stream().map(Projection.Item::expression).toList();
    List<Expression> rewritten = new ArrayList<>(expressions);
    for (int i = 0; i < expressions.size(); i++) {
      if (!Expressions.hasAggregate(expressions.get(i))) {
        rewritten.set(i, key(expressions.get(i)));
      }
    }
    for (int i = 0; i < expressions.size(); i++) {
      if (Expressions.hasAggregate(expressions.get(i))) {
        rewritten.set(i, rewrite(expressions.get(i)));
      }
    }
    if (keys.isEmpty()) {
      builder.ranks = Builder.ALL_TIED;
    }
    int rankSlot = builder.ranks.getFirst() instanceof Slot(int slot) ? slot : -1;
    builder.add(
        new AggregateStep(
            keys, keySlots.toIntArray(), rankSlot, aggregations, Text.of(expressions)));
    builder.pipeline.duties().endRowsOfWrite();
    builder.forgetReads();
    builder.prefetch(rewritten, after);
    Map<String, Binding> items = new HashMap<>();
    for (int i = 0; i < expressions.size(); i++) {
      String name = projection.items().get(i).name();
      items.put(name, builder.bindingFor(rewritten.get(i), after, name));
    }
    return items;
  }

  private Expression key(Expression expression) {
    int slot = builder.newSlot();
    keys.add(builder.compile(expression));
    keySlots.add(slot);
    if (!(expression instanceof Expression.Variable(String name))) {
      return result(expression, slot);
    }
    after.bind(
        name,
        builder.scope.get(name) instanceof Binding.Vertex vertex
            ? new Binding.Vertex(slot, vertex.label(), vertex.mayBeNull())
            : new Binding.Value(new Slot(slot)));
    return expression;
  }

  /** Replaces keys and aggregates by their results. */
  private Expression rewrite(Expression expression) {
    Expression known = results.get(expression);
    if (known != null) {
      return known;
    }
    if (!(expression instanceof Expression.Aggregate call)) {
      return Expressions.mapChildren(expression, this::rewrite);
    }
    int slot = builder.newSlot();
    aggregations.add(
        new Aggregation(
            call.function(), call.distinct(), arguments(call), slot, builder.mayRestart()));
    return result(call, slot);
  }

  private List<Evaluator> arguments(Expression.Aggregate call) {
    if (call.function() == AggregateFunction.COUNT
        && !call.arguments().isEmpty()
        && call.arguments().getFirst() instanceof Expression.Variable(String name)) {
      Binding counted = builder.scope.get(name);
      return call.distinct() || counted.mayBeNull() ? List.of(counted.identity()) : List.of();
    }
    return call.arguments().stream().map(builder::compile).toList();
  }

  private Expression result(Expression computed, int slot) {
    String name = builder.context.hiddenName();
    after.bind(name, new Binding.Value(new Slot(slot)));
    Expression variable = new Expression.Variable(name);
    if (!Mentions.of(computed).unrepeatable) {
      results.put(computed, variable);
    }
    return variable;
  }
}
