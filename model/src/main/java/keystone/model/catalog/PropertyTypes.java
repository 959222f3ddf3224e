package keystone.model.catalog;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** Cypher's names for the types that a constraint can require. Catalogs store them. */
public final class PropertyTypes {
  private static final Map<ValueType, String> SIMPLE = new LinkedHashMap<>();

  static {
    SIMPLE.put(ValueType.BOOLEAN, "BOOLEAN");
    SIMPLE.put(ValueType.STRING, "STRING");
    SIMPLE.put(ValueType.INTEGER, "INTEGER");
    SIMPLE.put(ValueType.FLOAT, "FLOAT");
    SIMPLE.put(ValueType.DATE, "DATE");
    SIMPLE.put(ValueType.LOCAL_TIME, "LOCAL TIME");
    SIMPLE.put(ValueType.TIME, "ZONED TIME");
    SIMPLE.put(ValueType.LOCAL_DATE_TIME, "LOCAL DATETIME");
    SIMPLE.put(ValueType.DATE_TIME, "ZONED DATETIME");
    SIMPLE.put(ValueType.DURATION, "DURATION");
    SIMPLE.put(ValueType.POINT, "POINT");
  }

  private PropertyTypes() {}

  /** The name of each kind of single value that can be stored, in Neo4j's order. */
  public static Map<ValueType, String> simpleNames() {
    return Collections.unmodifiableMap(SIMPLE);
  }

  /** Those of some single values and of lists of others, in Neo4j's order. Null if one has none. */
  public static @Nullable List<String> namesOf(Set<ValueType> single, Set<ValueType> listed) {
    List<String> names =
        Stream.concat(
                SIMPLE.entrySet().stream()
                    .filter(type -> single.contains(type.getKey()))
                    .map(Map.Entry::getValue),
                SIMPLE.keySet().stream().filter(listed::contains).map(PropertyTypes::listOf))
            .toList();
    return names.size() == single.size() + listed.size() ? names : null;
  }

  /** Takes a value that can be stored. An empty list is of every type of list. */
  static boolean include(List<String> names, Object value) {
    return value instanceof List<?> items && items.isEmpty()
        ? names.getLast().startsWith("LIST")
        : names.contains(nameOf(value));
  }

  static String nameOf(Object value) {
    return switch (value) {
      case byte[] _ -> listOf(ValueType.INTEGER);
      case List<?> items ->
          items.isEmpty() ? "LIST<NOTHING>" : listOf(ValueType.of(items.getFirst()));
      default -> requireNonNull(SIMPLE.get(ValueType.of(value)));
    };
  }

  private static String listOf(ValueType items) {
    return "LIST<" + SIMPLE.get(items) + " NOT NULL>";
  }
}
