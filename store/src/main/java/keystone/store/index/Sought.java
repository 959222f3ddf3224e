package keystone.store.index;

import java.util.List;
import keystone.model.read.Comparison;
import keystone.model.read.EqualValues;
import keystone.model.read.Filter;
import keystone.model.value.ValueHash;
import org.jspecify.annotations.Nullable;

/**
 * What a scan's filters ask of one property, in the keys of {@link UnflushedValues}.
 *
 * @param listed the keys of the only values that can pass, or null for those from low to high
 */
public record Sought(int property, long @Nullable [] listed, long low, long high) {
  /**
   * From the filters on a given property if they narrow it, or else from the first equality, or
   * else from the first bound on a number. Null if there is none of these.
   */
  public static @Nullable Sought of(List<Filter> filters, int preferred) {
    Sought best = on(filters, preferred);
    if (best != null) {
      return best;
    }
    for (Filter filter : filters) {
      Sought sought = on(filters, filter.property());
      if (sought != null && (best == null || (best.listed == null && sought.listed != null))) {
        best = sought;
      }
    }
    return best;
  }

  /** Equal values have equal keys, and a greater number never has a lesser key. */
  static long keyOf(Object value) {
    return value instanceof Number number ? number.longValue() : ValueHash.of(value);
  }

  private static @Nullable Sought on(List<Filter> filters, int property) {
    if (property < 0) {
      return null;
    }
    List<Filter> own = filters.stream().filter(filter -> filter.property() == property).toList();
    List<?> values = EqualValues.of(own);
    if (values != null) {
      long[] keys =
          values.stream()
              .filter(value -> value != null && ValueHash.canHash(value))
              .mapToLong(Sought::keyOf)
              .distinct()
              .toArray();
      return new Sought(property, keys, 0, 0);
    }
    long low = Long.MIN_VALUE;
    long high = Long.MAX_VALUE;
    for (Filter filter : own) {
      Comparison comparison = filter.comparison();
      if (filter.operand() instanceof Number bound) {
        if (comparison == Comparison.GREATER || comparison == Comparison.GREATER_OR_EQUAL) {
          low = Math.max(low, keyOf(bound));
        } else if (comparison == Comparison.LESS || comparison == Comparison.LESS_OR_EQUAL) {
          high = Math.min(high, keyOf(bound));
        }
      }
    }
    return low == Long.MIN_VALUE && high == Long.MAX_VALUE
        ? null
        : new Sought(property, null, low, high);
  }
}
