package keystone.model.value;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/** The total order of all values. It puts two values level exactly when they are equivalent. */
final class Ordering {
  private Ordering() {}

  static int compare(@Nullable Object left, @Nullable Object right) {
    return compare(left, right, Comparator.naturalOrder());
  }

  static int compare(@Nullable Object left, @Nullable Object right, Comparator<VertexId> vertices) {
    if (left instanceof Number a && right instanceof Number b) {
      return numbers(a, b);
    }
    if (left instanceof byte[] a && right instanceof List<?> b) {
      return lists(ByteLists.listOf(a), b, vertices);
    }
    if (left instanceof List<?> a && right instanceof byte[] b) {
      return lists(a, ByteLists.listOf(b), vertices);
    }
    int byType = ValueType.of(left).compareTo(ValueType.of(right));
    if (byType != 0 || left == null || right == null) {
      return byType;
    }
    return switch (left) {
      case String a -> strings(a, (String) right);
      case Boolean a -> a.compareTo((Boolean) right);
      case VertexId a -> vertices.compare(a, (VertexId) right);
      case EdgeValue a -> Long.compare(a.id(), ((EdgeValue) right).id());
      case List<?> a -> lists(a, (List<?>) right, vertices);
      case Map<?, ?> a -> maps(a, (Map<?, ?>) right, vertices);
      case PathValue a -> lists(a.elements(), ((PathValue) right).elements(), vertices);
      case ZonedDateTime a -> zoned(a, (ZonedDateTime) right);
      case LocalDateTime a -> a.compareTo((LocalDateTime) right);
      case LocalDate a -> a.compareTo((LocalDate) right);
      case OffsetTime a -> a.compareTo((OffsetTime) right);
      case LocalTime a -> a.compareTo((LocalTime) right);
      case Point a -> a.compareTo((Point) right);
      case CypherDuration a -> a.compareTo((CypherDuration) right);
      default -> Arrays.compare((byte[]) left, (byte[]) right);
    };
  }

  /** Exact, even where an integer has no float of its own. NaN is last, and -0.0 is 0.0. */
  static int numbers(Number left, Number right) {
    if (left instanceof Long a) {
      return right instanceof Long b ? Long.compare(a, b) : mixed(a, right.doubleValue());
    }
    if (right instanceof Long b) {
      return -mixed(b, left.doubleValue());
    }
    return Double.compare(left.doubleValue() + 0.0, right.doubleValue() + 0.0);
  }

  private static int mixed(long whole, double real) {
    if (Double.isNaN(real) || real >= 0x1p63) {
      return -1;
    }
    if (real < -0x1p63) {
      return 1;
    }
    long truncated = (long) real;
    return whole != truncated
        ? Long.compare(whole, truncated)
        : -(int) Math.signum(real - (double) truncated);
  }

  /** By code point, which is also the order of UTF-8 bytes. String.compareTo is not. */
  private static int strings(String left, String right) {
    for (int i = 0; i < Math.min(left.length(), right.length()); i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** By instant and then by offset. A bare offset comes before the named zones that have it. */
  private static int zoned(ZonedDateTime left, ZonedDateTime right) {
    int sign = left.toOffsetDateTime().compareTo(right.toOffsetDateTime());
    if (sign == 0) {
      sign =
          Boolean.compare(
              right.getZone() instanceof ZoneOffset, left.getZone() instanceof ZoneOffset);
    }
    return sign != 0 ? sign : left.getZone().getId().compareTo(right.getZone().getId());
  }

  private static int lists(List<?> left, List<?> right, Comparator<VertexId> vertices) {
    for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
      int sign = compare(left.get(i), right.get(i), vertices);
      if (sign != 0) {
        return sign;
      }
    }
    return Integer.compare(left.size(), right.size());
  }

  private static int maps(Map<?, ?> left, Map<?, ?> right, Comparator<VertexId> vertices) {
    if (left.size() != right.size()) {
      return Integer.compare(left.size(), right.size());
    }
    int byKeys = lists(sortedKeys(left), sortedKeys(right), vertices);
    return byKeys != 0 ? byKeys : lists(valuesByKey(left), valuesByKey(right), vertices);
  }

  static List<?> valuesByKey(Map<?, ?> map) {
    List<@Nullable Object> values = new ArrayList<>(map.size());
    sortedKeys(map).forEach(key -> values.add(map.get(key)));
    return values;
  }

  private static List<?> sortedKeys(Map<?, ?> map) {
    return map.keySet().stream().sorted(Ordering::compare).toList();
  }
}
