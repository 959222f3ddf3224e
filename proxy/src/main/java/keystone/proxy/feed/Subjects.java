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
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.WriteScope;
import keystone.model.value.EdgeIds;
import keystone.model.value.ElementIds;
import keystone.query.graph.ChangeEvent;
import keystone.query.graph.ChangeEvent.State;
import keystone.query.graph.Visibility;
import keystone.wire.history.CommitSchema;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Shows changes by name, as far as a user's rights allow (D6). To that user, a vertex that comes
 * into sight is created, and one that leaves it is deleted, and so are its edges. Each method
 * returns null for a change of which nothing shows.
 *
 * @param catalog has every name that the changes use
 * @param schema that of the changes' transaction
 */
record Subjects(Catalog catalog, EdgeIds edgeIds, Visibility visibility, CommitSchema schema) {
  /**
   * The records of one edge's event.
   *
   * @param expiry its type's at that place in the feed
   * @param ofFirstLevel whether its epoch is, so that a proxy of release 0.3.0 may read it too
   */
  record EdgeParts(
      FeedKey.Kind kind,
      FeedRecord.Edge rows,
      FeedRecord.End start,
      FeedRecord.End end,
      @Nullable Expiry expiry,
      boolean ofFirstLevel) {}

  /** What shows of an element on each side of its transaction. */
  private record Sides(@Nullable State before, @Nullable State after) {
    Sides only(boolean showsBefore, boolean showsAfter) {
      return new Sides(showsBefore ? before : null, showsAfter ? after : null);
    }

    boolean areSame() {
      return isSame(before, after);
    }
  }

  ChangeEvent.@Nullable Subject of(FeedKey.Kind kind, FeedRecord.Vertex vertex, Origin origin) {
    State before = stateOf(vertex.id(), vertex.before(), origin);
    State after = stateOf(vertex.id(), vertex.after(), origin);
    if (isSame(before, after)) {
      return null;
    }
    FeedKey.Kind seen = FeedKey.Kind.ofVertex(before != null, after != null);
    // At the first format level, a relabelling was archived as any other update.
    boolean lacksEdges =
        vertex.before() != null
            && vertex.after() != null
            && vertex.relabelling() != FeedRecord.Relabelling.WITH_EDGES;
    if (lacksEdges && seen != FeedKey.Kind.VERTEX_UPDATED) {
      throw Cursor.refusal(
          "is from before "
              + (vertex.relabelling() == FeedRecord.Relabelling.NONE
                  ? "an upgrade, this user's sight goes by a label"
                  : "a privilege by which this user's sight goes by a label")
              + ", and the archive lacks the edges of a vertex that gained or lost that label then");
    }
    return vertex.relabelling() != FeedRecord.Relabelling.NONE && seen != kind
        ? null
        : new ChangeEvent.OfNode(
            before == null
                ? node(vertex.id(), requireNonNull(after), null, origin)
                : node(vertex.id(), before, after, origin),
            before,
            after);
  }

  ChangeEvent.@Nullable Subject of(EdgeParts parts, Origin origin) {
    FeedRecord.Edge edge = parts.rows;
    Sides start = sidesOf(edge.start(), parts.start, origin);
    Sides end = sidesOf(edge.end(), parts.end, origin);
    Sides sides =
        sidesOf(
            parts,
            start.before != null && end.before != null,
            start.after != null && end.after != null);
    State before = sides.before;
    State after = sides.after;
    return sides.areSame() || !visibility.showsEdges(edge.type())
        ? null
        : new ChangeEvent.OfRelationship(
            edgeIds.of(edge.id(), edge.type(), edge.start()),
            catalog.types().name(edge.type()),
            keysOf(true, edge.type(), requireNonNull(before != null ? before : after)),
            after == null ? List.of() : keysOf(true, edge.type(), after),
            end(edge.start(), start, parts.kind, origin),
            end(edge.end(), end, parts.kind, origin),
            before,
            after);
  }

  /** Its fences name identifying labels, so this adds every second label that those could have. */
  ChangeEvent.@Nullable Subject of(WriteScope imported) {
    List<Integer> carriers =
        imported.labels().stream()
            .filter(label ->
                label < Catalog.FIRST_INTERNAL_LABEL && visibility.showsSomeVertices(label))
            .toList();
    Stream<String> second =
        LabelMarks.all(catalog.labels(), catalog.properties()).stream()
            .filter(mark ->
                mark.property() < schema.propertyCount() && carriers.contains(mark.carrier()))
            .filter(this::mayShow)
            .map(LabelMarks.Mark::label);
    List<String> labels =
        Stream.concat(carriers.stream().map(catalog.labels()::name), second)
            .filter(label -> !label.isEmpty())
            .distinct()
            .sorted()
            .toList();
    List<String> types =
        imported.types().stream()
            .filter(type -> visibility.showsEdges(type))
            .map(catalog.types()::name)
            .sorted()
            .toList();
    return carriers.isEmpty() && types.isEmpty()
        ? null
        : new ChangeEvent.OfImport(labels, types, carriers.contains(Catalog.UNLABELLED));
  }

  ChangeEvent.@Nullable Subject of(Expiry expiry) {
    return visibility.showsEdges(expiry.type())
        ? new ChangeEvent.OfExpiry(
            catalog.types().name(expiry.type()),
            catalog.properties().name(expiry.property()),
            expiry)
        : null;
  }

