package keystone.query.plan;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.function.ScalarFunction;
import keystone.query.execution.Demand;
import keystone.query.expression.Constant;
import keystone.query.expression.PageBounds;

/**
 * Plans {@code MATCH ... RETURN ... ORDER BY id(x) SKIP s LIMIT n}, by which Spark reads each of
 * its partitions. It matches twice: first only the ids, for their {@link PageBounds}, and then the
 * rows within those. So only the page is held and sorted. See journal/connectors.md.
 */
final class PageByIdPlanner {
  private PageByIdPlanner() {}

  /** Plans a whole statement's clauses, or returns false if they have another form. */
  static boolean tryPlan(Builder builder, List<Clause> clauses) {
    if (builder.isNested()
        || !builder.context.onlyReads
        || !builder.context.uses(Optimisation.PUSHED_LIMITS)
        || clauses.size() < 2
        || !(clauses.getLast() instanceof Clause.Return(Projection page))
        || !isPageById(page)) {
      return false;
    }
    List<Clause> matches = clauses.subList(0, clauses.size() - 1);
    if (!matches.stream()
            .allMatch(clause -> clause instanceof Clause.Match match && !match.optional())
        || Mentions.of(clauses.getLast()).traits.mustRun()
        || Mentions.of(new Query.Single(matches)).unrepeatable) {
      return false;
    }
    Projection.SortKey key = page.orderBy().getFirst();
    List<Expression> bounds = bounds(builder, matches, page);
    new QueryPlanner(builder).plan(matches);
    String id = builder.context.hiddenName();
    builder.scope.bind(
        id, builder.bindingFor(key.expression(), builder.scope, Text.of(key.expression())));
    builder.filter(
        new Expression.Binary(
            BinaryOperator.GREATER_OR_EQUAL, new Expression.Variable(id), bounds.get(0)));
    builder.filter(
        new Expression.Binary(
            BinaryOperator.LESS_OR_EQUAL, new Expression.Variable(id), bounds.get(1)));
    new ProjectionPlanner(
            builder,
            new Projection(false, false, page.items(), page.orderBy(), bounds.get(2), page.limit()))
        .plan(null);
    return true;
  }

  private static boolean isPageById(Projection page) {
    Mentions counts = new Mentions().add(page.skip()).add(page.limit());
    return page.limit() != null
        && !(page.distinct() || page.aggregates() || counts.subquery || counts.unrepeatable)
        && !page.orderBy().isEmpty()
        && page.orderBy().getFirst().expression()
            instanceof Expression.FunctionCall(var function, var arguments)
        && function == ScalarFunction.ID
        && arguments.getFirst() instanceof Expression.Variable element
        && page.items().stream()
            .allMatch(
                item -> !item.name().equals(element.name()) || item.expression().equals(element));
  }

  /** Returns a variable for each part of the value of {@link PageBounds}. */
  private static List<Expression> bounds(Builder builder, List<Clause> matches, Projection page) {
    Projection.SortKey key = page.orderBy().getFirst();
    Builder ids = builder.nested(builder.scope.copy());
    // Copies, since the order of pages is kept for a clause by its identity, and these need none.
    new QueryPlanner(ids)
        .plan(
            matches.stream()
                .map(Clause.Match.class::cast)
                .<Clause>map(match -> new Clause.Match(false, match.patterns(), match.where()))
                .toList());
    PageBounds formula =
        new PageBounds(
            ids.pipeline,
            ids.compile(key.expression()),
            key.descending(),
            builder.constant(Objects.requireNonNullElse(page.skip(), new Expression.Literal(0L))),
            builder.constant(Objects.requireNonNull(page.limit())));
    formula.require(new Demand(Demand.Duplicates.KEPT));
    String name = builder.context.hiddenName();
    builder.scope.bind(
        name,
        new Binding.Value(
            new Constant.Computed(
                builder.context.newConstant(), formula, builder.pipeline.slotCount())));
    return LongStream.range(0, 3)
        .<Expression>mapToObj(part ->
            new Expression.Binary(
                BinaryOperator.SUBSCRIPT,
                new Expression.Variable(name),
                new Expression.Literal(part)))
        .toList();
  }
}
