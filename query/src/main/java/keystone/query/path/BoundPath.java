package keystone.query.path;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import keystone.cypher.ast.PathPattern;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Columns;
import keystone.query.execution.Entities;
import org.jspecify.annotations.Nullable;

/**
 * A link that repeats, and whose edges are given as a list. Nothing has to be read to match it.
 *
 * @param arrow as seen in the direction of the walk
 * @param types the tokens of the types that its edges may have, or null for all
 * @param reversed whether it is walked from right to left, and so from the end of the list
 */
public record BoundPath(
    PathPattern.Arrow arrow, @Nullable BitSet types, PathPattern.Repeat repeat, boolean reversed) {
  /** The vertex to which the edges lead from a start, or null if they do not match the link. */
  public @Nullable VertexId follow(
      @Nullable Object start, @Nullable Object list, Entities entities) {
    if (list == null || start == null) {
      return null;
    }
    if (!(list instanceof List<?> edges)) {
      throw Columns.mismatch("a list of relationships", list);
    }
    if (!(start instanceof VertexId at)) {
      throw Columns.mismatch("a node", start);
    }
    if (edges.size() < repeat.min() || edges.size() > repeat.max()) {
      return null;
    }
    LongSet crossed = new LongOpenHashSet();
    for (Object element : reversed ? edges.reversed() : edges) {
      if (element != null && !(element instanceof EdgeValue)) {
        throw Columns.mismatch("a relationship", element);
      }
      if (!(element instanceof EdgeValue edge)
          || entities.isDeleted(edge)
          || (types != null && !types.get(edge.type()))
          || !crossed.add(edge.id())) {
        return null;
      }
      if (arrow != PathPattern.Arrow.LEFT && edge.start().equals(at)) {
        at = edge.end();
      } else if (arrow != PathPattern.Arrow.RIGHT && edge.end().equals(at)) {
        at = edge.start();
      } else {
        return null;
      }
    }
    return at;
  }
}