  /**
   * The one test of whether a vertex's id is opaque, which is the graph's. It goes by the key at
   * the commit, so that all shards agree whenever they read.
   */
  boolean hidesKeyOf(VertexId vertex, Origin origin) {
    Integer key = origin.keys().get(vertex.label());
    return key != null ? hides(vertex.label(), key) : hidesFormerKeyOf(vertex);
  }

  /**
   * Its id may still tell a key that was released before the commit (U14). A text is a key even if
   * the commit knew of none, as a relabelling of release 0.4.0 may not have.
   */
  private boolean hidesFormerKeyOf(VertexId vertex) {
    return (catalog.hadKey(vertex.label()) || vertex.text() != null)
        && catalog.propertiesInIds(vertex.label()).anyMatch(key -> hides(vertex.label(), key));
  }

  private boolean hides(int label, int key) {
    return !visibility.showsKey(label) || visibility.mayHide(label, key);
  }

  private static boolean isSame(@Nullable State before, @Nullable State after) {
    return before == null || after == null
        ? Objects.equals(before, after)
        : before.minus(after).equals(State.NOTHING) && after.minus(before).equals(State.NOTHING);
  }

  /** A label that is not granted still shows on a vertex whose other label is. */
  private boolean mayShow(LabelMarks.Mark mark) {
    PropertyMap row = new PropertyMap(new int[] {mark.property()}, new Object[] {true});
    return visibility.listsLabel(mark.label()) || visibility.ofVertex(mark.carrier(), row) != null;
  }

  /**
   * An edge shows on a side if both its ends do, and it has not expired (D8). An epoch of the first
   * level has events at just the places where release 0.3.0 gives them (D11).
   */
  private Sides sidesOf(EdgeParts parts, boolean endsShowBefore, boolean endsShowAfter) {
    FeedRecord.Edge edge = parts.rows;
    Sides stored =
        new Sides(stateOf(edge.type(), edge.before()), stateOf(edge.type(), edge.after()));
    Sides shown = stored.only(endsShowBefore, endsShowAfter);
    if (!parts.ofFirstLevel) {
      return shown.only(isLive(edge.before(), parts.expiry), isLive(edge.after(), parts.expiry));
    }
    boolean isGiven =
        !stored.areSame()
            && (parts.kind == FeedKey.Kind.EDGE_DELETED ? endsShowBefore : endsShowAfter);
    return shown.only(isGiven, isGiven);
  }

  private static boolean isLive(@Nullable PropertyMap row, @Nullable Expiry expiry) {
    return row != null && (expiry == null || !expiry.hasExpired(row.get(expiry.property())));
  }

  private Sides sidesOf(VertexId vertex, FeedRecord.End end, Origin origin) {
    return new Sides(stateOf(vertex, end.before(), origin), stateOf(vertex, end.after(), origin));
  }

  /**
   * Names an end as a copy has it when the edge's event comes, which for a new edge is before the
   * vertex's update.
   */
  private ChangeEvent.Node end(VertexId vertex, Sides end, FeedKey.Kind kind, Origin origin) {
    return end.after == null || (end.before != null && kind == FeedKey.Kind.EDGE_CREATED)
        ? node(vertex, requireNonNull(end.before), end.after, origin)
        : node(vertex, end.after, end.before, origin);
  }

  private ChangeEvent.Node node(
      VertexId vertex, State state, @Nullable State other, Origin origin) {
    Map<String, Object> key = keyOf(vertex, origin);
    Map<String, List<Map<String, Object>>> keys = new LinkedHashMap<>();
    if (!key.isEmpty()) {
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
        hidesKeyOf(vertex, origin)
            ? ElementIds.opaque(vertex, catalog.idSecret())
            : ElementIds.of(vertex),
        state.labels(),
        keys,
        other == null || other.equals(state) ? null : node(vertex, other, null, origin));
  }

  /** The values of each key constraint of a label or type, where all of them show. */
  private List<Map<String, Object>> keysOf(boolean onEdges, int labelOrType, State state) {
    List<Map<String, Object>> keys = new ArrayList<>(0);
    for (CommitSchema.Key constraint : schema.keys()) {
      if (constraint.onEdges() == onEdges && constraint.labelOrType() == labelOrType) {
        Map<String, Object> key = new LinkedHashMap<>(state.properties());
        key.keySet()
            .retainAll(constraint.properties().stream().map(catalog.properties()::name).toList());
        if (key.size() == constraint.properties().size()) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  /** Empty if it has none that shows. */
  private Map<String, Object> keyOf(VertexId vertex, Origin origin) {
    Integer property = origin.keys().get(vertex.label());
    return property == null || hides(vertex.label(), property)
        ? Map.of()
        : Map.of(catalog.properties().name(property), vertex.keyValue());
  }

  private @Nullable State stateOf(VertexId vertex, @Nullable PropertyMap row, Origin origin) {
    IntPredicate shown = row == null ? null : visibility.ofVertex(vertex.label(), row);
    if (row == null || shown == null) {
      return null;
    }
    Map<String, Object> properties = properties(row, shown);
    properties.putAll(keyOf(vertex, origin));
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
