package keystone.verify.load;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.Value;
import org.neo4j.driver.types.Node;
import org.neo4j.driver.types.Relationship;

/** A copy of the graph that is made from the change feed's events alone. */
final class FeedCopy {
  private final boolean upgrades;
  private final Map<String, Element> elements = new HashMap<>();
  private final Map<String, Set<String>> edges = new HashMap<>();

  /** The feed says only that these labels and types were imported, so they are not compared. */
  private final Set<String> imported = new HashSet<>();

  private final Map<String, Value> expiries = new HashMap<>();

  /** A vertex with its labels, or an edge with its type and its ends. */
  private record Element(Set<String> names, List<String> ends, Map<String, Object> properties) {}

  /** Only the events from before an upgrade is finalized may have expired edges (D8, D11). */
  FeedCopy(boolean upgrades) {
    this.upgrades = upgrades;
  }

  /** Returns what is wrong with the event, if anything. */
  Optional<String> apply(Value event) {
    switch (event.get("eventType").asString()) {
      case "import" ->
          Stream.of("labels", "types")
              .forEach(names -> imported.addAll(event.get(names).asList(Value::asString)));
      case "expiry" -> expiries.put(event.get("type").asString(), event);
      default -> {
        String id = event.get("elementId").asString();
        Element before = element(event, "before");
        Element after = element(event, "after");
        if (!upgrades
            && Stream.concat(Stream.ofNullable(before), Stream.ofNullable(after))
                .anyMatch(this::hasExpired)) {
          return Optional.of(event + " has an edge that has expired");
        }
        Element held = after == null ? elements.remove(id) : elements.put(id, after);
        // An edge that is brought back after its expiry is created again.
        if (before == null
            ? held != null && !hasExpired(held)
            : !before.equals(held) && isCompared(before)) {
          return Optional.of(event + " follows " + held);
        }
        if (!keepsEnds(id, held, after)) {
          return Optional.of(event + " leaves an edge without an end");
        }
      }
    }
    return Optional.empty();
  }

  private boolean keepsEnds(String id, @Nullable Element held, @Nullable Element after) {
    if (held != null) {
      held.ends.forEach(end -> edgesAt(end).remove(id));
    }
    if (after == null) {
      return edgesAt(id).stream().map(elements::get).noneMatch(this::isCompared);
    }
    after.ends.forEach(end -> edgesAt(end).add(id));
    return !imported.isEmpty() || hasExpired(after) || elements.keySet().containsAll(after.ends);
  }

  private Set<String> edgesAt(String vertex) {
    return edges.computeIfAbsent(vertex, _ -> new HashSet<>());
  }

  /** Takes all of the graph's vertices and edges, and returns the first difference. */
  Optional<String> compare(List<Object> graph) {
    Map<String, Element> found = new HashMap<>();
    for (Object each : graph) {
      if (each instanceof Relationship edge) {
        found.put(
            edge.elementId(),
            new Element(
                Set.of(edge.type()),
                List.of(edge.startNodeElementId(), edge.endNodeElementId()),
                edge.asMap()));
      } else if (each instanceof Node vertex) {
        Set<String> labels = new HashSet<>();
        vertex.labels().forEach(labels::add);
        found.put(vertex.elementId(), new Element(labels, List.of(), vertex.asMap()));
      }
    }
    return Stream.concat(found.entrySet().stream(), elements.entrySet().stream())
        .filter(entry -> isCompared(entry.getValue()))
        .map(Map.Entry::getKey)
        .filter(id -> !Objects.equals(found.get(id), elements.get(id)))
        .map(id -> "%s is %s, and by the feed %s".formatted(id, found.get(id), elements.get(id)))
        .findFirst();
  }

  private boolean isCompared(Element element) {
    return Collections.disjoint(element.names, imported) && !hasExpired(element);
  }

  private boolean hasExpired(Element element) {
    return element.names.stream()
        .flatMap(name -> Stream.ofNullable(expiries.get(name)))
        .anyMatch(expiry ->
            element.properties.get(expiry.get("property").asString()) instanceof Long time
                && time < expiry.get("integersBefore").asLong());
  }

  private static @Nullable Element element(Value event, String side) {
    Value state = event.get("state").get(side);
    if (state.isNull()) {
      return null;
    }
    Map<String, Object> properties = state.get("properties").asMap();
    return event.containsKey("type")
        ? new Element(
            Set.of(event.get("type").asString()),
            Stream.of("start", "end")
                .map(end -> event.get(end).get("elementId").asString())
                .toList(),
            properties)
        : new Element(
            Set.copyOf(state.get("labels").asList(Value::asString)), List.of(), properties);
  }
}
