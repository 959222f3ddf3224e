package keystone.cypher.function;

import java.time.DateTimeException;
import java.time.temporal.Temporal;
import java.util.List;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.temporal.Durations;
import keystone.model.GqlStatus;
import keystone.model.value.ByteLists;
import keystone.model.value.CypherDuration;
import keystone.model.value.ValueLimits;
import org.jspecify.annotations.Nullable;

/** Arithmetic on numbers and temporal values, and the joining of strings and lists. */
public final class Arithmetic {
  private Arithmetic() {}

  /** Integers stay exact or fail. Floats follow IEEE 754. */
  public static Object apply(BinaryOperator operator, Object left, Object right) {
    try {
      if (left instanceof Number a && right instanceof Number b) {
        return a instanceof Long && b instanceof Long && operator != BinaryOperator.POWER
            ? integers(operator, a.longValue(), b.longValue())
            : floats(operator, a.doubleValue(), b.doubleValue());
      }
      Object result =
          operator == BinaryOperator.ADD ? add(left, right) : other(operator, left, right);
      if (result == null) {
        throw Errors.operands(operator.name(), left, right);
      }
      return result;
    } catch (ArithmeticException | DateTimeException e) {
      throw Errors.arithmetic(statusOfFailure(operator, left, right), e);
    }
  }

  private static GqlStatus statusOfFailure(BinaryOperator operator, Object left, Object right) {
    if (operator == BinaryOperator.DIVIDE && right instanceof Number n && n.doubleValue() == 0) {
      return GqlStatus.DIVISION_BY_ZERO;
    }
    return left instanceof Number && right instanceof Number
        ? GqlStatus.OUT_OF_RANGE
        : GqlStatus.DURATION_OVERFLOW;
  }

  static Object negate(Object value) {
    return switch (value) {
      case Double real -> -real;
      case Long _ -> apply(BinaryOperator.SUBTRACT, 0L, value);
      case CypherDuration _ -> apply(BinaryOperator.SUBTRACT, CypherDuration.ZERO, value);
      default -> throw Errors.type("unary -", "a number", value);
    };
  }

  private static Object integers(BinaryOperator operator, long a, long b) {
    if (b == 0 && (operator == BinaryOperator.DIVIDE || operator == BinaryOperator.MODULO)) {
      throw new ArithmeticException("/ by zero");
    }
    return switch (operator) {
      case ADD -> Math.addExact(a, b);
      case SUBTRACT -> Math.subtractExact(a, b);
      case MULTIPLY -> Math.multiplyExact(a, b);
      case DIVIDE -> Math.divideExact(a, b);
      case MODULO -> a % b;
      default -> throw Errors.operands(operator.name(), a, b);
    };
  }

  private static Object floats(BinaryOperator operator, double a, double b) {
    return switch (operator) {
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> a / b;
      case MODULO -> a % b;
      case POWER -> Math.pow(a, b);
      default -> throw Errors.operands(operator.name(), a, b);
    };
  }

  private static @Nullable Object add(Object left, Object right) {
    if (isList(left) || isList(right)) {
      return Lists.concatenate(Operators.asList(left), Operators.asList(right));
    }
    if (left instanceof String || right instanceof String) {
      return join(Conversions.toText(left), Conversions.toText(right));
    }
    if (right instanceof CypherDuration duration) {
      return shift(left, duration);
    }
    return left instanceof CypherDuration duration ? shift(right, duration) : null;
  }

  private static boolean isList(Object value) {
    return ByteLists.listed(value) instanceof List<?>;
  }

  private static @Nullable Object other(BinaryOperator operator, Object left, Object right) {
    return switch (operator) {
      case CONCATENATE ->
          (isList(left) && isList(right)) || (left instanceof String && right instanceof String)
              ? add(left, right)
              : null;
      case SUBTRACT ->
          right instanceof CypherDuration duration ? shift(left, duration.negated()) : null;
      case MULTIPLY -> left instanceof Number ? scale(right, left) : scale(left, right);
      case DIVIDE ->
          left instanceof CypherDuration duration && right instanceof Number divisor
              ? Durations.divide(duration, divisor)
              : null;
      default -> null;
    };
  }

  private static @Nullable Object shift(Object value, CypherDuration by) {
    return switch (value) {
      case CypherDuration duration -> duration.plus(by);
      case Temporal instant -> Durations.addTo(instant, by);
      default -> null;
    };
  }

  private static @Nullable Object scale(Object value, Object by) {
    return value instanceof CypherDuration duration && by instanceof Number factor
        ? Durations.multiply(duration, factor)
        : null;
  }

  private static @Nullable String join(@Nullable String first, @Nullable String second) {
    if (first == null || second == null) {
      return null;
    }
    ValueLimits.checkString((long) first.length() + second.length());
    return first + second;
  }
}
