package keystone.query.plan;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.function.ScalarFunction;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Constant;
import keystone.query.relational.SliceStep;
import org.jspecify.annotations.Nullable;

/**
 * Plans {@code MATCH p = (a)-[*]-(b)} before {@code ORDER BY length(p) LIMIT n} with the selector
 * {@code SHORTEST n}. No other path between two ends can be among the first of all.
 */
final class ShortestFirstPlanner {
  private ShortestFirstPlanner() {}

  /** Plans the MATCH alone, if it and the clause after it have that form. */
  static boolean tryPlan(Builder builder, Clause.Match match, @Nullable Clause next) {
    Projection page =
        switch (next) {
          case Clause.With with -> with.projection();
          case Clause.Return last -> last.projection();
          case null, default -> null;
        };
    PathPattern pattern = match.patterns().getFirst();
    String path = pattern.variable();
    if (page == null
        || path == null
        || !builder.context.onlyReads
        || !builder.context.uses(Optimisation.MEETING_SEARCHES)
        || !takesShortest(page, path)
        || Mentions.of(new Clause.Return(page)).traits.mustRun()
        || !canBeSearched(builder, match, path)) {
      return false;
    }
    String count = builder.context.hiddenName();
    builder.scope.bind(count, new Binding.Value(rowsUpToEndOf(builder, page)));
    // Later keys choose among all the paths of a length.
    PathPattern.Selector selector =
        new PathPattern.Selector(
            PathPattern.Selector.Form.PREFIX,
            new Expression.Variable(count),
            page.orderBy().size() > 1,
            null);
    new MatchPlanner(
            builder,
            List.of(new PathPattern(path, selector, pattern.nodes(), pattern.links())),
            match.where(),
            RowOrder.of(match))
        .withReachedEnds()
        .plan();
    return true;
  }

  /** A last page that has only a SKIP must have the order of the others. */
  private static boolean takesShortest(Projection page, String path) {
    if (page.distinct()
        || page.aggregates()
        || page.orderBy().isEmpty()
        || page.orderBy().getFirst().descending()
        || (page.limit() == null && page.skip() == null)) {
      return false;
    }
    Mentions counts = new Mentions().add(page.skip()).add(page.limit());
    Expression key = page.orderBy().getFirst().expression();
    return !counts.unrepeatable
        && !counts.subquery
        && withoutAliases(key, page)
            .equals(
                new Expression.FunctionCall(
                    ScalarFunction.LENGTH, List.of(new Expression.Variable(path))));
  }

  private static Expression withoutAliases(Expression part, Projection page) {
    return part instanceof Expression.Variable(String name) && page.names().contains(name)
        ? page.items().get(page.names().indexOf(name)).expression()
        : Expressions.mapChildren(part, child -> withoutAliases(child, page));
  }

  /** Whether it is one long link, whose search would read no more than listing its paths. */
  private static boolean canBeSearched(Builder builder, Clause.Match match, String path) {
    PathPattern pattern = Patterns.named(match.patterns().getFirst(), builder.context);
    if (match.patterns().size() > 1
        || !pattern.selector().keepsAll()
        || pattern.links().size() != 1
        || !SearchedLinks.isLong(pattern.links().getFirst())
        || Mentions.of(new Query.Single(List.of(match))).unrepeatable) {
      return false;
    }
    PathPattern.Link link = pattern.links().getFirst();
    Set<String> own = new HashSet<>(MatchPattern.variablesOf(link));
    own.add(path);
    List<Expression> terms = Expressions.conjuncts(match.where());
    List<Expression> onPath =
        terms.stream()
            .filter(term -> !Collections.disjoint(own, Mentions.of(term).variables))
            .toList();
    // An end that is not given is sought by the edges' types alone.
    boolean hasOnlyTypes =
        link instanceof PathPattern.Relationship edge
            && edge.properties() == null
            && onPath.isEmpty();
    NamedNodes nodes = new NamedNodes(builder, pattern, terms);
    return own.stream().noneMatch(builder.scope::has)
        && (hasOnlyTypes
            || Stream.of(0, 1)
                .allMatch(end -> nodes.selectivity(end, false) == NamedNodes.Selectivity.ONE))
        && onPath.stream().noneMatch(term -> prunesOnlyListing(term, link, path));
  }

  private static boolean prunesOnlyListing(Expression term, PathPattern.Link link, String path) {
    return link instanceof PathPattern.Group
        || term instanceof Expression.AllReduce
        || term.equals(PathPattern.isAcyclic(path));
  }

  private static Constant rowsUpToEndOf(Builder builder, Projection page) {
    Evaluator skip = page.skip() == null ? new Constant.Fixed(0L) : builder.constant(page.skip());
    Evaluator limit =
        page.limit() == null ? new Constant.Fixed(Long.MAX_VALUE) : builder.constant(page.limit());
    return new Constant.Computed(
        builder.context.newConstant(),
        Call.pure(List.of(skip, limit), (v, _) -> Math.max(1, SliceStep.end(v[0], v[1]))),
        builder.pipeline.slotCount());
  }
}
