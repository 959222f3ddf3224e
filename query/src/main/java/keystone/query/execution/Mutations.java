package keystone.query.execution;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.NameLimits;
import keystone.model.value.EdgeValue;
import keystone.query.graph.Visibility;
import keystone.query.graph.WriteGuard;
import keystone.query.graph.WriteSet;
import keystone.query.result.Counter;
import org.jspecify.annotations.Nullable;

/**
 * Applies one statement's writes: to the transaction's write set, to what the statement knows of
 * its entities, and to its counters. It keeps the rules that a key never changes and that no edge
 * outlives either of its ends.
 */
public final class Mutations {
  private static final Counter[] COUNTERS = Counter.values();

  private final Execution execution;
  private final Entities entities;
  private final WriteSet writes;
  private final WriteGuard guard;
  private final UniqueValues unique;
  private final ExpiredWrites expired;
  private final long[] counts = new long[COUNTERS.length];
  // For each vertex deleted while it had edges, how many of its edge halves are left.
  private final Map<VertexId, Long> halvesLeft = new LinkedHashMap<>();

  // The edges of each vertex that has no key yet, which have to move with it.
  private final Map<VertexId, List<EdgeValue>> edgesOfKeyless = new HashMap<>();
  private final Set<VertexId> offeredKeys = new LinkedHashSet<>();

  // The stored vertices that merges have moved, each with the count of replacements until then.
  private final Map<CreationStamps.Stamped, Integer> moved = new HashMap<>();

  private @Nullable Long stamp;

  Mutations(Execution execution) {
    this.execution = execution;
    this.entities = execution.entities();
    this.writes = execution.graph().writes();
    this.guard = execution.graph().writeGuard();
    this.unique = new UniqueValues(execution);
    this.expired = new ExpiredWrites(execution);
    writes.beginStatement(entities::isNew);
  }

  public UniqueValues uniqueValues() {
    return unique;
  }

  /** Lets expressions read a vertex that {@link #createVertex} is about to be called for. */
  public void announceVertex(VertexId vertex, PropertyMap row) {
    guard.creating(vertex, row);
    if (halvesLeft.containsKey(vertex)) {
      throw new KeystoneException(
          ErrorCode.CONSTRAINT_VIOLATED,
          GqlStatus.EDGES_REMAIN,
          "A deleted node's key cannot be used again until its relationships have been deleted");
    }
    writes.ownSight().forget(vertex);
    entities.created(vertex, row);
  }

  /** A stand-in under which to create a vertex whose key the statement has yet to set. */
  public VertexId newKeyless(int label) {
    return entities.newKeyless(label);
  }

  /** Returns, and forgets, the vertices without a key whose key property has been set. */
  public List<VertexId> takeOfferedKeys() {
    if (offeredKeys.isEmpty()) {
      return List.of();
    }
    List<VertexId> taken =
        offeredKeys.stream().filter(vertex -> entities.key(vertex) != null).toList();
    offeredKeys.clear();
    return taken;
  }

  /** Moves a vertex and its edges from its stand-in to its key, which is known to be free. */
  public void giveKey(VertexId standIn, VertexId vertex) {
    PropertyMap row =
        entities.row(standIn).without(execution.catalog().keyProperty(vertex.label()));
    Replacements replacements = entities.replacements;
    List<EdgeValue> edges =
        Objects.requireNonNullElse(edgesOfKeyless.remove(standIn), List.<EdgeValue>of()).stream()
            .filter(edge -> !entities.isDeleted(edge))
            .distinct()
            .map(edge -> replacements.edge(edge, replacements.count()))
            .toList();
    edges.forEach(edge -> writes.deleteEdge(edge.start(), edge.type(), edge.end(), edge.id()));
    writes.forget(standIn);
    announceVertex(vertex, row);
    entities.keyGiven(standIn, vertex);
    unique.forget(standIn);
    unique.creating(vertex);
    writes.putVertex(vertex, keyedRow(vertex, row));
    for (EdgeValue old : edges) {
      EdgeValue edge = replacements.edge(old, replacements.count());
      unique.moved(edge);
      writes.addEdge(edge.start(), edge.type(), edge.end(), edge.id(), entities.row(edge));
      expired.note(edge, entities.row(edge));
    }
  }

