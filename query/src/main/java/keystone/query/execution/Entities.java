package keystone.query.execution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Tokens;
import keystone.model.column.Column;
import keystone.model.column.VertexColumn;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;
import keystone.query.graph.Footprint;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * The current properties of vertices and edges that the planner could not trace to a read: those
 * inside lists and paths, those being returned whole, and all that a statement has written.
 *
 * <p>A vertex value is only an id, so its row is fetched, a batch at a time, and remembered. An
 * edge value carries its properties as they were read, so only the statement's changes are kept
 * here.
 */
public final class Entities {
  private static final int REMEMBERED_VERTICES = 8 * Batch.ROWS;
  private static final int REMEMBERED_BYTES = 32 << 20;
  private static final int ENTRY_BYTES = 96;
  private static final ReadSpec WHOLE_ROWS =
      new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));

  final Replacements replacements = new Replacements();

  private final Execution execution;
  private final Memory.Reservation memory;
  private final Map<VertexId, PropertyMap> vertexRows = new HashMap<>();
  // Never forgotten: a new vertex can be read before it is in the write set, which counts its
  // memory.
  private final Map<VertexId, PropertyMap> createdRows = new HashMap<>();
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

  /** Null unless rows are fetched in parts. */
  private final @Nullable RowParts parts;

  Entities(Execution execution) {
    this.execution = execution;
    this.memory = execution.reserve();
    this.parts = execution.fetchesRowsInParts() ? new RowParts(execution, memory) : null;
  }

  /** Fetches, in one round, the vertices in these columns that are not yet known. */
  public void load(Column... columns) {
    List<VertexId> vertices = new ArrayList<>();
    for (Column column : columns) {
      for (int row = 0; row < column.size(); row++) {
        if (column.value(row) instanceof VertexId vertex) {
          vertices.add(vertex);
        }
      }
      if (parts != null) {
        // Each column is likely to be asked for other properties.
        load(vertices);
        vertices.clear();
      }
    }
    load(vertices);
  }

  /**
   * Fetches those of these vertices that are not yet known, in one round for each batch of them. If
   * rows are fetched in parts, that waits for their use.
   */
  public void load(List<VertexId> vertices) {
    if (parts == null) {
      inBatches(vertices, this::fetch);
    } else {
      inBatches(
          vertices,
          some -> {
            // Whether a write is blind does not depend on how its rows are fetched.
            execution.graph().writes().noteRead(WHOLE_ROWS, columnOf(some));
            parts.expect(some);
          });
    }
  }

  /** Makes room for those that are not yet known, and hands them over. */
  private void inBatches(List<VertexId> vertices, Consumer<List<VertexId>> taker) {
    if (missingAmong(vertices).isEmpty()) {
      return;
    }
    makeRoom();
    List<VertexId> missing = List.copyOf(new LinkedHashSet<>(missingAmong(vertices)));
    for (int from = 0; from < missing.size(); from += Batch.ROWS) {
      taker.accept(missing.subList(from, Math.min(missing.size(), from + Batch.ROWS)));
    }
  }

  private void fetch(List<VertexId> vertices) {
    try (Read read = execution.open(WHOLE_ROWS, ReadInput.of(columnOf(vertices)))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          remember(vertices.get(rows.input(group)), rows.wholeRows().get(group));
        }
      }
    }
  }

  static VertexColumn columnOf(List<VertexId> vertices) {
    return VertexColumn.of(vertices.toArray(VertexId[]::new));
  }

  /** As {@link #load}, for vertices that may no longer exist. */
  void loadOrMarkDeleted(List<VertexId> vertices) {
    // What is known already may be forgotten to make room, and is not missing for that.
    List<VertexId> missing = missingAmong(vertices);
    inBatches(missing, this::fetch);
    missing.stream().filter(this::isMissing).forEach(this::markGone);
  }

  private List<VertexId> missingAmong(List<VertexId> vertices) {
    List<VertexId> missing = new ArrayList<>();
    for (VertexId vertex : vertices) {
      if (isMissing(vertex)) {
        missing.add(vertex);
      }
    }
    return missing;
  }

  private boolean isMissing(VertexId vertex) {
    return known(vertex) == null && !isDeleted(vertex);
  }

  private @Nullable PropertyMap known(VertexId vertex) {
    PropertyMap created = createdRows.get(vertex);
    return created != null ? created : vertexRows.get(vertex);
  }

  /**
   * Forgets the rows that were read if there are many. Called before a batch of them is remembered.
   */
  public void makeRoom() {
    if (vertexRows.size() > REMEMBERED_VERTICES || memory.bytes() > REMEMBERED_BYTES) {
      vertexRows.clear();
      if (parts != null) {
        parts.clear();
      }
      memory.release();
    }
  }

  /** Notes a vertex's current row. */
  public void remember(VertexId vertex, PropertyMap row) {
    if (vertexRows.put(vertex, row) == null) {
      memory.grow(ENTRY_BYTES + Footprint.of(row));
    }
  }

  /** A vertex's stored properties, which leave out its key. Fetches them if need be. */
  public PropertyMap row(VertexId vertex) {
    if (isMissing(vertex)) {
      inBatches(parts == null ? List.of(vertex) : parts.batchOf(vertex), this::fetch);
    }
    PropertyMap row = known(vertex);
    if (row == null && !goneVertices.contains(vertex)) {
      throw deleted("node");
    }
    return row == null ? PropertyMap.EMPTY : row;
  }

  /**
   * For a caller that looks only at these properties, in ascending order. Others may be left out.
   */
  PropertyMap partOfRow(VertexId vertex, Supplier<IntStream> properties) {
    return rowOr(vertex, some -> some.with(vertex, properties.get().toArray()));
  }

  /** The vertex's row, or just a part of it if rows are fetched so. */
  private PropertyMap rowOr(VertexId vertex, Function<RowParts, @Nullable PropertyMap> part) {
    if (parts == null || !isMissing(vertex)) {
      return row(vertex);
    }
    load(List.of(vertex));
    PropertyMap found = part.apply(parts);
    return found == null ? row(vertex) : found;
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
    return new KeystoneException(
        ErrorCode.CONSTRAINT_VIOLATED,
        "Property `%s` is the key of `%s` nodes, so it cannot be changed or removed"
            .formatted(
                catalog.properties().name(catalog.keyProperty(vertex.label())),
                catalog.labels().name(vertex.label())));
  }

  /** Whether this statement has created it. */
  boolean isNew(VertexId vertex) {
    return createdRows.containsKey(vertex);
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
    return new KeystoneException(
        ErrorCode.CONSTRAINT_VIOLATED,
        "A `%s` node must have the property `%s`, its key, %s"
            .formatted(
                catalog.labels().name(vertex.label()),
                catalog.properties().name(catalog.keyProperty(vertex.label())),
                when));
  }

  public @Nullable Object property(VertexId vertex, int property) {
    return isKey(vertex, property) && !isDeleted(vertex)
        ? vertex.keyValue()
        : rowOr(vertex, some -> some.with(vertex, property)).get(property);
  }

  /** A vertex's labels. Fetches its row if need be. */
  public List<String> labels(VertexId vertex) {
    return goneVertices.contains(vertex)
        ? List.of()
        : LabelMarks.labelsOf(
            vertex.label(), rowOr(vertex, some -> some.withMarks(vertex)), execution.catalog());
  }

  /** All of a vertex's properties by name, its key among them. */
  public Map<String, Object> properties(VertexId vertex) {
    Map<String, Object> named = new LinkedHashMap<>();
    int key = execution.catalog().keyProperty(vertex.label());
    if (isKey(vertex, key) && !isDeleted(vertex)) {
      named.put(execution.catalog().properties().name(key), vertex.keyValue());
    }
    return addNamed(row(vertex), named);
  }

  public Map<String, Object> properties(EdgeValue edge) {
    return addNamed(row(edge), new LinkedHashMap<>());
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
    createdRows.put(vertex, row);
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
            .filter(vertex -> execution.catalog().key(vertex.label()) != null)
            .toList();
    load(keyed);
    for (VertexId vertex : keyed) {
      // This transaction's own vertices share a stamp, and no other has seen them.
      stampsOfDeleted.put(
          vertex,
          createdRows.containsKey(vertex)
              ? execution.graph().newId()
              : CreationStamps.stampIn(row(vertex), execution.catalog()));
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
    createdRows.remove(standIn);
    replacements.keyGiven(standIn, vertex);
  }

  private VertexId newStandIn(int label) {
    return VertexId.of(label, "\0stand-in " + execution.graph().newId());
  }

  void patched(VertexId vertex, PropertyMap patch) {
    vertexRows.computeIfPresent(vertex, (_, row) -> row.patched(patch));
    createdRows.computeIfPresent(vertex, (_, row) -> row.patched(patch));
    if (parts != null) {
      parts.patched(vertex, patch);
    }
  }

  void changed(EdgeValue edge, PropertyMap row) {
    changedEdges.put(edge.id(), row);
  }

  boolean markDeleted(VertexId vertex) {
    vertexRows.remove(vertex);
    createdRows.remove(vertex);
    keyRemoved.remove(vertex);
    return deletedVertices.add(vertex);
  }

  boolean markDeleted(EdgeValue edge) {
    return deletedEdges.add(edge.id());
  }

  private void markGone(VertexId vertex) {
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
