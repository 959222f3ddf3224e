package keystone.query.plan;

import java.util.List;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * A list of a link's vertices or edges, perhaps without its first or its last, as in {@code
 * nodes(p)[1..-1]}.
 */
record PathPart(boolean ofVertices, boolean skipsFirst, boolean skipsLast) {
  /** Null if the list is anything else. */
  static @Nullable PathPart of(Expression list, Link link) {
    if (link.isItsEdges(list) || link.isOfItsPath(ScalarFunction.NODES, list)) {
      return new PathPart(!link.isItsEdges(list), false, false);
    }
    return switch (list) {
      case Expression.FunctionCall(var function, var arguments)
          when function == ScalarFunction.TAIL ->
          without(of(arguments.getFirst(), link), true, false);
      case Expression.Slice(var whole, var from, var to) when is(from, 0) || is(from, 1) -> {
        PathPart part = of(whole, link);
        boolean allButLast =
            is(to, -1)
                || (to instanceof Expression.Binary(var operator, var left, var right)
                    && operator == BinaryOperator.SUBTRACT
                    && isSizeOf(whole, left)
                    && is(right, 1))
                || (link.isOfItsPath(ScalarFunction.NODES, whole)
                    && link.isOfItsPath(ScalarFunction.LENGTH, to));
        yield allButLast || is(to, Long.MAX_VALUE) || isSizeOf(whole, to)
            ? without(part, is(from, 1), allButLast)
            : null;
      }
      default -> null;
    };
  }

  boolean isWhole() {
    return !skipsFirst && !skipsLast;
  }

  /** Whether it leaves out the end at which a walk in this direction starts. */
  boolean skipsNear(boolean reversed) {
    return reversed ? skipsLast : skipsFirst;
  }

  boolean skipsFar(boolean reversed) {
    return skipsNear(!reversed);
  }

  private static @Nullable PathPart without(@Nullable PathPart part, boolean first, boolean last) {
    return part == null || (first && part.skipsFirst) || (last && part.skipsLast)
        ? null
        : new PathPart(part.ofVertices, first || part.skipsFirst, last || part.skipsLast);
  }

  private static boolean isSizeOf(Expression list, Expression size) {
    return size.equals(new Expression.FunctionCall(ScalarFunction.SIZE, List.of(list)));
  }

  private static boolean is(Expression expression, long value) {
    return expression.equals(new Expression.Literal(value))
        || expression.equals(
            new Expression.Unary(UnaryOperator.NEGATE, new Expression.Literal(-value)));
  }
}
