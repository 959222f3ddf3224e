package keystone.query.plan;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * A list of a link's vertices or edges, perhaps without its first or its last few, as in {@code
 * nodes(p)[1..-1]}.
 */
record PathPart(boolean ofVertices, int skipsFirst, int skipsLast) {
  /** Each one more makes a stride look one hop further round an element that fails its test. */
  private static final int MOST_SKIPPED = 3;

  /** Null if the list is anything else. */
  static @Nullable PathPart of(Expression list, Link link) {
    if (link.isItsEdges(list) || link.isOfItsPath(ScalarFunction.NODES, list)) {
      return new PathPart(!link.isItsEdges(list), 0, 0);
    }
    return switch (list) {
      case Expression.FunctionCall(var function, var arguments)
          when function == ScalarFunction.TAIL ->
          without(of(arguments.getFirst(), link), 1, 0);
      case Expression.Slice(var whole, var from, var to) ->
          without(
              of(whole, link),
              count(skipped -> is(from, skipped)),
              count(skipped -> endsBefore(whole, to, skipped, link)));
      default -> null;
    };
  }

  boolean isWhole() {
    return skipsFirst == 0 && skipsLast == 0;
  }

  /** How many it leaves out at the end from which a walk in this direction starts. */
  int skipsNear(boolean reversed) {
    return reversed ? skipsLast : skipsFirst;
  }

  int skipsFar(boolean reversed) {
    return skipsNear(!reversed);
  }

  /** The number that fits, or one that is too large. */
  private static int count(IntPredicate fits) {
    return IntStream.rangeClosed(0, MOST_SKIPPED).filter(fits).findFirst().orElse(MOST_SKIPPED + 1);
  }

  /** Whether a slice with this end leaves out so many last elements. */
  private static boolean endsBefore(Expression whole, Expression to, int skipped, Link link) {
    if (skipped == 0) {
      return is(to, Long.MAX_VALUE) || isSizeOf(whole, to);
    }
    return is(to, -skipped)
        || (to instanceof Expression.Binary(var operator, var left, var right)
            && operator == BinaryOperator.SUBTRACT
            && isSizeOf(whole, left)
            && is(right, skipped))
        || (skipped == 1
            && link.isOfItsPath(ScalarFunction.NODES, whole)
            && link.isOfItsPath(ScalarFunction.LENGTH, to));
  }

  private static @Nullable PathPart without(@Nullable PathPart part, int first, int last) {
    return part == null || Math.max(part.skipsFirst + first, part.skipsLast + last) > MOST_SKIPPED
        ? null
        : new PathPart(part.ofVertices, part.skipsFirst + first, part.skipsLast + last);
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
