package keystone.query.execution;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.value.EdgeValue;
import keystone.model.value.PathValue;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.batch.Columns;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a statement's variables on the vertices that they were bound to. A vertex value is only a
 * label and a key, and two things change what that refers to:
 *
 * <ul>
 *   <li>A deleted vertex's key is used again. Older values then get a stand-in, which stays
 *       deleted.
 *   <li>A vertex that was created under a stand-in is given its key.
 * </ul>
 *
 * <p>Only writing steps hold rows while that can happen. Each notes the {@link #count} at which its
 * rows were right, and later brings them up to date.
 */
public final class Replacements {
  private record Replacement(int number, VertexId by) {}

  private final Map<VertexId, NavigableMap<Integer, VertexId>> reuses = new HashMap<>();
  private final Map<VertexId, VertexId> originals = new HashMap<>();
  private final Map<VertexId, Replacement> keyed = new HashMap<>();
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
    reuses.computeIfAbsent(deleted, _ -> new TreeMap<>()).put(count++, standIn);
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
      if (chosen.test(slot) && batch.has(slot) && Columns.longs(batch.column(slot)) == null) {
        batch.set(slot, updated(batch.column(slot), since));
      }
    }
  }

  private Column updated(Column column, int since) {
    ColumnBuilder result = new ColumnBuilder(column.size());
    Object previous = null;
    Object current = null;
    for (int row = 0; row < column.size(); row++) {
      Object value = column.value(row);
      // A join repeats one list over many rows.
      current = Footprint.isShared(value, previous) ? current : updated(value, since);
      previous = value;
      result.add(current);
    }
    return result.build();
  }

  private @Nullable Object updated(@Nullable Object value, int since) {
    return switch (value) {
      case VertexId vertex -> vertex(vertex, since);
      case EdgeValue edge -> edge(edge, since);
      case PathValue path ->
          new PathValue(
              path.vertices().stream().map(vertex -> vertex(vertex, since)).toList(),
              path.edges().stream().map(edge -> edge(edge, since)).toList());
      case List<?> list ->
          list.stream().<@Nullable Object>map(element -> updated(element, since)).toList();
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
        map.forEach((key, entry) -> copy.put(key, updated(entry, since)));
        yield copy;
      }
      case null, default -> value;
    };
  }

  EdgeValue edge(EdgeValue edge, int since) {
    return new EdgeValue(
        edge.id(),
        edge.type(),
        vertex(edge.start(), since),
        vertex(edge.end(), since),
        edge.properties());
  }

  private VertexId vertex(VertexId vertex, int since) {
    Replacement given = keyed.get(vertex);
    if (given != null) {
      return vertex(given.by, given.number);
    }
    Map.Entry<Integer, VertexId> reuse =
        reuses.getOrDefault(vertex, Collections.emptyNavigableMap()).ceilingEntry(since);
    return reuse == null ? vertex : reuse.getValue();
  }
}
