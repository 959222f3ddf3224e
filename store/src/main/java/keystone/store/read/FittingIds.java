package keystone.store.read;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import keystone.store.column.Chunk;

/** Finds how far a range of edge ids may reach, if its rows are to fit in one reply. */
final class FittingIds implements EdgeSink {
  private final ReadContext context;
  private final EdgeFilter filter;
  private final RowEmitter emitter;
  private final long from;
  private final Long2LongSortedMap bytesById = new Long2LongAVLTreeMap();
  private long to;
  private long bytes;

  FittingIds(ReadContext context, EdgeFilter filter, RowEmitter emitter, long from, long to) {
    this.context = context;
    this.filter = filter;
    this.emitter = emitter;
    this.from = from;
    this.to = to;
  }

  /** The end of a range that holds at least one row, if any does. The filter is narrowed to it. */
  long to() {
    return to;
  }

  @Override
  public void accept(Chunk chunk, int count) {
    for (int i = 0; i < count; i++) {
      int row = context.selection[i];
      long id = chunk.bits(Chunk.ID_COLUMN, row);
      if (id <= to) {
        long rowBytes = emitter.bytesOfEdge(chunk, row);
        bytes += rowBytes - bytesById.put(id, rowBytes);
      }
      while (bytes > context.limits.replyBytes() && bytesById.size() > 1) {
        to = bytesById.lastLongKey() - 1;
        bytes -= bytesById.remove(to + 1);
      }
    }
    filter.narrowToIds(from, to);
  }

  @Override
  public boolean isSatisfied() {
    return false;
  }
}
