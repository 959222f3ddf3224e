package keystone.store.job;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import keystone.store.column.Chunk;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.column.Shape;
import keystone.store.segment.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * Folds the layers of one list into one, a range of its ids at a time. A range ends early if its
 * rows outgrow the buffer.
 *
 * <p>A tombstone hides exactly one row, and the two cancel when they meet. So the tombstones that
 * are left each hide one row of an older segment, which is what lets a degree be counted by
 * subtraction. That fails for a type that expires, whose rows may be dropped from under them.
 */
final class ListMerge {
  private final JobContext context;
  private final RowOrder sorter = new RowOrder();
  private final int[] selection = new int[Chunk.MAX_ROWS];
  private RowBuffer rows = new RowBuffer();
  private IntArrayList layers = new IntArrayList();
  private LongOpenHashSet tombstones = new LongOpenHashSet(0);
  private long from;
  private long to;

  /** What is folded, and where it goes. */
  interface Ends {
    /** Adds the layers from the newest, and each layer's rows before its tombstones. */
    void addLayers(int tag);

    /**
     * Takes a surviving row, with the number that it was added under. They come in ascending order
     * of id.
     */
    void write(int tag, RowBuffer rows, int row, int layer);

    /** Whether to leave the rest of the list for another job. */
    default boolean isFull() {
      return false;
    }
  }

  ListMerge(JobContext context) {
    this.context = context;
  }

  /** Folds a whole list, for ends that are never full. */
  void run(int tag, Ends ends, SegmentWriter tombstoneWriter) {
    run(tag, Long.MIN_VALUE, ends, tombstoneWriter);
  }

  /**
   * Folds a list from an id on.
   *
   * @param tombstoneWriter takes the surviving tombstones, unless it is null
   * @return the last id that it has folded, which is the highest possible unless the ends are full
   */
  long run(int tag, long firstId, Ends ends, @Nullable SegmentWriter tombstoneWriter) {
    boolean tombstonesSurvive = false;
    int ranges = 0;
    do {
      fold(tag, ends, ranges++ == 0 ? firstId : to + 1, Long.MAX_VALUE);
      int[] order = sorter.sortedBy(rows, Shape.EDGE_ID, 0, rows.rows());
      for (int i = 0; i < rows.rows(); i++) {
        ends.write(tag, rows, order[i], layers.getInt(order[i]));
      }
      tombstonesSurvive |= !tombstones.isEmpty();
    } while (to != Long.MAX_VALUE && !ends.isFull());
    long lastId = to;
    if (tombstoneWriter == null || !tombstonesSurvive) {
      return lastId;
    }
    // A list's tombstones follow all its rows, and may be too many to hold, so fold it again.
    boolean first = true;
    do {
      if (ranges > 1) {
        fold(tag, ends, first ? firstId : to + 1, lastId);
      }
      first = false;
      long[] ids = tombstones.toLongArray();
      Arrays.sort(ids);
      for (long id : ids) {
        tombstoneWriter.edgeTombstone(tag, id);
      }
    } while (to != lastId);
    return lastId;
  }

  /** The first id of the range in hand. */
  long from() {
    return from;
  }

  /** Its last, which may fall as rows are added. */
  long to() {
    return to;
  }

  /** Ends the range at an id at the latest, before anything has been added. */
  void endAt(long id) {
    to = Math.min(to, id);
  }

  void addRows(Chunk chunk, int layer) {
    int count = chunk.selectAll(selection);
    if (from != Long.MIN_VALUE || to != Long.MAX_VALUE) {
      count = chunk.keepBetween(Chunk.ID_COLUMN, from, to, selection, count);
    }
    for (int i = 0; i < count; i++) {
      long id = chunk.bits(Chunk.ID_COLUMN, selection[i]);
      if (id <= to && (tombstones.isEmpty() || !tombstones.remove(id))) {
        rows.addFrom(chunk, selection[i]);
        layers.add(layer);
        if (rows.memoryBytes() > context.limits.bufferBytes() && rows.rows() > 1) {
          halveRange();
        }
      }
    }
  }

  void addTombstone(long id) {
    if (id >= from && id <= to) {
      tombstones.add(id);
    }
  }

  void addTombstones(Chunk chunk) {
    for (int row = 0; row < chunk.rows(); row++) {
      addTombstone(chunk.bits(0, row));
    }
  }

  private void fold(int tag, Ends ends, long firstId, long lastId) {
    from = firstId;
    to = lastId;
    rows.clear();
    layers.clear();
    if (!tombstones.isEmpty()) {
      tombstones = new LongOpenHashSet(0);
    }
    ends.addLayers(tag);
    context.worked(rows.rows() + tombstones.size() + 1, rows.memoryBytes());
  }

  private void halveRange() {
    int kept = rows.rows() / 2;
    int[] order = sorter.sortedBy(rows, Shape.EDGE_ID, 0, rows.rows());
    to = rows.edgeId(order[kept]) - 1;
    RowBuffer lower = new RowBuffer();
    IntArrayList lowerLayers = new IntArrayList(kept);
    for (int i = 0; i < kept; i++) {
      lower.addFrom(rows, order[i]);
      lowerLayers.add(layers.getInt(order[i]));
    }
    rows = lower;
    layers = lowerLayers;
    tombstones.removeIf((long id) -> id > to);
  }
}