  /** Creates an announced vertex that is known to be absent. Its row includes its marks. */
  public void createVertex(VertexId vertex, PropertyMap row) {
    int marks = 0;
    for (int i = 0; i < row.size(); i++) {
      String name = execution.catalog().properties().name(row.keyAt(i));
      if (LabelMarks.isMark(name)) {
        LabelMarks.requireNoKey(LabelMarks.labelOf(name), execution.catalog());
        marks++;
      }
    }
    boolean keyed = execution.catalog().key(vertex.label()) != null && !entities.isKeyless(vertex);
    if (keyed) {
      writes.putVertex(vertex, keyedRow(vertex, row));
    } else {
      // After a release, a generated key may be that of a deleted vertex.
      writes.putVertex(vertex, execution.catalog().hadKey(vertex.label()) ? stamped(row) : row);
    }
    unique.creating(vertex);
    count(Counter.NODES_CREATED, 1);
    count(Counter.LABELS_ADDED, marks + (vertex.label() == Catalog.UNLABELLED ? 0 : 1));
    count(Counter.PROPERTIES_SET, row.size() - marks + (keyed ? 1 : 0));
  }

  /**
   * Deletes a vertex that has no edges, and creates a bare one in its place, under a key that is
   * known to be free.
   *
   * @param labels those that the successor is to get. The vertex ends with them too (K13)
   */
  public void move(VertexId vertex, VertexId successor, Collection<String> labels) {
    if (!entities.isNew(vertex)) {
      String carrier = execution.catalog().labels().name(vertex.label());
      for (String label : labels) {
        if (!entities.labels(vertex).contains(label)
            && !LabelMarks.hasKey(label, execution.catalog())) {
          writes.patchVertex(vertex, withMark(PropertyMap.EMPTY, carrier, label, true));
        }
      }
      long own = CreationStamps.stampOf(vertex, entities.row(vertex), execution.catalog());
      moved.put(new CreationStamps.Stamped(vertex, own), entities.replacements.count());
    }
    delete(vertex, 0);
    announceVertex(successor, PropertyMap.EMPTY);
    createVertex(successor, PropertyMap.EMPTY);
    entities.replacements.moved(vertex, successor);
  }

  /** What the statement's later transactions must know of this one's merges. */
  public Moves moves() {
    Moves moves = new Moves();
    moved.forEach((from, since) -> {
      VertexId to = entities.replacements.vertex(from.vertex(), since);
      if (stamp != null && !entities.isDeleted(to)) {
        moves.add(from.packed(), new CreationStamps.Stamped(to, stamp).packed());
      }
    });
    Replacements replacements = entities.replacements;
    replacements
        .movedEdges()
        .forEach((from, to) ->
            moves.add(
                from,
                Vertices.replaced(to, end -> replacements.vertex(end, replacements.count()))));
    return moves;
  }

  public void createEdge(EdgeValue edge) {
    if (entities.isDeleted(edge.start()) || entities.isDeleted(edge.end())) {
      throw Entities.deleted("node");
    }
    guard.creating(edge);
    unique.creating(edge);
    writes.addEdge(edge.start(), edge.type(), edge.end(), edge.id(), edge.properties());
    noteValues(edge, edge.properties());
    expired.note(edge, edge.properties());
    noteIfKeyless(edge.start(), edge);
    noteIfKeyless(edge.end(), edge);
    count(Counter.RELATIONSHIPS_CREATED, 1);
    count(Counter.PROPERTIES_SET, edge.properties().size());
  }

  /**
   * Sets properties, and removes those whose value is null. Reads the vertex only to remove. The
   * vertex is held even if nothing changes, since applications write to a vertex to lock it. One
   * that is deleted is left alone.
   *
   * @param replace whether the properties that the patch does not name are removed too
   */
  public void update(VertexId vertex, PropertyMap patch, boolean replace) {
    if (entities.isDeleted(vertex)) {
      return;
    }
    guard.updating(vertex, entities::labels, patch);
    PropertyMap stored = withoutKey(vertex, patch, replace);
    count(Counter.PROPERTIES_SET, patch.size() - stored.size());
    if (replace || removesAny(stored)) {
      PropertyMap row =
          replace
              ? entities.row(vertex)
              : entities.partOfRow(
                  vertex,
                  () ->
                      IntStream.range(0, patch.size())
                          .filter(i -> patch.valueAt(i) == null)
                          .map(patch::keyAt));
      int key =
          entities.isKeyless(vertex)
              ? Catalog.UNKNOWN
              : execution.catalog().keyProperty(vertex.label());
      stored =
          effective(row, stored, property -> replace && !isHidden(property) && property != key);
      guard.updating(vertex, entities::labels, stored);
    }
    if (stored.size() == 0) {
      writes.noteLock();
    }
    unique.patching(vertex, stored);
    writes.patchVertex(vertex, stored);
    Visibility visibility = execution.graph().visibility();
    for (int i = 0; visibility.hidesAnything() && i < stored.size(); i++) {
      if (visibility.mayHide(vertex.label(), stored.keyAt(i)) && !entities.isNew(vertex)) {
        writes.noteValue(vertex, stored.keyAt(i));
      }
    }
    entities.patched(vertex, stored);
    count(Counter.PROPERTIES_SET, stored.size());
  }

