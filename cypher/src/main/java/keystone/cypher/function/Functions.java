package keystone.cypher.function;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.value.ByteLists;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import keystone.model.value.ValueType;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link ScalarFunction}. */
public final class Functions {
  private static final Set<ScalarFunction> TAKING_POSITIONS =
      EnumSet.of(
          ScalarFunction.RANGE,
          ScalarFunction.SUBSTRING,
          ScalarFunction.LEFT,
          ScalarFunction.RIGHT);

  private Functions() {}

  /**
   * Holds the arguments to the function's signature, and calls it. A null argument makes the result
   * null, except where Neo4j has another rule. The array is not kept.
   */
  public static @Nullable Object apply(
      ScalarFunction function, @Nullable Object[] arguments, Environment environment) {
    if (function == ScalarFunction.COALESCE) {
      for (Object argument : arguments) {
        if (argument != null) {
          return argument;
        }
      }
      return null;
    }
    if (function == ScalarFunction.NULL_IF) {
      return Boolean.TRUE.equals(Values.equal(arguments[0], arguments[1])) ? null : arguments[0];
    }
    if (function == ScalarFunction.VALUE_TYPE) {
      return ExactType.nameOf(arguments[0], environment);
    }
    if (function.apocFamily() != null) {
      return Apoc.apply(function, arguments, environment);
    }
    Signature signature = function.signature();
    Object[] present = new Object[arguments.length];
    for (int i = 0; i < arguments.length; i++) {
      Object argument = arguments[i];
      if (argument == null) {
        argument = insteadOfNull(function, i);
        if (argument == null) {
          return null;
        }
      }
      if (TAKING_POSITIONS.contains(function)) {
        argument =
            signature.parameter(i).includes(ValueType.INTEGER)
                ? Operators.truncated(argument)
                : argument;
      } else if (argument instanceof byte[] bytes
          && !signature.parameter(i).includes(ValueType.BYTES)
          && signature.parameter(i).includes(ValueType.LIST)) {
        argument = ByteLists.listOf(bytes);
      }
      if (!signature.parameter(i).includes(ValueType.of(argument))) {
        throw Errors.argumentType(signature.name() + "()", signature.parameter(i), argument);
      }
      present[i] = argument;
    }
    return call(function, present, environment);
  }

  /** What a function takes a null argument for: null if its result is then null. */
  private static @Nullable Object insteadOfNull(ScalarFunction function, int index) {
    return switch (function) {
      case RANGE -> throw Errors.argumentType("range()", "Integer", null);
      case FROM_EPOCH, FROM_EPOCH_MILLIS -> throw takesNoNull(function);
      case DATE_TRUNCATE,
          TIME_TRUNCATE,
          LOCAL_TIME_TRUNCATE,
          DATE_TIME_TRUNCATE,
          LOCAL_DATE_TIME_TRUNCATE -> {
        if (!function.signature().parameter(index).includes(ValueType.MAP)) {
          throw takesNoNull(function);
        }
        yield Map.of();
      }
      default -> null;
    };
  }

  private static KeystoneException takesNoNull(ScalarFunction function) {
    return new KeystoneException(
        ErrorCode.PROCEDURE_CALL_FAILED, function.signature().name() + "() cannot be given a null");
  }

  private static @Nullable Object call(
      ScalarFunction function, Object[] arguments, Environment environment) {
    return switch (function) {
      case ID, ELEMENT_ID, LABELS, TYPE, START_NODE, END_NODE, NODES, RELATIONSHIPS, LENGTH ->
          onGraphValue(function, arguments[0], environment);
      case KEYS, PROPERTIES, SIZE, CHAR_LENGTH, IS_EMPTY, HEAD, LAST, TAIL, REVERSE ->
          onCollection(function, arguments[0], environment);
      case AS_NODE ->
          arguments[0] instanceof VertexId vertex && !environment.succeedsProjected(vertex)
              ? vertex
              : null;
      case RANGE -> Lists.range(arguments);
      case TO_BOOLEAN, TO_BOOLEAN_OR_NULL -> Conversions.toBoolean(arguments[0]);
      case TO_INTEGER -> Conversions.toInteger(arguments[0], false);
      case TO_INTEGER_OR_NULL -> Conversions.toInteger(arguments[0], true);
      case TO_FLOAT, TO_FLOAT_OR_NULL -> Conversions.toFloat(arguments[0]);
      case TO_STRING, TO_STRING_OR_NULL -> Conversions.toText(arguments[0]);
      case TO_BOOLEAN_LIST ->
          Lists.map((List<?>) arguments[0], Conversions::toBoolean, environment);
      case TO_INTEGER_LIST ->
          Lists.map((List<?>) arguments[0], e -> Conversions.toInteger(e, true), environment);
      case TO_FLOAT_LIST -> Lists.map((List<?>) arguments[0], Conversions::toFloat, environment);
      case TO_STRING_LIST -> Lists.map((List<?>) arguments[0], Conversions::toText, environment);
      case NORMALIZE -> NormalForms.of((String) arguments[0], (String) arguments[1], environment);
      case COSINE_SIMILARITY, EUCLIDEAN_SIMILARITY ->
          Vectors.similarity(function, (List<?>) arguments[0], (List<?>) arguments[1]);
      case POINT -> Points.of((Map<?, ?>) arguments[0]);
      case POINT_DISTANCE -> Points.distance(arguments[0], arguments[1]);
      case POINT_WITHIN_BOX -> Points.isWithin(arguments[0], arguments[1], arguments[2]);
      case E -> Math.E;
      case PI -> Math.PI;
      case RAND -> environment.random().nextDouble();
      case RANDOM_UUID -> randomUuid(environment.random());
      case ABS, SIGN, CEIL, FLOOR, ROUND, IS_NAN, SQRT, EXP, LOG, LOG10 ->
          Maths.apply(function, arguments);
      case SIN, COS, TAN, COT, ASIN, ACOS, ATAN, ATAN2, HAVERSIN, DEGREES, RADIANS ->
          Maths.apply(function, arguments);
      case TO_LOWER, TO_UPPER, TRIM, LTRIM, RTRIM, LEFT, RIGHT, SUBSTRING, REPLACE, SPLIT -> {
        try (Texts texts = new Texts(environment)) {
          yield onText(function, (String) arguments[0], arguments, texts);
        }
      }
      default -> TemporalFunctions.apply(function, arguments, environment);
    };
  }

