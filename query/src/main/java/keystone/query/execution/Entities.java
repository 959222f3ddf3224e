package keystone.query.execution;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.KeyInTheWay;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.column.Column;
import keystone.model.read.Filter;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeValue;
import org.jspecify.annotations.Nullable;

/**
 * The current properties of vertices and edges that the planner could not trace to a read: those
 * inside lists and paths, those being returned whole, and all that a statement has written.
 *
 * <p>A vertex value is only an id, so its row comes from {@link VertexRows}. An edge value carries
 * its properties as they were read, so only the statement's changes are kept here.
 */
public final class Entities {
  final Replacements replacements = new Replacements();

  private final Execution execution;
  private final VertexRows rows;
  // Stand-ins for new vertices that have yet to be given their keys.
  private final Set<VertexId> keyless = new HashSet<>();
  // Vertices whose key the statement has removed, and must set again before it ends.
  private final Set<VertexId> keyRemoved = new HashSet<>();
  private final Set<VertexId> deletedVertices = new HashSet<>();
  private final Map<CreationStamps.Stamped, VertexId> predecessors = new HashMap<>();
  // What tells each deleted vertex from others that had its key, while values may leave with them.
  private final Map<VertexId, Long> stampsOfDeleted = new HashMap<>();
  private final Map<Long, PropertyMap> changedEdges = new HashMap<>();
  private final Set<Long> deletedEdges = new HashSet<>();
  // Those of the deleted that were gone before this transaction. They read as empty, as in Neo4j.
  private final Set<VertexId> goneVertices = new HashSet<>();
  private final Set<Long> goneEdges = new HashSet<>();
  private boolean keepsStamps;
  private @Nullable Diagram diagram;

  Entities(Execution execution) {
    this.execution = execution;
    this.rows = VertexRows.of(execution, deletedVertices);
  }

  public Diagram diagram() {
    diagram = diagram == null ? new Diagram(execution) : diagram;
    return diagram;
  }

  /** The properties of an element of the {@link #diagram}, and null for any other value. */
  public @Nullable Map<String, Object> inDiagram(@Nullable Object value) {
    return diagram == null ? null : diagram.propertiesOf(value);
  }

  /** As {@link #load(List)}, for the vertices in these columns. */
  public void load(Column... columns) {
    rows.load(columns);
  }

  /**
   * Fetches those of these vertices that are not yet known, in one round for each batch of them. If
   * rows are fetched in parts, that waits for their use.
   */
  public void load(List<VertexId> vertices) {
    rows.load(vertices);
  }

  /** As {@link #load}, for vertices that may no longer exist. */
  void loadOrMarkDeleted(List<VertexId> vertices) {
    // What is known already may be forgotten to make room, and is not missing for that.
    List<VertexId> missing = rows.missingAmong(vertices);
    rows.loadWhole(missing);
    missing.stream().filter(rows::isMissing).forEach(this::markGone);
  }

  /**
   * Forgets the rows that were read if there are many. Called before a batch of them is remembered.
   */
  public void makeRoom() {
    rows.makeRoom();
  }

  /** Notes a vertex's current row. */
  public void remember(VertexId vertex, PropertyMap row) {
    rows.remember(vertex, row);
  }

  /** A vertex's stored properties, which leave out its key. Fetches them if need be. */
  public PropertyMap row(VertexId vertex) {
    return readable(vertex, rows.whole(vertex));
  }

  /**
   * For a caller that looks only at these properties, in ascending order. Others may be left out.
   */
  PropertyMap partOfRow(VertexId vertex, Supplier<IntStream> properties) {
    return readable(vertex, rows.with(vertex, properties));
  }

  private PropertyMap readable(VertexId vertex, @Nullable PropertyMap row) {
    if (row == null && !goneVertices.contains(vertex)) {
      throw deleted("node");
    }
    if (row != null && !keyRemoved.isEmpty() && keyRemoved.contains(vertex)) {
      // The row has a copy while the key is being released (U13).
      int key = execution.catalog().keyProperty(vertex.label());
      return row.only(property -> property != key);
    }
    return row == null ? PropertyMap.EMPTY : row;
  }

  public PropertyMap row(EdgeValue edge) {
    if (goneEdges.contains(edge.id())) {
      return PropertyMap.EMPTY;
    }
    if (isDeleted(edge)) {
      throw deleted("relationship");
    }
    return changedEdges.getOrDefault(edge.id(), edge.properties());
  }

  public boolean isKey(VertexId vertex, int property) {
    return property != Catalog.UNKNOWN
        && property == execution.catalog().keyProperty(vertex.label())
        && !lacksKey(vertex)
        && execution.showsKey(vertex.label());
  }

  /** Whether it is a new vertex of a label with a key, and does not have one yet. */
  public boolean isKeyless(VertexId vertex) {
    return !keyless.isEmpty() && keyless.contains(vertex);
  }