  /** As for a vertex. */
  public void update(EdgeValue edge, PropertyMap patch, boolean replace) {
    if (entities.isDeleted(edge) || expired.wentWithAnEnd(edge)) {
      return;
    }
    PropertyMap before = entities.row(edge);
    PropertyMap changes = effective(before, patch, _ -> replace);
    guard.updating(edge, patch.then(changes));
    if (changes.size() == 0) {
      writes.noteLock();
    }
    unique.patching(edge, changes);
    PropertyMap after = before.patched(changes);
    writes.replaceEdge(edge.start(), edge.type(), edge.end(), edge.id(), after.unredacted());
    noteValues(edge, changes);
    entities.changed(edge, after);
    expired.note(edge, before, after);
    count(Counter.PROPERTIES_SET, changes.size());
  }

  /** Adds labels or removes them. The vertex is held even if nothing changes. */
  public void relabel(VertexId vertex, List<String> labels, boolean present) {
    entities.checkNotDeleted(vertex);
    String carrier = execution.catalog().labels().name(vertex.label());
    PropertyMap patch = PropertyMap.EMPTY;
    for (String label : labels) {
      if (entities.labels(vertex).contains(label) != present) {
        if (present) {
          guard.gaining(vertex, entities.labels(vertex), label);
        }
        if (LabelMarks.hasKey(label, execution.catalog())) {
          // A write that is forbidden must not release the key.
          guard.relabelling(vertex, label, present);
          LabelMarks.requireNoKey(label, execution.catalog());
        }
        patch = withMark(patch, carrier, label, present);
      }
      guard.relabelling(vertex, label, present);
    }
    if (patch.size() == 0) {
      writes.noteLock();
    } else if (execution.graph().visibility().goesByMarks(vertex.label())
        && !entities.isNew(vertex)) {
      writes.noteRelabelling(vertex, patch);
    }
    unique.patching(vertex, patch);
    writes.patchVertex(vertex, patch);
    entities.patched(vertex, patch);
    count(present ? Counter.LABELS_ADDED : Counter.LABELS_REMOVED, patch.size());
  }

  /** Deletes an edge, unless this statement already has. */
  public void delete(EdgeValue edge) {
    unique.changing(edge);
    if (entities.markDeleted(edge)) {
      guard.deleting(edge);
      writes.deleteEdge(edge.start(), edge.type(), edge.end(), edge.id());
      halvesLeft.computeIfPresent(edge.start(), this::oneHalfLess);
      halvesLeft.computeIfPresent(edge.end(), this::oneHalfLess);
      count(Counter.RELATIONSHIPS_DELETED, 1);
    }
  }

  /**
   * Deletes a vertex, unless this statement already has.
   *
   * @param halves how many edge halves it still stores; the statement must go on to delete them
   */
  public void delete(VertexId vertex, long halves) {
    unique.changing(vertex);
    if (markDeleted(vertex)) {
      expired.takeAt(vertex).forEach(this::delete);
      writes.deleteVertex(vertex);
      if (halves > 0) {
        halvesLeft.put(vertex, halves);
      }
      count(Counter.NODES_DELETED, 1);
    }
  }

  /** Has a vertex and all its edges deleted after the statement commits. */
  public void deleteInStages(VertexId vertex) {
    if (markDeleted(vertex)) {
      guard.deletingAnyEdge();
      expired.takeAt(vertex).forEach(this::delete);
      execution.graph().deleteInStages(vertex);
      count(Counter.NODES_DELETED, 1);
    }
  }

