package keystone.cypher.function;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.catalog.PropertyTypes;
import keystone.model.value.ByteLists;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** The narrowest type that holds some values, which {@code valueType()} gives in Cypher's words. */
final class ExactType {
  /** In the order in which a union lists them. */
  private static final List<ValueType> KINDS =
      Stream.concat(
              PropertyTypes.simpleNames().keySet().stream(),
              Stream.of(
                  ValueType.NODE,
                  ValueType.RELATIONSHIP,
                  ValueType.MAP,
                  ValueType.LIST,
                  ValueType.PATH))
          .toList();

  private final Environment environment;
  private final Set<ValueType> kinds = EnumSet.noneOf(ValueType.class);

  /** The types of its lists' items. None holds another. */
  private final List<ExactType> items = new ArrayList<>();

  private boolean nullable;

  private ExactType(Environment environment) {
    this.environment = environment;
  }

  static String nameOf(@Nullable Object value, Environment environment) {
    ExactType type = new ExactType(environment);
    type.add(value);
    return type.toString();
  }

  private void add(@Nullable Object value) {
    if (value == null) {
      nullable = true;
    } else if (ByteLists.listed(value) instanceof List<?> list) {
      environment.checkpoint();
      ExactType added = new ExactType(environment);
      list.forEach(added::add);
      kinds.add(ValueType.LIST);
      if (items.stream().noneMatch(known -> known.holds(added))) {
        items.removeIf(added::holds);
        items.add(added);
      }
    } else {
      kinds.add(ValueType.of(value));
    }
  }

  private boolean holds(ExactType other) {
    environment.checkpoint();
    return (nullable || !other.nullable)
        && kinds.containsAll(other.kinds)
        && other.items.stream()
            .allMatch(theirs -> items.stream().anyMatch(own -> own.holds(theirs)));
  }

  private List<ValueType> orderedKinds() {
    return KINDS.stream().filter(kinds::contains).toList();
  }

  private List<ExactType> orderedItems() {
    return items.stream().sorted(Comparator.comparing(ExactType::rank, Arrays::compare)).toList();
  }

  /** Types of fewer alternatives come first, and then the alternatives decide. */
  private int[] rank() {
    IntStream.Builder rank = IntStream.builder();
    rank.add(kinds.size() + Math.max(0, items.size() - 1));
    for (ValueType kind : orderedKinds()) {
      rank.add(KINDS.indexOf(kind));
      if (kind == ValueType.LIST) {
        items.stream()
            .map(ExactType::rank)
            .sorted(Arrays::compare)
            .flatMapToInt(IntStream::of)
            .forEach(rank);
      }
    }
    return rank.build().toArray();
  }

  @Override
  public String toString() {
    if (kinds.isEmpty()) {
      return nullable ? "NULL" : "NOTHING";
    }
    return orderedKinds().stream()
        .flatMap(kind ->
            kind == ValueType.LIST
                ? orderedItems().stream().map(item -> "LIST<" + item + ">")
                : Stream.of(PropertyTypes.simpleNames().getOrDefault(kind, kind.name())))
        .map(name -> nullable ? name : name + " NOT NULL")
        .collect(joining(" | "));
  }
}