  private static Object onGraphValue(ScalarFunction function, Object value, Environment names) {
    return switch (value) {
      case VertexId vertex when function == ScalarFunction.LABELS -> names.labels(vertex);
      case VertexId vertex ->
          function == ScalarFunction.ID ? (Object) names.idOf(vertex) : names.elementIdOf(vertex);
      case EdgeValue edge ->
          switch (function) {
            case ID -> edge.id();
            case TYPE -> names.typeName(edge.type());
            case START_NODE -> edge.start();
            case END_NODE -> edge.end();
            default -> names.elementIdOf(edge);
          };
      case PathValue path when function == ScalarFunction.LENGTH -> (long) path.edges().size();
      case PathValue path -> function == ScalarFunction.NODES ? path.vertices() : path.edges();
      default -> throw new IllegalArgumentException("not part of a graph: " + value.getClass());
    };
  }

  private static @Nullable Object onCollection(
      ScalarFunction function, Object value, Environment environment) {
    return switch (value) {
      case String text ->
          switch (function) {
            case IS_EMPTY -> text.isEmpty();
            case REVERSE -> new StringBuilder(text).reverse().toString();
            default -> Texts.length(text);
          };
      case Map<?, ?> map ->
          switch (function) {
            case IS_EMPTY -> map.isEmpty();
            case KEYS -> List.copyOf(map.keySet());
            default -> map;
          };
      case List<?> list ->
          switch (function) {
            case IS_EMPTY -> list.isEmpty();
            case HEAD -> list.isEmpty() ? null : list.getFirst();
            case LAST -> list.isEmpty() ? null : list.getLast();
            case TAIL -> Lists.slice(list, Math.min(1, list.size()), list.size(), environment);
            case REVERSE -> Lists.reverse(list, environment);
            default -> (long) list.size();
          };
      default -> throw new IllegalArgumentException("the caller must read the properties first");
    };
  }

  private static @Nullable Object onText(
      ScalarFunction function, String text, Object[] arguments, Texts texts) {
    return switch (function) {
      case TO_LOWER -> texts.changeCase(text, part -> part.toLowerCase(Locale.ROOT));
      case TO_UPPER -> texts.changeCase(text, part -> part.toUpperCase(Locale.ROOT));
      case LEFT -> Texts.substring(text, 0, (Long) arguments[1]);
      case RIGHT -> Texts.right(text, (Long) arguments[1]);
      case SUBSTRING ->
          Texts.substring(
              text,
              (Long) arguments[1],
              arguments.length > 2 ? (Long) arguments[2] : Long.MAX_VALUE);
      case REPLACE -> texts.replace(text, (String) arguments[1], (String) arguments[2]);
      case SPLIT -> {
        List<?> delimiters = Operators.asList(arguments[1]);
        yield delimiters.stream().anyMatch(Objects::isNull) ? null : texts.split(text, delimiters);
      }
      default ->
          texts.trim(
              text,
              arguments.length > 1 ? (String) arguments[1] : null,
              function != ScalarFunction.RTRIM,
              function != ScalarFunction.LTRIM);
    };
  }

  /** A version 4 UUID: random but for the bits that tell its version and variant. */
  private static String randomUuid(RandomGenerator random) {
    long high = (random.nextLong() & ~0xF000L) | 0x4000L;
    long low = (random.nextLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(high, low).toString();
  }
}
