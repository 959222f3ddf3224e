package keystone.store.job;

import java.util.Arrays;
import java.util.function.IntFunction;
import keystone.model.catalog.Expiry;
import keystone.store.column.Chunk;
import keystone.store.column.ColumnBuffer;
import keystone.store.column.RowOrder;
import keystone.store.column.Shape;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexRecord;

/**
 * Does the work of a {@link ListMerge} column by column, for the commonest list: one that has no
 * tombstones, fits in a chunk, and whose rows all have the same properties, each a number or a
 * boolean.
 */
final class ShortListMerge {
  private static final int DROPPED = -1;

  private final ColumnBuffer rows = new ColumnBuffer();
  private final Chunk chunk = new Chunk();
  private final RowOrder sorter = new RowOrder();
  private final int[] outputs = new int[Chunk.MAX_ROWS];
  private final int[] selection = new int[Chunk.MAX_ROWS];

  void begin() {
    rows.clear();
  }

  /**
   * Takes a record's current part, for an output. Returns false if the list is not of that kind.
   */
  boolean add(VertexRecord record, int output) {
    int from = rows.rows();
    boolean fits =
        !record.isLong()
            && from + record.rows() <= Chunk.MAX_ROWS
            && record.firstChunk(chunk).rows() == record.rows()
            && rows.append(chunk, selection);
    Arrays.fill(outputs, from, rows.rows(), output);
    return fits;
  }

  /**
   * Drops the expired rows, and sends the recent ones to another output. Returns false if their
   * times are not integers.
   */
  boolean route(int tag, ExpiredRows expired, RecentWindow window, int recentOutput) {
    int type = ListTag.type(tag);
    int times = rows.layout().findLongs(window.propertyOf(type));
    long earliest = window.earliestOf(type);
    for (int row = 0; times >= 0 && row < rows.rows(); row++) {
      outputs[row] = rows.values(times)[row] >= earliest ? recentOutput : outputs[row];
    }
    Expiry expiry = expired.of(type);
    times = expiry == null ? -1 : rows.layout().find(expiry.property());
    if (expiry == null || times < 0) {
      return true;
    }
    long cutoff = expiry.integersBefore();
    for (int row = 0; row < rows.rows(); row++) {
      outputs[row] = rows.values(times)[row] < cutoff ? DROPPED : outputs[row];
    }
    return rows.layout().kind(times) == Shape.LONG;
  }

  /** Gives each output its rows, in order of id. */
  void write(int tag, IntFunction<SegmentWriter> writers) {
    int[] order = sorter.sortedBy(rows.values(Chunk.ID_COLUMN), rows.rows());
    for (int first = 0; first < rows.rows(); first++) {
      int output = outputs[order[first]];
      if (output != DROPPED) {
        int count = 0;
        for (int i = first; i < rows.rows(); i++) {
          if (outputs[order[i]] == output) {
            outputs[order[i]] = DROPPED;
            selection[count++] = order[i];
          }
        }
        writers.apply(output).edges(tag, rows, selection, count);
      }
    }
  }

  int rows() {
    return rows.rows();
  }
}