  private boolean lacksKey(VertexId vertex) {
    return isKeyless(vertex) || (!keyRemoved.isEmpty() && keyRemoved.contains(vertex));
  }

  /** Returns whether that changes anything. */
  boolean setKeyRemoved(VertexId vertex, boolean removed) {
    return removed ? keyRemoved.add(vertex) : keyRemoved.remove(vertex);
  }

  /** Comes at the statement's end, and before a search by keys, which would find a removed one. */
  void requireKeysAreBack() {
    if (!keyRemoved.isEmpty()) {
      throw keyCannotChange(keyRemoved.iterator().next());
    }
  }

  void requireKeyIsBack(VertexId vertex) {
    if (!keyRemoved.isEmpty() && keyRemoved.contains(vertex)) {
      throw keyCannotChange(vertex);
    }
  }

  KeystoneException keyCannotChange(VertexId vertex) {
    Catalog catalog = execution.catalog();
    return new KeyInTheWay(
        Objects.requireNonNull(catalog.key(vertex.label())),
        "Property `%s` is the key of `%s` nodes, so it cannot be changed or removed"
            .formatted(
                catalog.properties().name(catalog.keyProperty(vertex.label())),
                catalog.labels().name(vertex.label())));
  }

  /** Whether this statement has created it. */
  boolean isNew(VertexId vertex) {
    return rows.isNew(vertex);
  }

  public boolean hasKeyless() {
    return !keyless.isEmpty();
  }

  /**
   * The key of a vertex whose label has one. A deleted vertex loses it with its other properties.
   */
  public @Nullable Object key(VertexId vertex) {
    return lacksKey(vertex) || (hasDeletedVertices() && isDeleted(vertex))
        ? row(vertex).get(execution.catalog().keyProperty(vertex.label()))
        : execution.showsKey(vertex.label()) ? vertex.keyValue() : null;
  }

  /** The vertex from which a value's id is made. */
  public VertexId identified(VertexId vertex) {
    if (isKeyless(vertex) && !isDeleted(vertex)) {
      throw needsKey(vertex, "before its id is used");
    }
    return replacements.original(vertex);
  }

  /** Whether storage nodes know every vertex by its real key, and none by a stand-in. */
  public boolean haveTheirKeys() {
    return keyless.isEmpty() && keyRemoved.isEmpty();
  }

  /** Storage nodes would test a stand-in as if it were the key. */
  void checkKeysCanBeTested(ReadSpec spec) {
    if (!haveTheirKeys()
        && spec instanceof ReadSpec.Scan scan
        && spec.filters().stream().anyMatch(filter -> filter.property() == Filter.KEY)) {
      requireKeysAreBack();
      for (VertexId vertex : keyless) {
        if (vertex.label() == scan.label() && !isDeleted(vertex)) {
          throw needsKey(vertex, "before nodes are sought by it");
        }
      }
    }
  }

  KeystoneException needsKey(VertexId vertex, String when) {
    Catalog catalog = execution.catalog();
    return new KeyInTheWay(
        Objects.requireNonNull(catalog.key(vertex.label())),
        "A `%s` node must have the property `%s`, its key, %s"
            .formatted(
                catalog.labels().name(vertex.label()),
                catalog.properties().name(catalog.keyProperty(vertex.label())),
                when));
  }

  public @Nullable Object property(VertexId vertex, int property) {
    return isKey(vertex, property) && !isDeleted(vertex)
        ? vertex.keyValue()
        : readable(vertex, rows.with(vertex, property)).get(property);
  }

  /** A vertex's labels. Fetches its row if need be. */
  public List<String> labels(VertexId vertex) {
    return goneVertices.contains(vertex)
        ? diagram().labelsOf(vertex)
        : LabelMarks.labelsOf(
            vertex.label(), readable(vertex, rows.withMarks(vertex)), execution.catalog());
  }

  /** All of a vertex's properties by name, its key among them. */
  public Map<String, Object> properties(VertexId vertex) {
    Map<String, Object> drawn = inDiagram(vertex);
    if (drawn != null) {
      return drawn;
    }
    Map<String, Object> named = new LinkedHashMap<>();
    int key = execution.catalog().keyProperty(vertex.label());
    if (isKey(vertex, key) && !isDeleted(vertex)) {
      named.put(execution.catalog().properties().name(key), vertex.keyValue());
    }
    return addNamed(row(vertex), named);
  }

  public Map<String, Object> properties(EdgeValue edge) {
    Map<String, Object> drawn = inDiagram(edge);
    return drawn != null ? drawn : addNamed(row(edge), new LinkedHashMap<>());
  }

  /** The properties of a vertex or an edge as a map. Any other value is returned as it is. */
  public @Nullable Object asMap(@Nullable Object value) {
    return switch (value) {
      case VertexId vertex -> properties(vertex);
      case EdgeValue edge -> properties(edge);
      case null, default -> value;
    };
  }

