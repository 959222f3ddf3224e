package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A copy of the graph that does with each event what the manual says, and fails at one that does
 * not fit what it holds.
 */
final class StrictCopy {
  /** By element id. A copy by keys uses those only within a transaction, and to be compared. */
  final Map<Object, Element> elements = new HashMap<>();

  private final boolean byKeys;
  private final Set<Object> metInTransaction = new HashSet<>();

  /** A vertex with its labels, or an edge with its type and its ends' ids. */
  record Element(Set<?> names, List<?> ends, Map<?, ?> properties) {
    boolean isEdge() {
      return !ends.isEmpty();
    }
  }

  StrictCopy(boolean byKeys) {
    this.byKeys = byKeys;
  }

  void endTransaction() {
    metInTransaction.clear();
  }

  /** Where the event says so, it reads the graph, as that was after the event's transaction. */
  void apply(Map<?, ?> event, boolean isDiff, Map<Object, Element> graph) {
    switch ((String) requireNonNull(event.get("eventType"))) {
      case "import" ->
          readAgain(
              graph,
              element ->
                  element.names.contains("Loaded")
                      && list(event, "labels").containsAll(element.names));
      case "expiry" -> elements.values().removeIf(element -> hasExpired(element, event));
      case "n" -> applyToVertex(event, isDiff);
      default ->
          change(
              requireNonNull(event.get("elementId")),
              Stream.of("start", "end").map(end -> find(map(event, end))).toList(),
              event,
              isDiff);
    }
  }

  private void applyToVertex(Map<?, ?> event, boolean isDiff) {
    Object id =
        "c".equals(event.get("operation")) ? requireNonNull(event.get("elementId")) : find(event);
    metInTransaction.add(id);
    change(id, List.of(), event, isDiff);
    assertThat(elements.values())
        .as("edges have their ends")
        .allMatch(edge -> elements.keySet().containsAll(edge.ends));
  }

  private Object find(Map<?, ?> vertex) {
    Object id = requireNonNull(vertex.get("elementId"));
    assertThat(elements).containsKey(id);
    if (byKeys && !metInTransaction.contains(id)) {
      assertThat(elements.keySet())
          .filteredOn(other ->
              !metInTransaction.contains(other)
                  && hasKey(requireNonNull(elements.get(other)), map(vertex, "keys")))
          .containsExactly(id);
    }
    assertThat(!byKeys || hasKey(requireNonNull(elements.get(id)), map(vertex, "keys")))
        .as("the vertex has these keys here")
        .isTrue();
    metInTransaction.add(id);
    return id;
  }

  private void change(Object id, List<?> ends, Map<?, ?> event, boolean isDiff) {
    Element held = elements.remove(id);
    Set<Object> names = new HashSet<>(held == null ? Set.of() : held.names);
    Map<Object, Object> properties = new HashMap<>(held == null ? Map.of() : held.properties);
    Map<?, ?> states = map(event, "state");
    assertThat(held == null).as("the copy lacks it").isEqualTo(states.get("before") == null);
    if (states.get("before") instanceof Map<?, ?> before) {
      assertThat(properties.entrySet().containsAll(map(before, "properties").entrySet())).isTrue();
      properties.keySet().removeAll(map(before, "properties").keySet());
      names.removeAll(namesIn(before, event));
      assertThat(
              (isDiff && states.get("after") != null) || (properties.isEmpty() && names.isEmpty()))
          .as("the state before is whole")
          .isTrue();
    }
    if (states.get("after") instanceof Map<?, ?> after) {
      properties.putAll(map(after, "properties"));
      names.addAll(namesIn(after, event));
      elements.put(id, new Element(names, ends, properties));
    }
  }

  private void readAgain(Map<Object, Element> graph, Predicate<Element> which) {
    graph.forEach((id, element) -> {
      if (which.test(element)) {
        elements.put(id, element);
      }
    });
  }

  private static boolean hasExpired(Element element, Map<?, ?> expiry) {
    Object time = element.properties.get(expiry.get("property"));
    return element.isEdge()
        && element.names.contains(expiry.get("type"))
        && time instanceof Number number
        && expiry.get(time instanceof Long ? "integersBefore" : "floatsBefore")
            instanceof Number cutoff
        && number.doubleValue() < cutoff.doubleValue();
  }

  private static boolean hasKey(Element vertex, Map<?, ?> keys) {
    return keys.keySet().stream()
        .filter(vertex.names::contains)
        .flatMap(label -> list(keys, label).stream())
        .anyMatch(key -> vertex.properties.entrySet().containsAll(((Map<?, ?>) key).entrySet()));
  }

  private static List<?> namesIn(Map<?, ?> state, Map<?, ?> event) {
    return event.get("type") instanceof String type ? List.of(type) : list(state, "labels");
  }

  static Map<?, ?> map(Map<?, ?> from, String field) {
    return (Map<?, ?>) requireNonNull(from.get(field));
  }

  private static List<?> list(Map<?, ?> from, Object field) {
    return (List<?>) requireNonNull(from.get(field));
  }
}
