package keystone.query.graph;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import org.jspecify.annotations.Nullable;

/**
 * What the running statement's writes mean for what its user sees. Until it ends, a vertex goes by
 * the marks of labels that it found, and shows the values that it has set. So it does not matter
 * when, or how often, a row is read. Vertices that it has created are not listed.
 */
public final class OwnSight {
  static final int ENTRY_BYTES = 112;
  private static final int[] NONE = {};

  /** For each vertex, the patch that undoes its changes. */
  private @Nullable Map<VertexId, PropertyMap> undoing;

  /** For each vertex and property that it has set, {@link #settings} just after it first did. */
  private @Nullable Map<VertexId, PropertyMap> firstSet;

  private long settings;

  /** Takes a patch of marks, each of which it changes. */
  void noteRelabelling(VertexId vertex, PropertyMap patch) {
    PropertyMap undo = PropertyMap.EMPTY;
    for (int i = 0; i < patch.size(); i++) {
      undo = undo.with(patch.keyAt(i), patch.valueAt(i) == null ? true : null);
    }
    if (undoing == null) {
      undoing = new HashMap<>();
    }
    undoing.merge(vertex, undo, (earlier, later) -> later.then(earlier));
  }

  void noteSetting(VertexId vertex, int property) {
    if (firstSet == null) {
      firstSet = new HashMap<>();
    }
    PropertyMap now = PropertyMap.EMPTY.with(property, ++settings);
    firstSet.merge(vertex, now, (earlier, later) -> later.then(earlier));
  }

  /** How many settings it has been told of. */
  public long settings() {
    return settings;
  }

  /**
   * The properties of one of these vertices that the first so many settings have set. A read that
   * began before a setting has the stored value, which must not show.
   */
  public int[] setIn(VertexColumn vertices, int at, long count) {
    PropertyMap set = firstSet == null ? null : firstSet.get(vertices.get(at));
    return set == null
        ? NONE
        : IntStream.range(0, set.size())
            .filter(i -> set.valueAt(i) instanceof Long first && first <= count)
            .map(set::keyAt)
            .toArray();
  }

  /** Takes a vertex's current row, or a part of it, and gives it the former marks. */
  public PropertyMap in(VertexId vertex, PropertyMap row) {
    PropertyMap undo = undoing == null ? null : undoing.get(vertex);
    return undo == null ? row : row.patched(undo);
  }

  /** The same for one of these vertices. */
  public PropertyMap in(VertexColumn vertices, int at, PropertyMap row) {
    return undoing == null ? row : in(vertices.get(at), row);
  }

  /** Comes when another vertex takes the key. */
  public void forget(VertexId vertex) {
    if (undoing != null) {
      undoing.remove(vertex);
    }
    if (firstSet != null) {
      firstSet.remove(vertex);
    }
  }

  /** Comes at the statement's end. */
  public void clear() {
    undoing = null;
    firstSet = null;
  }
}