  /** Refuses a value that is a deleted vertex. */
  public void checkNotDeleted(@Nullable Object value) {
    if (value instanceof VertexId vertex && isDeleted(vertex)) {
      throw deleted("node");
    }
  }

  /** Throws if this transaction, and no earlier batch, has deleted the end of a search. */
  public void checkSearchable(@Nullable Object end) {
    if (end instanceof VertexId vertex && isDeleted(vertex) && !goneVertices.contains(vertex)) {
      throw new KeystoneException(
          ErrorCode.ENTITY_NOT_FOUND,
          GqlStatus.CONFLICTING_STATE,
          "An end of the shortest path has been deleted in this transaction");
    }
  }

  public boolean hasDeletedVertices() {
    return !deletedVertices.isEmpty();
  }

  public boolean isDeleted(VertexId vertex) {
    return deletedVertices.contains(vertex);
  }

  public boolean isDeleted(EdgeValue edge) {
    return deletedEdges.contains(edge.id());
  }

  void created(VertexId vertex, PropertyMap row) {
    if (deletedVertices.remove(vertex)) {
      VertexId standIn = newStandIn(vertex.label());
      deletedVertices.add(standIn);
      if (goneVertices.remove(vertex)) {
        goneVertices.add(standIn);
      }
      replacements.keyReused(vertex, standIn);
      Long stamp = stampsOfDeleted.remove(vertex);
      if (stamp != null) {
        stampsOfDeleted.put(standIn, stamp);
      }
    }
    rows.created(vertex, row);
  }

  /** What stands for a vertex that was deleted before the transaction. */
  VertexId standInFor(CreationStamps.Stamped deleted) {
    return predecessors.computeIfAbsent(
        deleted,
        _ -> {
          VertexId standIn = newStandIn(deleted.vertex().label());
          markGone(standIn);
          replacements.standsFor(standIn, deleted.vertex());
          stampsOfDeleted.put(standIn, deleted.stamp());
          return standIn;
        });
  }

  /** Says that values will leave this transaction, so that {@link #prepareToDelete} has work. */
  public void keepStampsOfDeleted() {
    keepsStamps = true;
  }

  /** Notes the stamps of vertices that are about to be deleted, in at most one round. */
  public void prepareToDelete(List<VertexId> vertices) {
    if (!keepsStamps) {
      return;
    }
    List<VertexId> keyed =
        vertices.stream()
            .filter(vertex -> execution.catalog().hasOrHadKey(vertex.label()))
            .toList();
    load(keyed);
    for (VertexId vertex : keyed) {
      // This transaction's own vertices share a stamp, and no other has seen them.
      stampsOfDeleted.put(
          vertex,
          rows.isNew(vertex)
              ? execution.graph().newId()
              : CreationStamps.stampOf(vertex, row(vertex), execution.catalog()));
    }
  }

  @Nullable Long stampOfDeleted(VertexId vertex) {
    return stampsOfDeleted.get(vertex);
  }

  VertexId newKeyless(int label) {
    VertexId standIn = newStandIn(label);
    keyless.add(standIn);
    return standIn;
  }

  Set<VertexId> keyless() {
    return keyless;
  }

  void keyGiven(VertexId standIn, VertexId vertex) {
    keyless.remove(standIn);
    rows.forgetCreated(standIn);
    replacements.keyGiven(standIn, vertex);
  }

  private VertexId newStandIn(int label) {
    return VertexId.of(label, "\0stand-in " + execution.graph().newId());
  }

  void patched(VertexId vertex, PropertyMap patch) {
    rows.patched(vertex, patch);
  }

  void changed(EdgeValue edge, PropertyMap row) {
    changedEdges.put(edge.id(), row);
  }

  boolean markDeleted(VertexId vertex) {
    rows.remove(vertex);
    keyRemoved.remove(vertex);
    return deletedVertices.add(vertex);
  }

  boolean markDeleted(EdgeValue edge) {
    return deletedEdges.add(edge.id());
  }

  void markGone(VertexId vertex) {
    markDeleted(vertex);
    goneVertices.add(vertex);
  }

  void markGone(EdgeValue edge) {
    markDeleted(edge);
    goneEdges.add(edge.id());
  }

  static KeystoneException deleted(String kind) {
    return new KeystoneException(
        ErrorCode.ENTITY_NOT_FOUND, "The " + kind + " has been deleted in this transaction");
  }

  private Map<String, Object> addNamed(PropertyMap row, Map<String, Object> named) {
    Tokens names = execution.catalog().properties();
    for (int i = 0; i < row.size(); i++) {
      String name = names.name(row.keyAt(i));
      if (!LabelMarks.isHidden(name)) {
        named.put(name, Objects.requireNonNull(row.valueAt(i)));
      }
    }
    return named;
  }
}
