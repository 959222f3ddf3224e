package keystone.query.graph;

import java.util.HashMap;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import org.jspecify.annotations.Nullable;

/**
 * The marks of labels that the running statement has changed, as it found them. What its user sees
 * goes by those until it ends, so that it does not matter when, or how often, a row is read. A
 * vertex that it has created has none.
 */
public final class FormerMarks {
  static final int ENTRY_BYTES = 112;

  /** For each vertex, the patch that undoes its changes. */
  private @Nullable Map<VertexId, PropertyMap> undoing;

  /** Takes a patch of marks, each of which it changes. */
  void note(VertexId vertex, PropertyMap patch) {
    PropertyMap undo = PropertyMap.EMPTY;
    for (int i = 0; i < patch.size(); i++) {
      undo = undo.with(patch.keyAt(i), patch.valueAt(i) == null ? true : null);
    }
    if (undoing == null) {
      undoing = new HashMap<>();
    }
    undoing.merge(vertex, undo, (earlier, later) -> later.then(earlier));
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
  }

  /** Comes at the statement's end. */
  public void clear() {
    undoing = null;
  }
}
