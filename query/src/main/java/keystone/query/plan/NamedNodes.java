package keystone.query.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.model.catalog.Unique;

/** By what a pattern, all of whose parts have names, and its terms single out its nodes. */
record NamedNodes(Builder builder, PathPattern pattern, List<Expression> terms) {
  /** How many vertices a node's values leave. */
  enum Selectivity {
    NONE,
    SOME,
    ONE
  }

  /** The values that properties of the node at a position must have, as far as they are known. */
  Map<String, Expression> equated(int position) {
    String name = Patterns.nodeName(pattern, position);
    Map<String, Expression> equated =
        new LinkedHashMap<>(Patterns.entries(pattern.nodes().get(position).properties()));
    for (Expression term : terms) {
      if (term
              instanceof
              Expression.Binary(var operator, Expression.Property(var subject, var key), var value)
          && operator == BinaryOperator.EQUAL
          && subject.equals(new Expression.Variable(name))
          && Mentions.of(value).variables.stream().allMatch(builder.scope::has)) {
        equated.putIfAbsent(key, value);
      }
    }
    return equated;
  }

  /** How well the node at a position is named. Without constraints, former keys count. */
  Selectivity selectivity(int position, boolean byConstraints) {
    PathPattern.Node node = pattern.nodes().get(position);
    String name = Patterns.nodeName(pattern, position);
    Set<String> equated = equated(position).keySet();
    List<LabelExpression> labels = node.labels() == null ? List.of() : List.of(node.labels());
    int label = builder.context.labels.namedSoleLabel(labels);
    if (builder.scope.has(name)
        || equated.stream().anyMatch(key -> builder.context.isKey(label, key))
        || (!byConstraints && equated.stream().anyMatch(key -> builder.context.wasKey(labels, key)))
        || (byConstraints
            && builder.context.catalog.uniques().stream()
                .anyMatch(unique ->
                    unique.findsVertices()
                        && unique.label() == label
                        && isNamedBy(unique, equated)))) {
      return Selectivity.ONE;
    }
    return equated.isEmpty() ? Selectivity.NONE : Selectivity.SOME;
  }

  private boolean isNamedBy(Unique unique, Set<String> equated) {
    return unique.properties().stream()
        .map(builder.context.catalog.properties()::name)
        .allMatch(equated::contains);
  }
}
