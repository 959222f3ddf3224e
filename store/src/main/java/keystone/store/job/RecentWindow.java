package keystone.store.job;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.store.column.Chunk;
import keystone.store.column.RowBuffer;
import keystone.store.column.Shape;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexRecord;

/**
 * Which edges are recent: those whose time is within their type's window of the latest time in the
 * data. No clock is consulted, and the answer only decides which segment an edge goes to.
 */
final class RecentWindow {
  static final RecentWindow NONE = new RecentWindow(Catalog.EMPTY, Int2LongMaps.EMPTY_MAP);

  private final Catalog catalog;
  private final Int2LongMap earliestByType;
  private final int[] selection = new int[Chunk.MAX_ROWS];

  private RecentWindow(Catalog catalog, Int2LongMap earliestByType) {
    this.catalog = catalog;
    this.earliestByType = earliestByType;
  }

  static RecentWindow of(Catalog catalog, List<SegmentFooter> footers) {
    Int2LongMap earliestByType = new Int2LongOpenHashMap();
    for (Catalog.TimeProperty time : catalog.timeProperties()) {
      for (int i = 0; time.recentWindow() > 0 && i < footers.size() * 2; i++) {
        Direction direction = Direction.values()[i % 2];
        Shape summary = footers.get(i / 2).summary(ListTag.of(time.type(), direction));
        int column = summary == null ? -1 : summary.findLongs(time.property());
        if (summary != null && column >= 0) {
          long latest = Math.max(summary.max(column), Long.MIN_VALUE + time.recentWindow());
          earliestByType.mergeLong(time.type(), latest - time.recentWindow(), Math::max);
        }
      }
    }
    return new RecentWindow(catalog, earliestByType);
  }

  boolean isRecent(int tag, RowBuffer rows, int row) {
    int type = ListTag.type(tag);
    return earliestByType.containsKey(type)
        && rows.value(row, catalog.timeProperty(type)) instanceof Long time
        && time >= earliestByType.get(type);
  }

  /** Whether the cursor's record has a recent edge, in which case its row is wanted with it. */
  boolean hasRecentEdge(SegmentCursor cursor) {
    VertexRecord record = cursor.record;
    boolean[] found = {false};
    for (record.rewind(); !found[0] && record.next(); ) {
      int tag = record.tag();
      if (ListTag.isEdges(tag) && earliestByType.containsKey(ListTag.type(tag))) {
        found[0] = record.isLong();
        if (!record.isLong()) {
          cursor.forEachChunk(0, 0, chunk -> found[0] |= hasRecentRow(ListTag.type(tag), chunk));
        }
      }
    }
    return found[0];
  }

  private boolean hasRecentRow(int type, Chunk chunk) {
    int column = chunk.shape().findLongs(catalog.timeProperty(type));
    long earliest = earliestByType.get(type);
    return column >= 0
        && chunk.keepBetween(
                column, earliest, Long.MAX_VALUE, selection, chunk.selectAll(selection))
            > 0;
  }
}
