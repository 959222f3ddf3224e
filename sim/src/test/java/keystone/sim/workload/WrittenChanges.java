package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.proxy.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Holds the differences between two states of a graph against the rights of the user who made them.
 */
final class WrittenChanges {
  /** A vertex's labels, the identifying one first, or an edge's type. */
  record Element(List<String> names, Map<?, ?> properties, List<?> ends) {}

  private WrittenChanges() {}

  /** Every element, by its id. */
  static Map<Object, Element> stateOf(Transaction transaction) {
    Map<Object, Element> state = new HashMap<>();
    String all =
        "MATCH (n) RETURN elementId(n) AS i, labels(n) AS n, properties(n) AS p, [] AS e UNION ALL"
            + " MATCH (a)-[r]->(b) RETURN elementId(r) AS i, [type(r)] AS n, properties(r) AS p, [elementId(a), elementId(b)] AS e";
    transaction.run(
        transaction.prepare(all),
        Map.of(),
        row -> {
          if (row[0] instanceof String id
              && row[1] instanceof List<?> names
              && row[2] instanceof Map<?, ?> properties
              && row[3] instanceof List<?> ends) {
            state.put(
                id,
                new Element(
                    names.isEmpty() ? List.of("") : names.stream().map(String::valueOf).toList(),
                    properties,
                    ends));
          }
        });
    assertThat(state).isNotEmpty();
    return state;
  }

  /** The changes that the rights do not cover. */
  static List<String> forbidden(
      Map<Object, Element> before, Map<Object, Element> after, RandomRights rights) {
    List<String> found = new ArrayList<>();
    for (Object id : union(before.keySet(), after.keySet())) {
      Element old = before.get(id);
      Element now = after.get(id);
      boolean seen =
          old == null
              || (rights.sees(old.names)
                  && old.ends.stream()
                      .allMatch(end -> rights.sees(requireNonNull(before.get(end)).names)));
      if (!Objects.equals(old, now) && !(seen && allows(old, now, rights))) {
        found.add(old + " became " + now);
      }
    }
    return found;
  }

  private static boolean allows(@Nullable Element old, @Nullable Element now, RandomRights rights) {
    if (now == null) {
      return rights.allows("DELETE", requireNonNull(old).names, null);
    }
    String first = now.names.getFirst();
    if (old == null) {
      return (now.ends.isEmpty()
              ? now.names.stream().allMatch(label -> rights.allowsLabel("CREATE", first, label))
              : rights.allows("CREATE", now.names, null))
          && allows(new Element(now.names, Map.of(), now.ends), now, rights);
    }
    return union(old.names, now.names).stream()
            .map(String::valueOf)
            .allMatch(label ->
                (old.names.contains(label) || rights.allowsLabel("SET LABEL", first, label))
                    && (now.names.contains(label)
                        || rights.allowsLabel("REMOVE LABEL", first, label)))
        && union(old.properties.keySet(), now.properties.keySet()).stream()
            .map(String::valueOf)
            .filter(key -> !Objects.equals(old.properties.get(key), now.properties.get(key)))
            .allMatch(key ->
                rights.allows("SET PROPERTY", old.names, key)
                    && (now.properties.containsKey(key) || rights.allows("READ", old.names, key)));
  }

  private static Set<Object> union(Collection<?> some, Collection<?> others) {
    Set<Object> all = new HashSet<>(some);
    all.addAll(others);
    return all;
  }
}
