package keystone.query.plan;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.function.ScalarFunction;
import keystone.query.path.Conditions;

/** Plans the terms that a search tests on each whole path. */
final class PathConditions {
  private PathConditions() {}

  /**
   * Plans them.
   *
   * @param nested makes a pipeline in which the path's variables are bound
   * @param sought those variables
   */
  static Conditions plan(Supplier<Builder> nested, List<Expression> terms, Set<String> sought) {
    Builder onPath = nested.get();
    terms.forEach(onPath::filter);
    Builder onLength = nested.get();
    terms.stream()
        .filter(term -> needsOnlyLength(term, onLength.scope, sought))
        .forEach(onLength::filter);
    return new Conditions(onPath.pipeline, onLength.pipeline);
  }

  private static boolean needsOnlyLength(Expression part, Scope scope, Set<String> sought) {
    return switch (part) {
      case Expression.Variable(String name) -> !sought.contains(name);
      case Expression.Subquery _ -> false;
      case Expression.FunctionCall(var function, _) when function.traits().isUnrepeatable() ->
          false;
      case Expression.FunctionCall(var function, var arguments)
          when (function == ScalarFunction.SIZE || function == ScalarFunction.LENGTH)
              && arguments.getFirst() instanceof Expression.Variable(String name)
              && scope.find(name) instanceof Binding.Path ->
          true;
      default ->
          Expressions.children(part).stream()
              .allMatch(child -> needsOnlyLength(child, scope, sought));
    };
  }
}
