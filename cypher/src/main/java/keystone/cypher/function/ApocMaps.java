package keystone.cypher.function;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code apoc.map}. */
final class ApocMaps {
  private final Apoc call;
  private final Map<String, @Nullable Object> result = new LinkedHashMap<>();

  private ApocMaps(Apoc call) {
    this.call = call;
  }

  static @Nullable Object apply(Apoc call) {
    ApocMaps maps = new ApocMaps(call);
    return call.function == ScalarFunction.MAP_GET
        ? maps.get(call.mapOf(call.value(0)), call.text(1), call.value(2))
        : maps.build();
  }

  private Map<String, @Nullable Object> build() {
    switch (call.function) {
      case MAP_MERGE -> Arrays.asList(call.value(0), call.value(1)).forEach(this::putAll);
      case MAP_MERGE_LIST -> call.list(0).forEach(this::putAll);
      case MAP_SET_KEY -> {
        putAll(call.value(0));
        put(call.value(1), call.value(2));
      }
      case MAP_SUBMAP -> {
        Map<?, ?> map = call.mapOf(call.value(0));
        Iterator<?> fallbacks = call.list(2).iterator();
        call.list(1)
            .forEach(key ->
                put(
                    key,
                    get(
                        map,
                        call.as(String.class, key),
                        fallbacks.hasNext() ? fallbacks.next() : null)));
      }
      case MAP_CLEAN -> clean();
      case MAP_FROM_PAIRS -> call.list(0).forEach(pair -> putPair(call.as(List.class, pair)));
      case MAP_FROM_LISTS -> putEach(call.list(0), call.list(1));
      case MAP_REMOVE_KEY ->
          putAllBut(call.mapOf(call.value(0)), Collections.singleton(call.value(1)));
      default -> putAllBut(call.mapOf(call.value(0)), keys());
    }
    return result;
  }

  private @Nullable Object get(Map<?, ?> map, String key, @Nullable Object fallback) {
    if (map.containsKey(key)) {
      return map.get(key);
    }
    if (fallback == null && call.optional(3, Boolean.class, true)) {
      throw call.failure("the map has no key " + key);
    }
    return fallback;
  }

  private Set<?> keys() {
    return call.list(1).stream().filter(String.class::isInstance).collect(Collectors.toSet());
  }

  private void clean() {
    Set<?> keys = keys();
    Map<@Nullable Object, List<Object>> listed = new HashMap<>();
    call.list(2).stream()
        .filter(Objects::nonNull)
        .forEach(
            value -> listed.computeIfAbsent(call.keyOf(value), _ -> new ArrayList<>(1)).add(value));
    call.mapOf(call.value(0))
        .forEach((key, value) -> {
          // Here a float does not equal an integer.
          if (!keys.contains(key)
              && value != null
              && !listed.getOrDefault(call.keyOf(value), List.of()).contains(value)
              && !listed.containsKey(textOf(value))) {
            put(key, value);
          }
        });
  }

  /** Null for a list or a map that is not empty. */
  private static @Nullable String textOf(@Nullable Object value) {
    return value == null
        ? null
        : value.equals(List.of()) || value.equals(Map.of())
            ? value.toString()
            : Conversions.toText(value);
  }

  private void putAllBut(Map<?, ?> map, Set<?> keys) {
    boolean recursive =
        call.value(2) instanceof Map<?, ?> options
            && Objects.equals(options.get("recursive"), true);
    map.forEach((key, value) -> {
      Object kept = recursive ? without(value, keys) : value;
      if (!keys.contains(key) && (kept != null || value == null)) {
        put(key, kept);
      }
    });
  }

  /** Null for a map or a list of which nothing is left. */
  private @Nullable Object without(@Nullable Object value, Set<?> keys) {
    call.growth.add(Growth.ENTRY_BYTES);
    if (value instanceof Map<?, ?> nested) {
      ApocMaps inner = new ApocMaps(call);
      inner.putAllBut(nested, keys);
      return inner.result.isEmpty() ? null : inner.result;
    }
    if (!(value instanceof List<?> items)) {
      return value;
    }
    List<@Nullable Object> left = new ArrayList<>();
    for (Object item : items) {
      call.growth.add(Growth.ELEMENT_BYTES);
      Object kept = item instanceof Map<?, ?> ? without(item, keys) : item;
      if (kept != null || item == null) {
        left.add(kept);
      }
    }
    return left.isEmpty() ? null : left;
  }

  private void putEach(List<?> keys, List<?> values) {
    if (keys.size() != values.size()) {
      throw call.failure("it needs as many values as keys");
    }
    for (int i = 0; i < keys.size(); i++) {
      put(keys.get(i), values.get(i));
    }
  }

  private void putPair(List<?> pair) {
    if (!pair.isEmpty()) {
      put(textOf(pair.getFirst()), pair.size() > 1 ? pair.get(1) : null);
    }
  }

  private void putAll(@Nullable Object map) {
    if (map != null) {
      call.mapOf(map).forEach(this::put);
    }
  }

  private void put(@Nullable Object key, @Nullable Object value) {
    call.growth.add(Growth.ENTRY_BYTES);
    result.put(call.as(String.class, key), value);
  }
}
