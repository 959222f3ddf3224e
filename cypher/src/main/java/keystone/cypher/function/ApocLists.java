package keystone.cypher.function;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.value.ValueLimits;
import keystone.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * {@code apoc.coll}. Values are the same if DISTINCT takes them to be, and sets keep the order of
 * their lists.
 */
final class ApocLists {
  private final Apoc call;

  private ApocLists(Apoc call) {
    this.call = call;
  }

  static @Nullable Object apply(Apoc call) {
    return new ApocLists(call).of(call.list(0), call.value(0) == null);
  }

  private @Nullable Object of(List<?> list, boolean isNull) {
    return switch (call.function) {
      case COLL_SUM -> list.isEmpty() ? null : sum(list);
      case COLL_AVG -> list.isEmpty() ? null : sum(list) / list.size();
      case COLL_MIN -> extreme(list, (best, next) -> isLess(next, best));
      case COLL_MAX -> extreme(list, this::isLess);
      case COLL_SORT -> list.stream().sorted(this::order).toList();
      case COLL_CONTAINS -> positions(list).findFirst().isPresent();
      case COLL_INDEX_OF -> (long) positions(list).findFirst().orElse(-1);
      case COLL_OCCURRENCES -> positions(list).count();
      case COLL_CONTAINS_ALL ->
          !list.isEmpty() && call.value(1) != null && among(call.list(1), list, false).isEmpty();
      case COLL_TO_SET -> isNull ? null : distinct(list);
      case COLL_INTERSECTION -> distinct(among(list, call.list(1), true));
      case COLL_SUBTRACT ->
          call.hasNull() ? call.value(0) : distinct(among(list, call.list(1), false));
      case COLL_REMOVE_ALL -> isNull ? null : among(list, call.list(1), false);
      case COLL_DUPLICATES ->
          groups(list).filter(same -> same.size() > 1).map(List::getFirst).toList();
      case COLL_FREQUENCIES -> groups(list).map(ApocLists::frequency).toList();
      case COLL_FLATTEN ->
          flatten(
              list,
              call.optional(1, Boolean.class, false) ? Integer.MAX_VALUE : 1,
              new ArrayList<>());
      case COLL_PAIRS -> isNull ? null : zip(list, list, 1, list.size() > 1 ? list.size() : 0);
      case COLL_PAIRS_MIN -> isNull ? null : zip(list, list, 1, list.size() - 1);
      case COLL_ZIP ->
          isNull || call.value(1) == null
              ? null
              : zip(list, call.list(1), 0, call.list(1).isEmpty() ? 0 : list.size());
      default -> isNull ? call.value(1) : call.value(1) == null ? list : ofBoth(list, call.list(1));
    };
  }

  private List<?> ofBoth(List<?> one, List<?> other) {
    return switch (call.function) {
      case COLL_UNION_ALL -> Lists.concatenate(one, other);
      case COLL_UNION -> distinct(Lists.concatenate(one, other));
      default -> distinct(Lists.concatenate(among(one, other, false), among(other, one, false)));
    };
  }

  private double sum(List<?> list) {
    return list.stream()
        .mapToDouble(item -> call.as(Number.class, item).doubleValue())
        .reduce(0, Double::sum);
  }

  /** Of items that cannot be compared, the earlier stays. */
  private static @Nullable Object extreme(List<?> list, BiPredicate<Object, Object> givesWay) {
    Object best = null;
    for (Object next : list) {
      if (next != null && (best == null || givesWay.test(best, next))) {
        best = next;
      }
    }
    return best;
  }

  private boolean isLess(Object one, Object other) {
    call.environment.checkpoint();
    return Boolean.TRUE.equals(Values.less(one, other, call.environment.vertexOrder()));
  }

  private int order(@Nullable Object one, @Nullable Object other) {
    call.environment.checkpoint();
    return Values.order(one, other, call.environment.vertexOrder());
  }

  /** Where the second argument is. Null is nowhere. */
  private IntStream positions(List<?> list) {
    return IntStream.range(0, list.size())
        .filter(at -> list.get(at) != null && order(list.get(at), call.value(1)) == 0);
  }

  /** The items that are among some others, or those that are not. */
  private List<?> among(List<?> items, List<?> others, boolean wanted) {
    Set<@Nullable Object> keys = new HashSet<>();
    others.forEach(other -> keys.add(call.keyOf(other)));
    return items.stream().filter(item -> keys.contains(call.keyOf(item)) == wanted).toList();
  }

  private Stream<List<@Nullable Object>> groups(List<?> list) {
    Map<@Nullable Object, List<@Nullable Object>> groups = new LinkedHashMap<>();
    list.forEach(
        item -> groups.computeIfAbsent(call.keyOf(item), _ -> new ArrayList<>(1)).add(item));
    return groups.values().stream();
  }

  private List<?> distinct(List<?> list) {
    return groups(list).map(List::getFirst).toList();
  }

  private static Map<String, @Nullable Object> frequency(List<@Nullable Object> same) {
    Map<String, @Nullable Object> entry = new LinkedHashMap<>();
    entry.put("item", same.getFirst());
    entry.put("count", (long) same.size());
    return entry;
  }

  private List<?> flatten(List<?> list, int levels, List<@Nullable Object> all) {
    for (Object item : list) {
      call.growth.add(Growth.ELEMENT_BYTES);
      if (levels > 0 && item instanceof List<?> inner) {
        flatten(inner, levels - 1, all);
      } else {
        ValueLimits.listSize(all.size() + 1L);
        all.add(item);
      }
    }
    return all;
  }

  private List<?> zip(List<?> firsts, List<?> seconds, int offset, int count) {
    call.growth.add((long) Growth.ENTRY_BYTES * firsts.size());
    return IntStream.range(0, count)
        .mapToObj(at ->
            Arrays.<@Nullable Object>asList(
                firsts.get(at), at + offset < seconds.size() ? seconds.get(at + offset) : null))
        .toList();
  }
}
