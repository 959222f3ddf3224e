package keystone.query.plan;

import java.util.function.Predicate;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Traits;

/** Tells which expressions some rows may make fail, so that none is computed too early. */
final class Failures {
  private Failures() {}

  /** Whether it computes anything that can fail. */
  static boolean mayFail(Expression expression, Scope scope) {
    return Expressions.contains(expression, part -> !isTotal(part, scope));
  }

  /**
   * Whether it takes a property's value, which fails for what is deleted or has no properties.
   * Neo4j can test a deleted element for a null without that.
   */
  static boolean takesProperty(Expression expression) {
    return switch (expression) {
      case Expression.Property _ -> true;
      case Expression.Unary(var operator, Expression.Property _)
          when operator == UnaryOperator.IS_NULL || operator == UnaryOperator.IS_NOT_NULL ->
          false;
      default -> Expressions.children(expression).stream().anyMatch(Failures::takesProperty);
    };
  }

  /** Whether it computes something that can fail from a variable that passes the test. */
  static boolean mayFailOn(Expression expression, Scope scope, Predicate<String> variables) {
    return isTotal(expression, scope)
        ? Expressions.children(expression).stream()
            .anyMatch(part -> mayFailOn(part, scope, variables))
        : Mentions.of(expression).variables.stream().anyMatch(variables);
  }

  /**
   * Whether this node gives a value for all operands of the types that the checker allows. Reading
   * a vertex's properties, one or all, counts as that, though a deleted one's are refused.
   */
  private static boolean isTotal(Expression expression, Scope scope) {
    return switch (expression) {
      case Expression.Literal _,
          Expression.Parameter _,
          Expression.Variable _,
          Expression.Property(Expression.Variable _, _),
          Expression.ListLiteral _,
          Expression.MapLiteral _,
          Expression.HasLabel _,
          Expression.HasType _ ->
          true;
      case Expression.Unary(var operator, var operand) ->
          switch (operator) {
            case IS_NULL, IS_NOT_NULL -> true;
            case NOT -> isTest(operand);
            default -> false;
          };
      case Expression.Binary(var operator, var left, var right) ->
          switch (operator) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
            case STARTS_WITH, ENDS_WITH, CONTAINS -> true;
            case AND, OR, XOR -> isTest(left) && isTest(right);
            case IN ->
                right instanceof Expression.ListLiteral || right instanceof Expression.Parameter;
            default -> false;
          };
      case Expression.FunctionCall call when call.function() == ScalarFunction.PROPERTIES ->
          call.arguments().getFirst() instanceof Expression.Variable(String name)
              && scope.find(name) instanceof Binding.Vertex;
      case Expression.FunctionCall call -> !call.function().traits().has(Traits.MAY_FAIL);
      default -> false;
    };
  }

  /** A variable or a property may hold anything, but an operator fails by itself if it must. */
  private static boolean isTest(Expression operand) {
    return !(operand instanceof Expression.Variable || operand instanceof Expression.Property);
  }
}
