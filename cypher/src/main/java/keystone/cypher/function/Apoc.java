package keystone.cypher.function;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import keystone.cypher.type.StaticType;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.value.ValueType;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * One call of a function that has APOC's name and answers. Each has its own rule for null, and the
 * methods that return an argument refuse one.
 */
final class Apoc {
  /** The second part of a function's name. */
  enum Family {
    TEXT,
    UTIL,
    COLL,
    MAP,
    CONVERT,
    DATE,
    PATH;

    static @Nullable Family of(String name) {
      return name.startsWith("apoc.")
          ? valueOf(name.split("\\.", -1)[1].toUpperCase(Locale.ROOT))
          : null;
    }
  }

  final ScalarFunction function;
  final Environment environment;
  final Growth growth;
  private final @Nullable Object[] arguments;

  private Apoc(
      ScalarFunction function,
      @Nullable Object[] arguments,
      Environment environment,
      Growth growth) {
    this.function = function;
    this.arguments = arguments.clone();
    this.environment = environment;
    this.growth = growth;
    for (int i = 0; i < arguments.length; i++) {
      StaticType wanted = function.signature().parameter(i);
      Object given = arguments[i];
      if (given instanceof Double number && wanted.equals(StaticType.INTEGER)) {
        this.arguments[i] = number.longValue();
      } else if (given != null && !wanted.includes(ValueType.of(given))) {
        throw Errors.argumentType(function.signature().name() + "()", wanted, given);
      }
    }
  }

  static @Nullable Object apply(
      ScalarFunction function, @Nullable Object[] arguments, Environment environment) {
    try (Growth growth = new Growth(environment)) {
      Apoc call = new Apoc(function, arguments, environment, growth);
      return switch (requireNonNull(function.apocFamily())) {
        case TEXT -> ApocText.apply(call);
        case UTIL ->
            function == ScalarFunction.UTIL_VALIDATE_PREDICATE
                ? call.validate()
                : ApocText.digest(call);
        case COLL -> ApocLists.apply(call);
        case MAP -> ApocMaps.apply(call);
        case DATE -> ApocDates.convertFormat(call);
        case PATH -> ApocPaths.apply(call);
        case CONVERT -> ApocJson.apply(call);
      };
    }
  }

  private Object validate() {
    Guard.check(
        "function `apoc.util.validatePredicate`", value(0), value(1), value(2), environment);
    return true;
  }

  KeystoneException failure(@Nullable String why) {
    return new KeystoneException(
        ErrorCode.PROCEDURE_CALL_FAILED, function.signature().name() + "() failed: " + why);
  }

  boolean hasNull() {
    return Arrays.asList(arguments).contains(null);
  }

  /** Null also for an argument that is left out. */
  @Nullable Object value(int index) {
    return index < arguments.length ? arguments[index] : null;
  }

  <T> T optional(int index, Class<T> type, T otherwise) {
    return value(index) == null ? otherwise : as(type, value(index));
  }

  String text(int index) {
    return as(String.class, value(index));
  }

  /** Empty for null. A copy of it is counted, since most functions make one. */
  List<?> list(int index) {
    List<?> list = optional(index, List.class, List.of());
    growth.add(Lists.copyBytes(list.size()));
    return list;
  }

  /** A value's key in a table, whose entry is counted. */
  @Nullable Object keyOf(@Nullable Object value) {
    environment.checkpoint();
    growth.add(Growth.ENTRY_BYTES);
    return Values.groupingKey(value);
  }

  /** A map, or the properties of a vertex or an edge. */
  Map<?, ?> mapOf(@Nullable Object value) {
    return as(Map.class, environment.asMap(value));
  }

  <T> T as(Class<T> type, @Nullable Object value) {
    if (value == null || !type.isInstance(value)) {
      throw failure(
          "it expected a "
              + type.getSimpleName()
              + " but was given "
              + ValueType.of(value).displayName());
    }
    return type.cast(value);
  }
}
