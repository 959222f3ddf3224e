package keystone.query.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Batch;

/**
 * Keeps a statement's variables on the vertices that they were bound to. A vertex value is only a
 * label and a key, and three things change what that refers to:
 *
 * <ul>
 *   <li>A deleted vertex's key is used again. Older values then get a stand-in, which stays
 *       deleted.
 *   <li>A vertex that was created under a stand-in is given its key.
 *   <li>A merge gives a vertex another key. Its edges are then created again, with new ids.
 * </ul>
 *
 * <p>Only writing steps hold rows while that can happen. Each notes the {@link #count} at which its
 * rows were right, and later brings them up to date.
 */
public final class Replacements {
  /** A vertex, and the count at which it was right. */
  private record Replacement(int number, VertexId by) {}

  private final Map<VertexId, NavigableMap<Integer, Replacement>> reuses = new HashMap<>();
  private final Map<VertexId, VertexId> originals = new HashMap<>();
  private final Map<VertexId, Replacement> keyed = new HashMap<>();
  private final Map<EdgeValue, EdgeValue> movedEdges = new HashMap<>();
  private int count;

  /** How many there have been. */
  public int count() {
    return count;
  }

  /** The vertex that a deleted stand-in stands for. Any other is returned as it is. */
  public VertexId original(VertexId vertex) {
    return originals.isEmpty() ? vertex : originals.getOrDefault(vertex, vertex);
  }

  void keyReused(VertexId deleted, VertexId standIn) {
    moved(deleted, standIn);
    standsFor(standIn, deleted);
  }

  /** Values that name one vertex now are to name the other. */
  void moved(VertexId from, VertexId to) {
    reuses.computeIfAbsent(from, _ -> new TreeMap<>()).put(count, new Replacement(count + 1, to));
    count++;
  }

  /** Comes with the move of one of its ends. */
  public void moved(EdgeValue from, EdgeValue to) {
    movedEdges.put(from, to);
  }

  Map<EdgeValue, EdgeValue> movedEdges() {
    return movedEdges;
  }

  void standsFor(VertexId standIn, VertexId deleted) {
    originals.put(standIn, deleted);
  }

  void keyGiven(VertexId standIn, VertexId vertex) {
    keyed.put(standIn, new Replacement(count++, vertex));
  }

  /** Brings up to date the chosen slots of rows that were right at an earlier count. */
  public void update(Batch batch, IntPredicate chosen, int since) {
    if (since == count && keyed.isEmpty()) {
      return;
    }
    for (int slot = 0; slot < batch.slotCount(); slot++) {
      if (chosen.test(slot) && batch.has(slot)) {
        batch.set(
            slot,
            Vertices.replaced(
                batch.column(slot), vertex -> vertex(vertex, since), edge -> edge(edge, since)));
      }
    }
  }

  EdgeValue edge(EdgeValue edge, int since) {
    EdgeValue last = Moves.follow(movedEdges, edge);
    VertexId start = vertex(edge.start(), since);
    return last.keepingId(original(vertex(last.start(), count)), original(start))
        .between(start, vertex(edge.end(), since));
  }

  /** What a vertex that was right at an earlier count has become. */
  public VertexId vertex(VertexId vertex, int since) {
    Replacement at = new Replacement(since, vertex);
    List<Replacement> passed = new ArrayList<>(0);
    while (true) {
      at = keyed.getOrDefault(at.by, at);
      Map.Entry<Integer, Replacement> reuse =
          reuses.getOrDefault(at.by, Collections.emptyNavigableMap()).ceilingEntry(at.number);
      if (reuse == null) {
        break;
      }
      passed.add(new Replacement(reuse.getKey(), at.by));
      at = reuse.getValue();
    }
    // Each of many rows may move one vertex again, so no step is taken twice.
    for (Replacement step : passed) {
      requireNonNull(reuses.get(step.by)).put(step.number, at);
    }
    return at.by;
  }
}
