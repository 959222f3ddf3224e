package keystone.query.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.Projection;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Constant;
import keystone.query.relational.DistinctStep;
import keystone.query.relational.SliceStep;
import keystone.query.relational.SortStep;
import org.jspecify.annotations.Nullable;

/** Plans a WITH or a RETURN. */
final class ProjectionPlanner {
  private final Builder builder;
  private final Projection projection;
  private final Scope before;
  private final Map<String, Binding> items = new HashMap<>();

  ProjectionPlanner(Builder builder, Projection projection) {
    this.builder = builder;
    this.projection = projection;
    this.before = builder.scope;
  }

  /** Plans both clauses. Takes the WHERE of the second. */
  static void plan(Builder builder, EarlySort clauses, @Nullable Expression where) {
    ProjectionPlanner first = new ProjectionPlanner(builder, clauses.first());
    Set<String> needed = clauses.namesInOrder();
    first.bindItems(item -> needed.contains(item.name()));
    builder.scope = first.withItems(first.before.onlyImports());
    first.sort(clauses.keys());
    builder.add(
        SliceStep.withSkipped(
            first.count(clauses.next().skip(), 0), first.count(clauses.next().limit(), 0)));
    first.plan(null);
    new ProjectionPlanner(builder, clauses.unsorted()).plan(where);
  }

  void plan(@Nullable Expression where) {
    if (projection.aggregates()) {
      items.putAll(new AggregationPlanner(builder, projection).plan());
    } else {
      // What the order does not need waits until SKIP and LIMIT have dropped their rows.
      Mentions ordering = new Mentions();
      projection.orderBy().forEach(key -> ordering.add(key.expression()));
      bindItems(item ->
          projection.distinct() || ordering.variables.contains(item.name()) || guardsWrite(item));
    }
    if (projection.distinct() && !projection.aggregates()) {
      distinct();
    }
    boolean grouped = projection.aggregates() || projection.distinct();
    builder.scope = withItems(grouped ? before.onlyImports() : before.copy());
    sort(projection.orderBy());
    if (projection.skip() != null || projection.limit() != null) {
      builder.context.hasSlice = true;
      if (projection.limit() != null) {
        builder.pipeline.duties().endRowsOfWrite();
      }
      Evaluator skip = count(projection.skip(), 0);
      Evaluator limit = count(projection.limit(), Long.MAX_VALUE);
      builder.add(new SliceStep(skip, limit));
      // In a subquery the limit holds for each outer row, so it may drop next to nothing.
      if (projection.limit() != null
          && !projection.orderBy().isEmpty()
          && !builder.isNested()
          && limit instanceof Constant rows
          && builder.context.uses(Optimisation.LATE_PROPERTIES)) {
        builder.postponeReads(rows);
      }
    }
    bindItems(item -> !items.containsKey(item.name()));
    builder.scope = withItems(builder.scope);
    builder.filter(where);
    if (!projection.star()) {
      builder.scope = withItems(before.onlyImports());
    }
  }

  /** The same projection, after which all that its WHERE could see stays in scope. */
  static Projection keepingScope(Projection of) {
    return new Projection(of.distinct(), true, of.items(), of.orderBy(), of.skip(), of.limit());
  }

  private boolean guardsWrite(Projection.Item item) {
    return builder.pipeline.duties().hasWritten()
        && Mentions.of(item.expression()).traits.mustRun();
  }

  private void bindItems(Predicate<Projection.Item> chosen) {
    List<Projection.Item> now = projection.items().stream().filter(chosen).toList();
    builder.prefetch(now.stream().map(Projection.Item::expression).toList(), before);
    for (Projection.Item item : now) {
      items.put(item.name(), builder.bindingFor(item.expression(), before, item.name()));
    }
  }

  private Scope withItems(Scope scope) {
    for (String name : projection.names()) {
      Binding binding = items.get(name);
      if (binding != null) {
        scope.bind(name, binding);
      }
    }
    return scope;
  }

  private void distinct() {
    List<Evaluator> keys = new ArrayList<>();
    for (String name : projection.names()) {
      keys.add(Objects.requireNonNull(items.get(name)).identity());
    }
    builder.add(new DistinctStep(keys, Text.name(String.join(", ", projection.names()))));
  }

  private void sort(List<Projection.SortKey> order) {
    if (order.isEmpty()) {
      return;
    }
    List<Expression> expressions = order.stream().map(Projection.SortKey::expression).toList();
    List<Evaluator> values = expressions.stream().map(builder::compile).toList();
    List<SortStep.Key> keys = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      int slot = builder.slotOf(values.get(i), Text.of(expressions.get(i)));
      keys.add(new SortStep.Key(slot, order.get(i).descending()));
    }
    keys.addAll(builder.takePageKeys());
    builder.pipeline.duties().endRowsOfWrite();
    builder.add(new SortStep(keys, mayTie(expressions), Text.of(expressions)));
    builder.markOrdered();
  }

  /** Groups cannot tie if they are sorted by all that they were grouped by. */
  private boolean mayTie(List<Expression> keys) {
    return !(projection.aggregates() || projection.distinct())
        || projection.items().stream()
            .anyMatch(item ->
                !Expressions.hasAggregate(item.expression())
                    && !keys.contains(new Expression.Variable(item.name())));
  }

  /** A SKIP or a LIMIT. It is worked out once, unless each run of a subquery may give another. */
  private Evaluator count(@Nullable Expression expression, long otherwise) {
    if (expression == null) {
      return new Constant.Fixed(otherwise);
    }
    if (Mentions.of(expression).subquery) {
      throw builder.context.positions.unsupported(expression, "A subquery in SKIP or LIMIT");
    }
    return builder.isNested() && Mentions.of(expression).unrepeatable
        ? builder.compile(expression)
        : builder.constant(expression);
  }
}