  Map<Counter, Long> complete() {
    for (VertexId standIn : entities.keyless()) {
      if (!entities.isDeleted(standIn)) {
        throw entities.needsKey(standIn, "by the end of the statement that creates it");
      }
      writes.forget(standIn);
    }
    entities.requireKeysAreBack();
    if (!halvesLeft.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.CONSTRAINT_VIOLATED,
          GqlStatus.EDGES_REMAIN,
          "Cannot delete a node that still has relationships. Delete them in the same statement,"
              + " or use DETACH DELETE.");
    }
    count(Counter.RELATIONSHIPS_EXPIRED, expired.judge());
    unique.settle();
    writes.endStatement();
    Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    for (Counter counter : COUNTERS) {
      if (counts[counter.ordinal()] != 0) {
        counters.put(counter, counts[counter.ordinal()]);
      }
    }
    return counters;
  }

  private @Nullable Long oneHalfLess(VertexId vertex, long halves) {
    long left = halves > 1 ? halves - 1 : expired.miscountedHalves(vertex);
    return left == 0 ? null : left;
  }

  private boolean markDeleted(VertexId vertex) {
    if (!entities.isDeleted(vertex)) {
      guard.deleting(vertex, entities::labels);
    }
    Catalog catalog = execution.catalog();
    if (catalog.key(vertex.label()) != null
        && CreationStamps.token(catalog) == Catalog.UNKNOWN
        && NameLimits.hasRoomFor(catalog.properties(), LabelMarks.CREATION_STAMP)) {
      execution.graph().createStampToken();
    }
    return entities.markDeleted(vertex);
  }

  private void noteValues(EdgeValue edge, PropertyMap values) {
    Visibility visibility = execution.graph().visibility();
    for (int i = 0; visibility.hidesAnything() && i < values.size(); i++) {
      if (!visibility.showsEdges(edge.type(), values.keyAt(i))) {
        writes.noteValue(edge.id(), values.keyAt(i));
      }
    }
  }

  private void noteIfKeyless(VertexId end, EdgeValue edge) {
    if (entities.isKeyless(end)) {
      edgesOfKeyless.computeIfAbsent(end, _ -> new ArrayList<>()).add(edge);
    }
  }

  private PropertyMap withMark(PropertyMap patch, String carrier, String label, boolean present) {
    return patch.with(markToken(carrier, label), present == label.equals(carrier) ? null : true);
  }

  private int markToken(String carrier, String label) {
    String name = LabelMarks.name(carrier, label);
    if (execution.names().property(name) == Catalog.UNKNOWN) {
      execution.graph().createTokens(List.of(), List.of(), List.of(name));
    }
    return execution.names().property(name);
  }

  /** The row of a new vertex with a key. It repeats one that is being released (U13). */
  private PropertyMap keyedRow(VertexId vertex, PropertyMap row) {
    Catalog catalog = execution.catalog();
    return stamped(
        catalog.successorOfKey(vertex.label()) == null
            ? row
            : row.with(catalog.keyProperty(vertex.label()), vertex.keyValue()));
  }

  /** A statement's vertices share one stamp. */
  private PropertyMap stamped(PropertyMap row) {
    int token = CreationStamps.token(execution.catalog());
    if (token == Catalog.UNKNOWN) {
      return row;
    }
    stamp = stamp != null ? stamp : execution.graph().newId();
    return row.with(token, stamp);
  }

  private boolean isHidden(int property) {
    return LabelMarks.isHidden(execution.catalog().properties().name(property));
  }

  private void count(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  private PropertyMap withoutKey(VertexId vertex, PropertyMap patch, boolean replace) {
    int key = execution.catalog().keyProperty(vertex.label());
    if (entities.isKeyless(vertex)) {
      offeredKeys.add(vertex);
      return patch;
    }
    if (key == Catalog.UNKNOWN || (!replace && patch.indexOf(key) < 0)) {
      return patch;
    }
    boolean removesHidden = patch.get(key) == null && !execution.showsKey(vertex.label());
    if (removesHidden) {
      return patch.only(property -> property != key);
    }
    Object value = patch.get(key);
    if (entities.setKeyRemoved(vertex, value == null) && patch.indexOf(key) < 0) {
      guard.updating(vertex, entities::labels, PropertyMap.EMPTY.with(key, null));
      count(Counter.PROPERTIES_SET, 1);
    }
    if (value != null && !vertex.equals(execution.vertexOfKey(vertex.label(), value))) {
      throw entities.keyCannotChange(vertex);
    }
    return patch.only(property -> property != key);
  }

  private static boolean removesAny(PropertyMap patch) {
    for (int i = 0; i < patch.size(); i++) {
      if (patch.valueAt(i) == null) {
        return true;
      }
    }
    return false;
  }

  /** The patch with a removal of each property that goes, and of none that was absent. */
  private static PropertyMap effective(PropertyMap row, PropertyMap patch, IntPredicate replaced) {
    PropertyMap effective = PropertyMap.EMPTY.patched(patch);
    for (int i = 0; i < row.size(); i++) {
      int property = row.keyAt(i);
      if (patch.get(property) == null
          && (replaced.test(property) || patch.indexOf(property) >= 0)) {
        effective = effective.with(property, null);
      }
    }
    return effective;
  }
}
