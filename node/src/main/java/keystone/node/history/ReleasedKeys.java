package keystone.node.history;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.change.Change;
import keystone.wire.history.ChangeFile;

/**
 * Tells the lost vertices whose ids hold a released key from those whose ids were generated after
 * the release (Q3). Where a number could be either, it goes by the entries that the release has
 * left in the other partitions.
 */
final class ReleasedKeys {
  private final Catalog archived;
  private final long nextId;

  /** The constraints that may have taken a key's place, by their entries' labels. */
  private final Map<Integer, Unique> successors = new HashMap<>();

  /** Those with such a number, and an entry for it. */
  private final Set<VertexId> owners = new HashSet<>();

  /** For the others, the first version at which a kept edge needs them. */
  private final Map<VertexId, Long> firstNeeded = new HashMap<>();

  /** By label, a version at which it still had its key. */
  private final Map<Integer, Long> keyedAt = new HashMap<>();

  /** Takes a number above every id that has been given out. */
  ReleasedKeys(Catalog archived, Catalog today, long nextId) {
    this.archived = archived;
    this.nextId = nextId;
    for (Unique unique : today.uniques()) {
      if (!unique.type().onEdges()
          && unique.properties().size() == 1
          && today
              .formerKeys()
              .contains(new FormerKey(unique.label(), unique.properties().getFirst()))) {
        successors.put(unique.entryLabel(), unique);
      }
    }
  }

  /** Takes each of the other partitions' commits. */
  void follow(ChangeFile.Part part) {
    for (Change change : part.changes()) {
      Unique successor = successors.get(change.vertex().label());
      if (successor != null && change instanceof Change.PutVertex(var entry, var row)) {
        VertexId owner =
            UniqueEntries.ownerOf(
                row.get(UniqueEntries.OWNER_LABEL), row.get(UniqueEntries.OWNER_KEY));
        if (entry.equals(UniqueEntries.of(successor, List.of(owner.keyValue())))) {
          noteEntry(owner, part.version());
        }
      }
    }
  }

  /** Notes that a commit of another partition has an edge to a lost vertex. */
  void need(VertexId vertex, long version) {
    if (mayBeGenerated(vertex) && !successors.isEmpty()) {
      firstNeeded.merge(vertex, version, Math::min);
    }
  }

  /** Of a vertex whose label's key has been released. Later commits may yet turn a no to yes. */
  boolean isInIdOf(VertexId vertex) {
    return !mayBeGenerated(vertex)
        || owners.contains(vertex)
        || firstNeeded.getOrDefault(vertex, Long.MAX_VALUE)
            <= keyedAt.getOrDefault(vertex.label(), 0L);
  }

  boolean mayBeGenerated(VertexId vertex) {
    return vertex.text() == null
        && vertex.key() >= FormerKey.FIRST_GENERATED
        && vertex.key() - FormerKey.FIRST_GENERATED < nextId;
  }

  /** Such an entry is first written before the key ends, which may have been before the tail. */
  private void noteEntry(VertexId owner, long version) {
    if (mayBeGenerated(owner)) {
      owners.add(owner);
    }
    if (!archived.hadKey(owner.label()) && archived.successorOfKey(owner.label()) == null) {
      keyedAt.merge(owner.label(), version, Math::min);
    }
  }
}
