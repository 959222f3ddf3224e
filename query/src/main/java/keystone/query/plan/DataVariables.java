package keystone.query.plan;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;

/**
 * Finds the names that, wherever a statement declares them, hold only what came from parameters and
 * literals. Those are never vertices or edges, so their properties are not the graph's.
 */
final class DataVariables {
  private final Set<String> data = new HashSet<>();
  private final Set<String> others = new HashSet<>();

  DataVariables(Query query) {
    // A name that turns out to have another use may already have vouched for others.
    for (int known = -1; known < others.size(); ) {
      known = others.size();
      add(query);
    }
  }

  boolean isData(Expression expression) {
    return !Expressions.contains(
        expression,
        part ->
            part instanceof Expression.Subquery
                || (part instanceof Expression.Variable(String name)
                    && (!data.contains(name) || others.contains(name))));
  }

  private void add(Query query) {
    switch (query) {
      case Query.Union union -> union.parts().forEach(this::add);
      case Query.Single single -> single.clauses().forEach(this::add);
    }
  }

  private void add(Clause clause) {
    switch (clause) {
      case Clause.Unwind(var list, String name) -> declare(name, list);
      case Clause.With with -> add(with.projection());
      case Clause.Return last -> add(last.projection());
      case Clause.Foreach each -> {
        declare(each.variable(), each.list());
        each.body().forEach(this::add);
      }
      case Clause.CallSubquery call -> add(call.query());
      case Clause.Match match -> match.patterns().forEach(this::add);
      case Clause.Create create -> create.patterns().forEach(this::add);
      case Clause.Merge merge -> add(merge.pattern());
      case Clause.Update _, Clause.Delete _, Clause.CallProcedure _ -> {}
    }
  }

  private void add(Projection projection) {
    projection.items().forEach(item -> declare(item.name(), item.expression()));
  }

  private void add(PathPattern pattern) {
    if (pattern.variable() != null) {
      others.add(pattern.variable());
    }
    pattern.nodes().stream()
        .map(PathPattern.Node::variable)
        .filter(Objects::nonNull)
        .forEach(others::add);
    for (PathPattern.Link link : pattern.links()) {
      switch (link) {
        case PathPattern.Group group -> add(group.body());
        case PathPattern.Relationship edge ->
            Stream.ofNullable(edge.variable()).forEach(others::add);
      }
    }
  }

  private void declare(String name, Expression value) {
    (isData(value) ? data : others).add(name);
  }
}
