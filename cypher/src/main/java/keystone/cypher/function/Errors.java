package keystone.cypher.function;

import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** The errors that evaluating a value can end in. */
public final class Errors {
  private Errors() {}

  /** A value is not of a type that an operator takes. */
  public static KeystoneException type(String operator, Object wanted, @Nullable Object found) {
    return mismatch(GqlStatus.INVALID_TYPE, operator, wanted, found);
  }

  /** A value is not of a type that a function takes. */
  public static KeystoneException argumentType(
      String function, Object wanted, @Nullable Object found) {
    return mismatch(GqlStatus.INVALID_ARGUMENT, function, wanted, found);
  }

  private static KeystoneException mismatch(
      GqlStatus status, String user, Object wanted, @Nullable Object found) {
    return new KeystoneException(
        ErrorCode.TYPE,
        status,
        "Type mismatch: %s expected %s but was %s".formatted(user, wanted, typeName(found)));
  }

  /** An operator is not defined for this pair of types. */
  static KeystoneException operands(String symbol, Object left, Object right) {
    return new KeystoneException(
        ErrorCode.TYPE,
        "Cannot apply %s to %s and %s".formatted(symbol, typeName(left), typeName(right)));
  }

  /** A function's argument has the right type, but is out of range or malformed. */
  public static KeystoneException argument(String message) {
    return argument(GqlStatus.INVALID_ARGUMENT, message);
  }

  /** The same, where GQL has a more exact status. */
  public static KeystoneException argument(GqlStatus status, String message) {
    return new KeystoneException(ErrorCode.ARGUMENT, status, message);
  }

  /** An overflow, or a division by zero. */
  public static KeystoneException arithmetic(GqlStatus status, RuntimeException cause) {
    return new KeystoneException(ErrorCode.ARITHMETIC, status, String.valueOf(cause.getMessage()));
  }

  private static String typeName(@Nullable Object value) {
    return ValueType.of(value).displayName();
  }
}
