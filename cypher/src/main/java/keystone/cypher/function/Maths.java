package keystone.cypher.function;

import java.math.BigDecimal;
import java.math.RoundingMode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;

/** The functions on numbers. */
final class Maths {
  /** A float has no digit further than this from the point, on either side. */
  private static final int MAX_PLACES = 1_100;

  private Maths() {}

  static Object apply(ScalarFunction function, Object[] arguments) {
    double x = ((Number) arguments[0]).doubleValue();
    return switch (function) {
      case ABS -> arguments[0] instanceof Long whole ? abs(whole) : (Object) Math.abs(x);
      case SIGN -> (Object) (long) Math.signum(x);
      case IS_NAN -> Double.isNaN(x);
      case CEIL -> Math.ceil(x);
      case FLOOR -> Math.floor(x);
      case ROUND -> round(x, arguments);
      case SQRT -> Math.sqrt(x);
      case EXP -> Math.exp(x);
      case LOG -> Math.log(x);
      case LOG10 -> Math.log10(x);
      case SIN -> Math.sin(x);
      case COS -> Math.cos(x);
      case TAN -> Math.tan(x);
      case COT -> 1 / Math.tan(x);
      case ASIN -> Math.asin(x);
      case ACOS -> Math.acos(x);
      case ATAN -> Math.atan(x);
      case ATAN2 -> Math.atan2(x, ((Number) arguments[1]).doubleValue());
      case HAVERSIN -> (1 - Math.cos(x)) / 2;
      case DEGREES -> Math.toDegrees(x);
      case RADIANS -> Math.toRadians(x);
      default -> throw new IllegalArgumentException("not a function on numbers: " + function);
    };
  }

  private static Object abs(Long whole) {
    return whole < 0 ? Arithmetic.negate(whole) : whole;
  }

  /**
   * To a whole number, ties go up. To some places, they go away from zero unless told otherwise.
   */
  private static double round(double x, Object[] arguments) {
    long places = arguments.length > 1 ? ((Number) arguments[1]).longValue() : 0;
    if (places < 0) {
      throw Errors.argument("The precision of round() cannot be negative");
    }
    RoundingMode mode =
        arguments.length > 2
            ? mode((String) arguments[2])
            : places == 0 && x < 0 ? RoundingMode.HALF_DOWN : RoundingMode.HALF_UP;
    if (!Double.isFinite(x)) {
      return x;
    }
    return BigDecimal.valueOf(x).setScale((int) Math.min(places, MAX_PLACES), mode).doubleValue();
  }

  private static RoundingMode mode(String name) {
    if (name.equals(RoundingMode.UNNECESSARY.name())) {
      throw KeystoneException.unsupported("The rounding mode UNNECESSARY");
    }
    for (RoundingMode mode : RoundingMode.values()) {
      if (mode.name().equals(name)) {
        return mode;
      }
    }
    throw Errors.argument(
        GqlStatus.INVALID_DATA,
        "Unknown rounding mode: use UP, DOWN, CEILING, FLOOR, HALF_UP, HALF_DOWN or HALF_EVEN");
  }
}
