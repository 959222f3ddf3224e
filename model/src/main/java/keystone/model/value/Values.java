package keystone.model.value;

import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * Cypher's four ways to compare. Equality and comparison serve predicates, and answer null for
 * "unknown". Order and equivalence serve ORDER BY and grouping, and always have an answer.
 */
public final class Values {
  private static final int SHORT_TEXT_CHARS = 1024;

  private Values() {}

  /** {@code left = right}. */
  public static @Nullable Boolean equal(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return null;
    }
    return switch (left) {
      case Number a when right instanceof Number b -> !isNaN(a) && Ordering.numbers(a, b) == 0;
      case String a -> a.equals(right);
      case List<?> a when right instanceof List<?> b -> equalLists(a, b);
      case Map<?, ?> a when right instanceof Map<?, ?> b -> equalMaps(a, b);
      case byte[] a when right instanceof byte[] b -> Arrays.equals(a, b);
      case byte[] a when right instanceof List<?> b -> equalLists(ByteLists.listOf(a), b);
      case List<?> a when right instanceof byte[] b -> equalLists(a, ByteLists.listOf(b));
      default -> left.equals(right);
    };
  }

  /** {@code left < right}. */
  public static @Nullable Boolean less(@Nullable Object left, @Nullable Object right) {
    return less(left, right, Comparator.naturalOrder());
  }

  public static @Nullable Boolean less(
      @Nullable Object left, @Nullable Object right, Comparator<VertexId> vertices) {
    if (left instanceof Number a && right instanceof Number b) {
      return !isNaN(b) && Ordering.numbers(a, b) < 0;
    }
    Integer sign =
        left instanceof CypherDuration || left instanceof Point
            ? null
            : compare(left, right, vertices);
    return sign == null ? null : (Boolean) (sign < 0);
  }

  /** {@code left <= right}. */
  public static @Nullable Boolean lessOrEqual(@Nullable Object left, @Nullable Object right) {
    return lessOrEqual(left, right, Comparator.naturalOrder());
  }

  public static @Nullable Boolean lessOrEqual(
      @Nullable Object left, @Nullable Object right, Comparator<VertexId> vertices) {
    if (left instanceof Number a && right instanceof Number b) {
      return !isNaN(b) && Ordering.numbers(a, b) <= 0;
    }
    Integer sign = compare(left, right, vertices);
    return sign == null ? null : (Boolean) (sign <= 0);
  }

  /** ORDER BY's total order: by {@link ValueType}, then by value, with NaN and then null last. */
  public static int order(@Nullable Object left, @Nullable Object right) {
    return Ordering.compare(left, right);
  }

  /** The same, with another order of vertices. */
  public static int order(
      @Nullable Object left, @Nullable Object right, Comparator<VertexId> vertices) {
    return Ordering.compare(left, right, vertices);
  }

  /**
   * Whether the order of two values may come down to the names of time zones. Release 0.1.0 sorted
   * those differently, so a search of a stored index must treat such values as level.
   */
  public static boolean mayDifferOnlyInZone(@Nullable Object left, @Nullable Object right) {
    if (left instanceof List<?> a && right instanceof List<?> b) {
      return !a.isEmpty() && !b.isEmpty() && mayDifferOnlyInZone(a.getFirst(), b.getFirst());
    }
    return left instanceof ZonedDateTime a && right instanceof ZonedDateTime b && a.isEqual(b);
  }

  /** Whether comparing or hashing a value may take long enough to be worth a checkpoint. */
  public static boolean isLarge(@Nullable Object value) {
    return value instanceof List<?>
        || value instanceof Map<?, ?>
        || value instanceof PathValue
        || value instanceof byte[]
        || (value instanceof String text && text.length() > SHORT_TEXT_CHARS);
  }

  /**
   * An object whose {@code equals} and {@code hashCode} are the equivalence of DISTINCT and
   * grouping: equality, except that null is null and NaN is NaN. Most values are their own key.
   */
  public static @Nullable Object groupingKey(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Long _, String _, VertexId _ -> value;
      case Double number when Ordering.numbers(number, number.longValue()) == 0 ->
          number.longValue();
      case List<?> _, Map<?, ?> _, byte[] _ -> Equivalence.of(value);
      default -> value;
    };
  }

  /** The sign of {@code left - right}, or null if neither is known to be less, or both equal. */
  private static @Nullable Integer compare(
      @Nullable Object left, @Nullable Object right, Comparator<VertexId> vertices) {
    if (left == null || right == null) {
      return null;
    }
    return switch (left) {
      case Number a when right instanceof Number b ->
          isNaN(a) || isNaN(b) ? null : (Integer) Ordering.numbers(a, b);
      case List<?> a when right instanceof List<?> b -> compareLists(a, b, vertices);
      case byte[] a when right instanceof List<?> b ->
          compareLists(ByteLists.listOf(a), b, vertices);
      case List<?> a when right instanceof byte[] b ->
          compareLists(a, ByteLists.listOf(b), vertices);
      case Map<?, ?> a when right instanceof Map<?, ?> b ->
          a.keySet().equals(b.keySet())
              ? compareLists(Ordering.valuesByKey(a), Ordering.valuesByKey(b), vertices)
              : (Integer) order(a, b, vertices);
      case CypherDuration _, Point _ -> left.equals(right) ? 0 : null;
      default -> ValueType.of(left) == ValueType.of(right) ? order(left, right, vertices) : null;
    };
  }

  private static @Nullable Integer compareLists(
      List<?> left, List<?> right, Comparator<VertexId> vertices) {
    for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
      Integer sign = compare(left.get(i), right.get(i), vertices);
      if (sign == null || sign != 0) {
        return sign;
      }
    }
    return Integer.compare(left.size(), right.size());
  }

  private static @Nullable Boolean equalMaps(Map<?, ?> left, Map<?, ?> right) {
    if (!left.keySet().equals(right.keySet())) {
      return false;
    }
    return equalLists(Ordering.valuesByKey(left), Ordering.valuesByKey(right));
  }

  private static @Nullable Boolean equalLists(List<?> left, List<?> right) {
    if (left.size() != right.size()) {
      return false;
    }
    Boolean result = true;
    for (int i = 0; i < left.size(); i++) {
      Boolean same = equal(left.get(i), right.get(i));
      if (same == null) {
        result = null;
      } else if (!same) {
        return false;
      }
    }
    return result;
  }

  private static boolean isNaN(Number number) {
    return number instanceof Double real && real.isNaN();
  }
}
