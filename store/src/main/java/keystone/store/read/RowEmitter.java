package keystone.store.read;

import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.io.EncodedList;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Projection;
import keystone.model.read.Rows;
import keystone.model.search.Search;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.filter.RowFilter;
import keystone.store.memory.Entry;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * Appends the columns that a projection asks for to a reply's rows, and counts their bytes. The
 * caller ends the groups.
 */
final class RowEmitter {
  private static final int CELL_BYTES = 9;
  private static final int OBJECT_BYTES = 48;

  private final ReadContext context;
  private final long fixedBytes;
  private long startBytes;
  private final Projection projection;
  private final int[] tokens;
  private final Rows rows;
  private final int[] selection;

  RowEmitter(ReadContext context, Projection projection) {
    this.context = context;
    this.projection = projection;
    fixedBytes = fixedBytes(projection);
    tokens = projection.properties();
    rows = context.rows;
    selection = context.selection;
  }

  /** The tokens of a vertex that a read looks at, as a mask for patches. */
  static int tokenMask(List<Filter> filters, Projection projection) {
    int mask = projection.wholeRows() ? RowResolver.ALL_TOKENS : 0;
    for (int token : projection.properties()) {
      mask |= Entry.maskOf(token);
    }
    for (Filter filter : filters) {
      mask |= filter.property() == Filter.KEY ? 0 : Entry.maskOf(filter.property());
      if (filter.comparison() == Comparison.MAY_MATCH
          && filter.operand() instanceof Search search) {
        for (int token : search.properties()) {
          mask |= Entry.maskOf(token);
        }
      }
    }
    return mask;
  }

  /** What each row takes at least. */
  static long fixedBytes(Projection projection) {
    return projection.countOnly() ? 0 : CELL_BYTES * (2L + projection.properties().length);
  }

  /** Counts a start vertex, which the caller appends, with each edge from now on. */
  void countStart(VertexId start) {
    startBytes = CELL_BYTES + bytesOf(start.text());
  }

  /** What appending one edge would count. */
  long bytesOfEdge(Chunk chunk, int row) {
    long bytes =
        fixedBytes + startBytes + (projection.vertices() ? bytesOf(chunk.farText(row)) : 0);
    for (int token : tokens) {
      int column = chunk.shape().find(token);
      bytes += column < 0 ? 0 : bytesOf(chunk.value(column, row));
    }
    return bytes + (projection.wholeRows() ? bytesOfRow(chunk.properties(row)) : 0);
  }

  /** Appends the selected edges. */
  void edges(Chunk chunk, int count) {
    context.replyBytes += count * startBytes;
    if (projection.vertices()) {
      VertexColumn ends = rows.vertices();
      chunk.appendFarEnds(selection, count, ends);
      for (int row = ends.size() - count; !ends.isPlain() && row < ends.size(); row++) {
        context.replyBytes += bytesOf(ends.text(row));
      }
    }
    if (projection.edgeIds()) {
      chunk.appendValues(Chunk.ID_COLUMN, selection, count, rows.edgeIds());
    }
    properties(chunk, count);
  }

  /** Appends vertices without the text of their keys, and returns how many. */
  int keys(VertexColumn vertices) {
    for (int row = 0; row < vertices.size(); row++) {
      rows.vertices().add(vertices.label(row), vertices.key(row), null);
    }
    context.replyBytes += vertices.size() * fixedBytes;
    return vertices.size();
  }

  /** Appends the row that a resolver found, if it passes. */
  boolean vertex(VertexKey vertex, RowResolver found, RowFilter filter) {
    if (!found.isChanged()) {
      return vertex(vertex, found.packed(), filter);
    }
    PropertyMap row = found.properties();
    if (!filter.test(row) || !filter.testKey(vertex)) {
      return false;
    }
    identity(vertex);
    for (int i = 0; i < tokens.length; i++) {
      Object value = row.get(tokens[i]);
      rows.property(i).add(value);
      context.replyBytes += bytesOf(value);
    }
    context.replyBytes += fixedBytes;
    if (projection.wholeRows()) {
      wholeRow(row);
    }
    return true;
  }

  /** Appends a packed row, if it passes. */
  boolean vertex(VertexKey vertex, Chunk row, RowFilter filter) {
    if (filter.select(row, selection) == 0 || !filter.testKey(vertex)) {
      return false;
    }
    identity(vertex);
    properties(row, 1);
    return true;
  }

  private void identity(VertexKey vertex) {
    if (projection.vertices()) {
      rows.vertices().add(vertex.label(), vertex.key(), vertex.text());
      context.replyBytes += bytesOf(vertex.text());
    }
  }

  private void properties(Chunk chunk, int count) {
    Shape shape = chunk.shape();
    context.replyBytes += count * fixedBytes;
    for (int i = 0; i < tokens.length; i++) {
      ValueColumn values = rows.property(i);
      chunk.appendValues(shape.find(tokens[i]), selection, count, values);
      for (int row = values.size() - count; shape.hasHeap() && row < values.size(); row++) {
        context.replyBytes += values.kind(row) == ValueColumn.OBJECT ? bytesOf(values.get(row)) : 0;
      }
    }
    for (int i = 0; projection.wholeRows() && i < count; i++) {
      wholeRow(chunk.properties(selection[i]));
    }
  }

  private void wholeRow(PropertyMap row) {
    rows.wholeRows().add(row);
    context.replyBytes += bytesOfRow(row);
  }

  private static long bytesOfRow(PropertyMap row) {
    long bytes = OBJECT_BYTES + 3L * CELL_BYTES * row.size();
    for (int i = 0; i < row.size(); i++) {
      bytes += bytesOf(row.valueAt(i));
    }
    return bytes;
  }

  /** At least what a value takes beside its cell, whether on the wire or decoded by the proxy. */
  private static long bytesOf(@Nullable Object value) {
    if (value == null) {
      return 0;
    }
    return switch (value) {
      case String text -> OBJECT_BYTES + 3L * text.length();
      case Number _, Boolean _ -> 0;
      case byte[] bytes -> OBJECT_BYTES + bytes.length;
      case EncodedList<?> list -> OBJECT_BYTES * (1L + list.size()) + 2L * list.encodedBytes();
      default -> 2 * OBJECT_BYTES;
    };
  }
}
