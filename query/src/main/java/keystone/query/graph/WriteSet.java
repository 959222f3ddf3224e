package keystone.query.graph;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import keystone.model.Direction;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's buffered changes, by vertex, with repeated writes of one element merged.
 *
 * <p>It also decides the hold of a property write: shared if the transaction {@link #isBlind}, and
 * otherwise exclusive. Belongs to the transaction's fiber.
 */
public final class WriteSet {
  private static final int CHANGE_BYTES = 48;
  private static final int VERTEX_BYTES = 128;

  private final Map<VertexId, VertexChanges> byVertex = new LinkedHashMap<>();
  private final ReadSet reads = new ReadSet();
  private @Nullable OwnSight ownSight;
  // By edge type. Only a MERGE that has matched an expiring edge adds any.
  private final Map<Integer, Set<VertexId>> namesForRenewals = new HashMap<>(0);
  private final BitSet renewedTypes = new BitSet(0);
  private long sizeBytes;
  private long lockCount;
  private Map<Object, KeystoneException> breaches = Collections.emptyMap();
  private boolean locks;
  private boolean hasRelabelled;

  public boolean isEmpty() {
    return byVertex.isEmpty();
  }

  /** Whether the transaction has deleted all that it created, and written nothing else. */
  public boolean cancelsOut() {
    return byVertex.values().stream().allMatch(VertexChanges::cancelOut);
  }

  /** The memory that the changes take, with a shared value counted each time. It only grows. */
  public long sizeBytes() {
    return sizeBytes;
  }

  /** Everything to prepare, with its final hold. Changes of one vertex are adjacent, in order. */
  public List<Change> changes() {
    List<Change> all = new ArrayList<>(byVertex.size());
    boolean blind = isBlind();
    for (VertexChanges changes : byVertex.values()) {
      changes.addAllTo(all, blind);
    }
    return all;
  }

  /** The changes to send with a read of these vertices. A scan's vertices are ignored. */
  public List<Change> visibleTo(ReadSpec spec, VertexColumn vertices) {
    if (isEmpty()) {
      return List.of();
    }
    List<Change> visible = new ArrayList<>();
    if (spec.isScan()) {
      int label = spec instanceof ReadSpec.Scan scan ? scan.label() : ReadSpec.ANY_LABEL;
      byVertex.forEach((vertex, changes) -> {
        if (label == ReadSpec.ANY_LABEL || label == vertex.label()) {
          changes.addVisibleTo(visible, spec);
        }
      });
      return visible;
    }
    Set<VertexId> seen = new HashSet<>();
    for (int row = 0; row < vertices.size(); row++) {
      VertexId vertex = vertices.get(row);
      VertexChanges changes = byVertex.get(vertex);
      if (changes != null && seen.add(vertex)) {
        changes.addVisibleTo(visible, spec);
      }
    }
    return visible;
  }

  /** Whether any change concerns a label or an edge type that the fence has closed. */
  public boolean touches(Catalog.Fence fence) {
    for (Change change : changes()) {
      if (Arrays.stream(fence.labels()).anyMatch(label -> label == change.vertex().label())
          || (change instanceof Change.EdgeChange edge
              && Arrays.stream(fence.types()).anyMatch(type -> type == edge.type()))) {
        return true;
      }
    }
    return false;
  }

  /** Records that the transaction makes this read. */
  public void noteRead(ReadSpec spec, VertexColumn vertices) {
    reads.add(spec, vertices);
  }

  /**
   * Records that it learns from the catalog, with no read, something that a rival can change: that
   * no vertex has ever had a label, for one.
   */
  public void noteCatalogRead() {
    reads.addOther();
  }

  /**
   * Whether the transaction has only tested the existence of vertices that it now holds. It commits
   * only if each test still gives the same answer, so it would make the same changes if it ran at
   * its commit version, and cannot lose another's update.
   */
  public boolean isBlind() {
    return !locks
        && reads.onlySought(vertex -> {
          VertexChanges changes = byVertex.get(vertex);
          return changes != null && changes.holdExistence();
        });
  }

  /** Records how a vertex or an edge breaks a constraint, or with null that it no longer does. */
  public void noteBreach(Object element, @Nullable KeystoneException breach) {
    if (breach == null) {
      breaches.remove(element);
      return;
    }
    breaches = breaches.isEmpty() ? new LinkedHashMap<>() : breaches;
    breaches.put(element, breach);
  }

  /** Call it before the changes are committed. */
  public void requireNoBreach() {
    if (!breaches.isEmpty()) {
      throw breaches.values().iterator().next();
    }
  }

  /** Records that a MERGE has found nothing, and creates its pattern. */
  public void noteMerge() {
    lockCount++;
  }

  /**
   * Records a write that changes nothing. It can only be meant as a lock, so holds are exclusive.
   */
  public void noteLock() {
    lockCount++;
    locks = true;
  }

  /** Rises with each write for which rivals should wait, in place of failing at their commits. */
  public long lockCount() {
    return lockCount;
  }

  /** Whether the transaction has created a vertex, and given it no edge and done nothing before. */
  public boolean isNewAndAlone(VertexId vertex) {
    VertexChanges changes = byVertex.get(vertex);
    return changes != null && changes.onlyCreate();
  }

  /** Whether the transaction has created the edge with this start and id. */
  public boolean hasAdded(VertexId start, long edgeId) {
    VertexChanges changes = byVertex.get(start);
    return changes != null && changes.haveAdded(edgeId);
  }

  /** Creates a vertex that the transaction saw to be absent, or replaces all its properties. */
  public void putVertex(VertexId vertex, PropertyMap properties) {
    of(vertex, properties).put(properties);
  }

  /**
   * Sets some properties of an existing vertex. A null removes one. An empty patch only takes the
   * hold.
   */
  public void patchVertex(VertexId vertex, PropertyMap patch) {
    of(vertex, patch).patch(patch);
  }

  /** Comes before a statement's first write, with the test of whether it has created a vertex. */
  public void beginStatement(Predicate<VertexId> isNew) {
    ownSight = new OwnSight(isNew);
  }

  public void endStatement() {
    ownSight = null;
  }

  /** Records that the running statement changes these marks, which may decide what it sees. */
  public void noteRelabelling(VertexId vertex, PropertyMap patch) {
    sizeBytes += requireNonNull(ownSight).noteRelabelling(vertex, patch);
    hasRelabelled = true;
  }

  /** Whether any statement has. */
  public boolean hasRelabelled() {
    return hasRelabelled;
  }

  /**
   * Records that it has written a property that may be hidden from its user.
   *
   * @param element a stored vertex, or an edge's id
   */
  public void noteValue(Object element, int property) {
    sizeBytes += requireNonNull(ownSight).noteValue(element, property);
  }

  public OwnSight ownSight() {
    return ownSight == null ? OwnSight.NONE : ownSight;
  }

  /** The running statement's values that a read will give, if it starts now. */
  public OwnSight.Values ownValuesIn(ReadSpec spec, VertexColumn vertices) {
    return ownSight == null ? OwnSight.Values.NONE : ownSight.among(visibleTo(spec, vertices));
  }

  /** Deletes a vertex. The transaction must delete its edges too. */
  public void deleteVertex(VertexId vertex) {
    of(vertex, PropertyMap.EMPTY).delete();
  }

  /** Drops every change of a vertex that the transaction created, once it has deleted its edges. */
  public void forget(VertexId vertex) {
    byVertex.remove(vertex);
  }

  /** Adds both halves of a new edge. */
  public void addEdge(VertexId start, int type, VertexId end, long id, PropertyMap properties) {
    of(start, properties).edge(new Change.AddEdge(start, Direction.OUT, type, end, id, properties));
    of(end, properties).edge(new Change.AddEdge(end, Direction.IN, type, start, id, properties));
  }

  /** Replaces all properties of both halves of an edge. */
  public void replaceEdge(VertexId start, int type, VertexId end, long id, PropertyMap properties) {
    of(start, properties)
        .edge(new Change.ReplaceEdge(start, Direction.OUT, type, end, id, properties));
    of(end, properties)
        .edge(new Change.ReplaceEdge(end, Direction.IN, type, start, id, properties));
  }

  /** Deletes both halves of an edge. */
  public void deleteEdge(VertexId start, int type, VertexId end, long id) {
    of(start, PropertyMap.EMPTY).edge(new Change.DeleteEdge(start, Direction.OUT, type, end, id));
    of(end, PropertyMap.EMPTY).edge(new Change.DeleteEdge(end, Direction.IN, type, start, id));
  }

  /** Makes a MERGE that creates an edge conflict with any other on the same type and pair. */
  public void holdPair(VertexId one, int type, VertexId other) {
    holdPair(one, type, other, false);
  }

  private void holdPair(VertexId one, int type, VertexId other, boolean shared) {
    boolean inOrder = one.compareTo(other) <= 0;
    VertexId lesser = inOrder ? one : other;
    of(lesser, PropertyMap.EMPTY)
        .hold(new Change.HoldPair(lesser, type, inOrder ? other : one, shared));
  }

  /** Makes a MERGE that has no key to hold conflict with any other that holds the same name. */
  public void holdName(VertexId name) {
    of(name, PropertyMap.EMPTY).hold(new Change.HoldName(name));
  }

  /**
   * Notes a name that a MERGE would have held, had an edge of this type that it matched expired.
   */
  public void holdNameIfRenewed(int type, VertexId name) {
    if (renewedTypes.get(type)) {
      holdName(name);
      return;
    }
    sizeBytes +=
        namesForRenewals.computeIfAbsent(type, _ -> new LinkedHashSet<>()).add(name)
            ? VERTEX_BYTES
            : 0;
  }

  /**
   * Makes an edge's new time conflict with a MERGE for which that edge has expired (E6).
   *
   * @param mayShare whether every storage node knows a pair's shared hold
   */
  public void holdForRenewal(VertexId start, int type, VertexId end, boolean mayShare) {
    holdPair(start, type, end, mayShare);
    renewedTypes.set(type);
    Set<VertexId> names = namesForRenewals.remove(type);
    if (names != null) {
      names.forEach(this::holdName);
    }
  }

  private VertexChanges of(VertexId vertex, PropertyMap written) {
    int vertexCount = byVertex.size();
    VertexChanges changes = byVertex.computeIfAbsent(vertex, VertexChanges::new);
    // The vertex counts twice, since an edge's other half names it too.
    sizeBytes += CHANGE_BYTES + 2 * Footprint.of(vertex) + Footprint.of(written);
    sizeBytes += byVertex.size() > vertexCount ? VERTEX_BYTES : 0;
    return changes;
  }
}
