package keystone.cypher.function;

import java.time.temporal.Temporal;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.temporal.Components;
import keystone.model.value.ByteLists;
import keystone.model.value.CypherDuration;
import keystone.model.value.IndexedList;
import keystone.model.value.Point;
import keystone.model.value.ValueLimits;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/** Evaluates operators. Vertices and edges have no properties here: the executor reads those. */
public final class Operators {
  private Operators() {}

  public static @Nullable Object apply(UnaryOperator operator, @Nullable Object operand) {
    return switch (operator) {
      case IS_NULL -> operand == null;
      case IS_NOT_NULL -> operand != null;
      case NOT -> not(truth(operand));
      case ALL_DIFFERENT -> new HashSet<>(asList(operand)).size() == asList(operand).size();
      case NEGATE -> operand == null ? null : Arithmetic.negate(operand);
      case PLUS -> {
        if (operand != null && !(operand instanceof Number || operand instanceof CypherDuration)) {
          throw Errors.type("unary +", "a number", operand);
        }
        yield operand;
      }
    };
  }

  public static @Nullable Object apply(
      BinaryOperator operator,
      @Nullable Object left,
      @Nullable Object right,
      Environment environment) {
    return switch (operator) {
      case AND -> connect(truth(left), truth(right), false);
      case OR -> connect(truth(left), truth(right), true);
      case XOR -> not(Values.equal(truth(left), truth(right)));
      case EQUAL -> Values.equal(left, right);
      case NOT_EQUAL -> not(Values.equal(left, right));
      case LESS -> Values.less(left, right, environment.vertexOrder());
      case LESS_OR_EQUAL -> Values.lessOrEqual(left, right, environment.vertexOrder());
      case GREATER -> Values.less(/* left= */ right, /* right= */ left, environment.vertexOrder());
      case GREATER_OR_EQUAL ->
          Values.lessOrEqual(/* left= */ right, /* right= */ left, environment.vertexOrder());
      case STARTS_WITH, ENDS_WITH, CONTAINS, MATCHES ->
          left instanceof String text && right instanceof String part
              ? testText(operator, text, part, environment)
              : null;
      case IN -> right == null ? null : in(left, right);
      case SUBSCRIPT -> left == null || right == null ? null : subscript(left, right);
      case ADD, CONCATENATE ->
          left == null || right == null ? null : join(operator, left, right, environment);
      case SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER ->
          left == null || right == null ? null : Arithmetic.apply(operator, left, right);
    };
  }

  private static Object join(
      BinaryOperator operator, Object left, Object right, Environment environment) {
    long bytes =
        left instanceof List<?> || right instanceof List<?>
            ? Lists.copyBytes((long) asList(left).size() + asList(right).size())
            : Math.min(ValueLimits.STRING_CHARS, charsOf(left) + charsOf(right));
    if (bytes == 0) {
      return Arithmetic.apply(operator, left, right);
    }
    try (var _ = Growth.of(bytes, environment)) {
      return Arithmetic.apply(operator, left, right);
    }
  }

  private static long charsOf(Object value) {
    return value instanceof String text ? text.length() : 0;
  }

  /** A value used as a condition: true, false, null for unknown, or a type error. */
  public static @Nullable Boolean truth(@Nullable Object value) {
    if (value != null && !(value instanceof Boolean)) {
      throw Errors.type("a condition", "Boolean", value);
    }
    return (Boolean) value;
  }

  /** The rows of an UNWIND: none for null, and one for a value that is not a list. */
  public static List<?> asList(@Nullable Object value) {
    return ByteLists.listed(value) instanceof List<?> list
        ? list
        : value == null ? List.of() : List.of(value);
  }

  /** {@code list[from..to]}. A negative bound counts from the end. */
  public static @Nullable Object slice(
      @Nullable Object list, @Nullable Object from, @Nullable Object to, Environment environment) {
    if (list == null || from == null || to == null) {
      return null;
    }
    if (!(ByteLists.listed(list) instanceof List<?> elements)) {
      throw Errors.type("a slice", "List", list);
    }
    int start = Math.clamp(position(elements, truncated(from)), 0, elements.size());
    int end = Math.clamp(position(elements, truncated(to)), start, elements.size());
    return Lists.slice(elements, start, end, environment);
  }

  /** JavaScript sends floats, so where Neo4j takes one as a position it loses its fraction. */
  static Object truncated(Object value) {
    return value instanceof Double real ? (Object) real.longValue() : value;
  }

  /** {@code subject.key}, on anything but a vertex or an edge. */
  public static @Nullable Object property(@Nullable Object subject, String key) {
    return switch (subject) {
      case null -> null;
      case Map<?, ?> map -> map.get(key);
      case Point point -> Points.component(point, key);
      case Temporal instant -> Components.of(instant, key);
      case CypherDuration duration -> Components.of(duration, key);
      default -> throw Errors.type("the property access ." + key, "a map", subject);
    };
  }

  private static @Nullable Boolean not(@Nullable Boolean truth) {
    return truth == null ? null : (Boolean) !truth;
  }

  /** AND if false decides the result, OR if true does. */
  private static @Nullable Boolean connect(
      @Nullable Boolean left, @Nullable Boolean right, boolean deciding) {
    if ((left != null && left == deciding) || (right != null && right == deciding)) {
      return deciding;
    }
    return left == null ? null : right;
  }

  private static boolean testText(
      BinaryOperator operator, String text, String part, Environment environment) {
    return switch (operator) {
      case STARTS_WITH -> text.startsWith(part);
      case ENDS_WITH -> text.endsWith(part);
      case CONTAINS -> {
        try (Texts texts = new Texts(environment)) {
          yield texts.indexOf(text, part, 0) >= 0;
        }
      }
      default -> Regex.matches(text, part, environment);
    };
  }

  private static @Nullable Boolean in(@Nullable Object value, Object list) {
    if (!(ByteLists.listed(list) instanceof List<?> elements)) {
      throw Errors.type("IN", "List", list);
    }
    return IndexedList.isIn(value, elements);
  }

  private static @Nullable Object subscript(Object subject, Object index) {
    if (ByteLists.listed(subject) instanceof List<?> list) {
      long at = position(list, index);
      return at >= 0 && at < list.size() ? list.get((int) at) : null;
    }
    if (!(subject instanceof Map<?, ?> map)) {
      throw Errors.type("a subscript", "a list or a map", subject);
    }
    if (!(index instanceof String)) {
      throw Errors.type("a map's subscript", "String", index);
    }
    return map.get(index);
  }

  private static long position(List<?> list, Object index) {
    if (!(index instanceof Long at)) {
      throw Errors.type("a list's subscript", "Integer", index);
    }
    return at < 0 ? at + list.size() : at;
  }
}
