package keystone.cypher.function;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import keystone.model.GqlStatus;
import keystone.model.value.IntegerRange;
import keystone.model.value.ValueLimits;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/** Builds lists, within {@link ValueLimits}. */
final class Lists {
  private Lists() {}

  static List<?> concatenate(List<?> first, List<?> second) {
    List<@Nullable Object> all =
        new ArrayList<>(ValueLimits.listSize((long) first.size() + second.size()));
    all.addAll(first);
    all.addAll(second);
    return all;
  }

  /** What a copy of so many elements may take, since those of a range are made as they are read. */
  static long copyBytes(long elements) {
    return (long) Growth.ELEMENT_BYTES * ValueLimits.listSize(elements);
  }

  /** A copy rather than a view, since views of views would pile up in a long reduce. */
  static List<?> slice(List<?> list, int from, int to, Environment environment) {
    return copy(list.subList(from, to), environment);
  }

  static List<?> reverse(List<?> list, Environment environment) {
    return copy(list.reversed(), environment);
  }

  private static List<?> copy(List<?> list, Environment environment) {
    try (var _ = Growth.of(copyBytes(list.size()), environment)) {
      return concatenate(list, List.of());
    }
  }

  /** Converts each element that is not null. */
  static List<?> map(
      List<?> list, Function<Object, @Nullable Object> function, Environment environment) {
    try (Growth growth =
        Growth.of((long) Integer.BYTES * ValueLimits.listSize(list.size()), environment)) {
      List<@Nullable Object> mapped = new ArrayList<>(list.size());
      for (Object element : list) {
        if (Values.isLarge(element)) {
          environment.checkpoint();
        }
        Object converted = element == null ? null : function.apply(element);
        growth.add(converted instanceof String ? Growth.ENTRY_BYTES : Growth.ELEMENT_BYTES);
        mapped.add(converted);
      }
      return mapped;
    }
  }

  /** {@code range(first, last, step)}, which takes no memory. */
  static List<Long> range(Object[] arguments) {
    for (Object argument : arguments) {
      if (!(argument instanceof Long)) {
        throw Errors.argument(GqlStatus.INVALID_TYPE, "range() takes only integers");
      }
    }
    long first = (Long) arguments[0];
    long last = (Long) arguments[1];
    long step = arguments.length > 2 ? (Long) arguments[2] : 1;
    if (step == 0) {
      throw Errors.argument("The step of range() cannot be zero");
    }
    if (step > 0 ? last < first : last > first) {
      return List.of();
    }
    long steps =
        Long.divideUnsigned(step > 0 ? last - first : first - last, step > 0 ? step : -step);
    return new IntegerRange(
        first, step, ValueLimits.listSize(steps < 0 ? Long.MAX_VALUE : Math.max(steps, steps + 1)));
  }
}
