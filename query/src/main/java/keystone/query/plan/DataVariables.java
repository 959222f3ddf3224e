package keystone.query.plan;

import java.util.HashMap;
import java.util.Map;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;

/**
 * Finds variables that hold only what came from parameters and literals. Those are never vertices
 * or edges, so their properties are not the graph's. Any other variable may be one.
 */
final class DataVariables {
  private final Map<String, Boolean> holdsData = new HashMap<>();

  DataVariables(ResolvedQuery resolved) {
    add(resolved.query());
  }

  boolean isData(Expression expression) {
    return !Expressions.contains(
        expression,
        part ->
            part instanceof Expression.Subquery
                || (part instanceof Expression.Variable(String name)
                    && !holdsData.getOrDefault(name, false)));
  }

  private void add(Query query) {
    switch (query) {
      case Query.Union union -> union.parts().forEach(this::add);
      case Query.Single single -> single.clauses().forEach(this::add);
    }
  }

  private void add(Clause clause) {
    switch (clause) {
      case Clause.Unwind(var list, String name) -> define(name, list);
      case Clause.With with -> add(with.projection());
      case Clause.Return last -> add(last.projection());
      case Clause.Foreach each -> {
        define(each.variable(), each.list());
        each.body().forEach(this::add);
      }
      case Clause.CallSubquery call -> add(call.query());
      default -> {}
    }
  }

  private void add(Projection projection) {
    projection.items().forEach(item -> define(item.name(), item.expression()));
  }

  /** A union's column is defined by each of its parts. */
  private void define(String name, Expression value) {
    holdsData.merge(name, isData(value), Boolean::logicalAnd);
  }
}
