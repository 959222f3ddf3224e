package keystone.query.path;

import java.util.ArrayList;
import java.util.List;
import keystone.model.column.Column;
import keystone.model.value.EdgeValue;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The edges that a path has crossed, newest first. Paths share the part that they have in common.
 */
public final class Trail {
  private static final @Nullable Object[] NO_ITEMS = {};
  private static final int EDGE_BYTES = 56;
  static final Trail EMPTY = new Trail(null, 0, NO_ITEMS);

  private final @Nullable Trail earlier;
  private final long edgeId;
  // What the pattern's lists gained, on the last edge of each repetition.
  private final @Nullable Object[] items;

  private final long itemBytes;

  private Trail(@Nullable Trail earlier, long edgeId, @Nullable Object[] items) {
    this.earlier = earlier;
    this.edgeId = edgeId;
    this.items = items;
    long bytes = earlier == null ? 0 : earlier.itemBytes;
    for (Object item : items) {
      bytes += Footprint.SLOT_BYTES + Footprint.of(item);
    }
    this.itemBytes = bytes;
  }

  /** What the items of all its repetitions take, including those that it shares. */
  long itemBytes() {
    return itemBytes;
  }

  /** What it takes if it shares no part with another, beside its items' values. */
  long ownBytes() {
    long bytes = 0;
    for (Trail at = this; at.earlier != null; at = at.earlier) {
      bytes += EDGE_BYTES + (long) Footprint.SLOT_BYTES * at.items.length;
    }
    return bytes;
  }

  /** The trail of a list of edges. */
  public static Trail of(List<?> edges) {
    Trail trail = EMPTY;
    for (Object edge : edges) {
      trail = new Trail(trail, ((EdgeValue) edge).id(), NO_ITEMS);
    }
    return trail;
  }

  /** Whether two things, each a trail or an edge's id, have no edge in common. */
  public static boolean disjoint(@Nullable Object one, @Nullable Object other) {
    if (!(one instanceof Trail trail)) {
      return !(other instanceof Trail) || disjoint(other, one);
    }
    for (Trail at = trail; at.earlier != null; at = at.earlier) {
      if (other instanceof Trail second ? second.contains(at.edgeId) : isId(other, at.edgeId)) {
        return false;
      }
    }
    return true;
  }

  /** This trail and one more repetition, or null if that would cross an edge twice. */
  @Nullable Trail extend(long[][] edgeIds, Column[] itemColumns, int row) {
    Trail extended = this;
    for (int i = 0; i < edgeIds.length; i++) {
      if (contains(edgeIds[i][row])) {
        return null;
      }
      @Nullable Object[] gained = NO_ITEMS;
      if (i == edgeIds.length - 1 && itemColumns.length > 0) {
        gained = new Object[itemColumns.length];
        for (int item = 0; item < gained.length; item++) {
          gained[item] = itemColumns[item].value(row);
        }
      }
      extended = new Trail(extended, edgeIds[i][row], gained);
    }
    return extended;
  }

  /** The trail of repetitions that cross no edge twice. */
  static Trail along(List<Neighbourhood.Arc> arcs) {
    Trail trail = EMPTY;
    for (Neighbourhood.Arc arc : arcs) {
      long[] ids = arc.edgeIds();
      for (int i = 0; i < ids.length; i++) {
        trail = new Trail(trail, ids[i], i == ids.length - 1 ? arc.items().toArray() : NO_ITEMS);
      }
    }
    return trail;
  }

  /** An item of the newest repetition. */
  @Nullable Object newest(int item) {
    return items[item];
  }

  /** One item of each repetition, newest first. */
  List<@Nullable Object> list(int item) {
    List<@Nullable Object> list = new ArrayList<>();
    for (Trail at = this; at != null; at = at.earlier) {
      if (at.items.length > 0) {
        list.add(at.items[item]);
      }
    }
    return list;
  }

  private boolean contains(long id) {
    for (Trail at = this; at.earlier != null; at = at.earlier) {
      if (at.edgeId == id) {
        return true;
      }
    }
    return false;
  }

  private static boolean isId(@Nullable Object value, long id) {
    return value instanceof Long number && number == id;
  }
}
