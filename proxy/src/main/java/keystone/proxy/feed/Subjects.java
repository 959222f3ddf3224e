package keystone.proxy.feed;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Feed;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.catalog.WriteScope;
import keystone.model.value.ElementIds;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeEvent.State;
import keystone.query.graph.Visibility;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Shows changes by name, as far as a user's rights allow (D6). To that user, a vertex that comes
 * into sight is created, and one that leaves it is deleted. Each method returns null for a change
 * of which nothing shows.
 *
 * @param catalog has every name that the changes use
 */
record Subjects(Catalog catalog, Visibility visibility) {
  ChangeEvent.@Nullable Subject of(FeedRecord.Vertex vertex, Origin origin) {
    State before = stateOf(vertex.id(), vertex.before(), origin);
    State after = stateOf(vertex.id(), vertex.after(), origin);
    return isSame(before, after)
        ? null
        : new ChangeEvent.OfNode(
            node(vertex.id(), requireNonNull(before != null ? before : after), origin),
            before,
            after);
  }

  ChangeEvent.@Nullable Subject of(
      FeedRecord.Edge edge, PropertyMap startMarks, PropertyMap endMarks, Origin origin) {
    State start = stateOf(edge.start(), startMarks, origin);
    State end = stateOf(edge.end(), endMarks, origin);
    if (start == null || end == null || !visibility.showsEdges(edge.type())) {
      return null;
    }
    State before = stateOf(edge.type(), edge.before());
    State after = stateOf(edge.type(), edge.after());
    return isSame(before, after)
        ? null
        : new ChangeEvent.OfRelationship(
            ElementIds.ofEdge(edge.id()),
            catalog.types().name(edge.type()),
            keysOf(true, edge.type(), requireNonNull(before != null ? before : after)),
            node(edge.start(), start, origin),
            node(edge.end(), end, origin),
            before,
            after);
  }

  ChangeEvent.@Nullable Subject of(WriteScope imported) {
    List<String> labels =
        imported.labels().stream()
            .filter(label ->
                label < Catalog.FIRST_INTERNAL_LABEL && visibility.showsSomeVertices(label))
            .map(catalog.labels()::name)
            .sorted()
            .toList();
    List<String> types =
        imported.types().stream()
            .filter(type -> visibility.showsEdges(type))
            .map(catalog.types()::name)
            .sorted()
            .toList();
    return labels.isEmpty() && types.isEmpty()
        ? null
        : new ChangeEvent.OfImport(
            labels.stream().filter(label -> !label.isEmpty()).toList(), types);
  }

  ChangeEvent.@Nullable Subject of(Expiry expiry) {
    return visibility.showsEdges(expiry.type())
        ? new ChangeEvent.OfExpiry(
            catalog.types().name(expiry.type()),
            catalog.properties().name(expiry.property()),
            expiry)
        : null;
  }

  private static boolean isSame(@Nullable State before, @Nullable State after) {
    return before == null || after == null
        ? Objects.equals(before, after)
        : before.minus(after).equals(State.NOTHING) && after.minus(before).equals(State.NOTHING);
  }

  private ChangeEvent.Node node(VertexId vertex, State state, Origin origin) {
    Map<String, Object> key = keyOf(vertex, origin, _ -> true);
    boolean isHidden = !state.properties().keySet().containsAll(key.keySet());
    Map<String, List<Map<String, Object>>> keys = new LinkedHashMap<>();
    if (!key.isEmpty() && !isHidden) {
      keys.put(catalog.labels().name(vertex.label()), List.of(key));
    }
    for (String label : state.labels()) {
      List<Map<String, Object>> further = keysOf(false, catalog.labels().token(label), state);
      if (!further.isEmpty()) {
        keys.merge(
            label, further, (own, more) -> Stream.concat(own.stream(), more.stream()).toList());
      }
    }
    return new ChangeEvent.Node(
        isHidden ? ElementIds.opaque(vertex, catalog.idSecret()) : ElementIds.of(vertex),
        state.labels(),
        keys);
  }

  /** The values of each key constraint of a label or type, where all of them show. */
  private List<Map<String, Object>> keysOf(boolean onEdges, int labelOrType, State state) {
    List<Map<String, Object>> keys = new ArrayList<>(0);
    for (Unique constraint : Feed.keyConstraints(catalog, onEdges)) {
      List<String> names =
          constraint.properties().stream().map(catalog.properties()::name).toList();
      if (constraint.label() == labelOrType && state.properties().keySet().containsAll(names)) {
        Map<String, Object> key = new LinkedHashMap<>(state.properties());
        key.keySet().retainAll(names);
        keys.add(key);
      }
    }
    return keys;
  }

  private Map<String, Object> keyOf(VertexId vertex, Origin origin, IntPredicate shown) {
    Integer property = origin.keys().get(vertex.label());
    return property == null || !shown.test(property)
        ? Map.of()
        : Map.of(catalog.properties().name(property), vertex.keyValue());
  }

  private @Nullable State stateOf(VertexId vertex, @Nullable PropertyMap row, Origin origin) {
    IntPredicate shown = row == null ? null : visibility.ofVertex(vertex.label(), row);
    if (row == null || shown == null) {
      return null;
    }
    Map<String, Object> properties = properties(row, shown);
    properties.putAll(keyOf(vertex, origin, shown.and(_ -> visibility.showsKey(vertex.label()))));
    return new State(LabelMarks.labelsOf(vertex.label(), row, catalog), properties);
  }

  private @Nullable State stateOf(int type, @Nullable PropertyMap row) {
    return row == null
        ? null
        : new State(List.of(), properties(row, property -> visibility.showsEdges(type, property)));
  }

  private Map<String, Object> properties(PropertyMap row, IntPredicate shown) {
    Map<String, Object> named = new LinkedHashMap<>();
    for (int at = 0; at < row.size(); at++) {
      String name = catalog.properties().name(row.keyAt(at));
      if (!LabelMarks.isHidden(name) && shown.test(row.keyAt(at))) {
        named.put(name, requireNonNull(row.valueAt(at)));
      }
    }
    return named;
  }
}
