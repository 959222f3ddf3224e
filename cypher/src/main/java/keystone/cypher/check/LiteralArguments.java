package keystone.cypher.check;

import java.util.List;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Positions;
import keystone.cypher.function.ScalarFunction;
import keystone.model.Strings;

/** Refuses literal arguments that no row could make valid, whether or not a row comes. */
final class LiteralArguments {
  private LiteralArguments() {}

  static void check(Expression.Aggregate call, Positions positions) {
    if ((call.function() == AggregateFunction.PERCENTILE_CONT
            || call.function() == AggregateFunction.PERCENTILE_DISC)
        && call.arguments().getLast() instanceof Expression.Literal(var value)
        && !(value instanceof Number n && n.doubleValue() >= 0 && n.doubleValue() <= 1)) {
      throw positions.invalid(
          call.arguments().getLast(), "A percentile must be between 0.0 and 1.0, but was " + value);
    }
  }

  static void check(ScalarFunction function, List<Expression> arguments, Positions positions) {
    if (function == ScalarFunction.POINT
        && arguments.getFirst() instanceof Expression.MapLiteral(var entries)) {
      List<String> keys = entries.keySet().stream().map(Strings::lowerAscii).toList();
      if (!keys.containsAll(List.of("x", "y"))
          && !keys.containsAll(List.of("latitude", "longitude"))) {
        throw positions.invalid(
            arguments.getFirst(),
            "A point must contain either 'x' and 'y' or 'latitude' and 'longitude'");
      }
    }
  }
}
