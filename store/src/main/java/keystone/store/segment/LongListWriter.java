package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keystone.model.io.ByteWriter;
import keystone.store.column.ChunkCuts;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.column.Shape;
import keystone.store.page.PageWriter;

/** Writes one {@link LongList} at a time, holding no more than a group in memory. */
final class LongListWriter {
  private static final int BUCKET_ENTRIES = 1024;

  private final PageWriter pages;
  private final SegmentLimits limits;
  private final ChunkEncoder encoder = new ChunkEncoder();
  private final RowOrder sorter = new RowOrder();
  private final ByteWriter page = new ByteWriter();
  private final ByteWriter directory = new ByteWriter();
  private final List<LongList.Group> groups = new ArrayList<>();

  LongListWriter(PageWriter pages, SegmentLimits limits) {
    this.pages = pages;
    this.limits = limits;
  }

  boolean isStarted() {
    return !groups.isEmpty();
  }

  /**
   * Writes the rows as the next group, or as several if they need too many chunks. Their ids must
   * ascend, from above those of all earlier groups.
   */
  void addGroups(int tag, RowBuffer rows, int timeToken) {
    addGroups(tag, rows, 0, rows.rows(), timeToken);
  }

  private void addGroups(int tag, RowBuffer rows, int first, int end, int timeToken) {
    int count = end - first;
    int orderToken = TimeOrder.tokenOf(rows, first, end, timeToken);
    int[] order = sorter.sortedBy(rows, orderToken, first, end);
    IntArrayList cuts = IntArrayList.of(0);
    while (cuts.topInt() < count) {
      cuts.add(ChunkCuts.end(rows, order, cuts.topInt(), count, limits.chunkRows()));
    }
    int chunkCount = cuts.size() - 1;
    if (chunkCount > limits.groupChunks()) {
      addGroups(tag, rows, first, first + count / 2, timeToken);
      addGroups(tag, rows, first + count / 2, end, timeToken);
      return;
    }
    int bucketCount = ListTag.isTombstones(tag) ? 0 : Math.ceilDiv(count, BUCKET_ENTRIES);
    directory.truncate(0);
    directory.writeInt(chunkCount);
    directory.writeInt(bucketCount);
    Shape summary = new Shape().reset(tag);
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      Shape shape = encoder.measure(tag, rows, order, cuts.getInt(chunk), cuts.getInt(chunk + 1));
      summary = summary.union(shape);
      encoder.writeFramed(page);
      appendPage();
      directory.writeLong(shape.min(shape.find(orderToken)));
      directory.writeLong(shape.max(shape.find(orderToken)));
    }
    if (bucketCount > 0) {
      writeFarIndex(rows, order, cuts, bucketCount);
    }
    long offset = pages.append(directory);
    LongList.Group group =
        new LongList.Group(
            count,
            completeColumns(summary, rows, first, end),
            orderToken,
            offset,
            directory.size());
    if (isStarted() && groups.getLast().maxId() >= group.minId()) {
      throw new IllegalArgumentException("the edge ids of a long list must ascend");
    }
    groups.add(group);
  }

  /** Ends the list. */
  LongList finish() {
    LongList list = new LongList(List.copyOf(groups));
    groups.clear();
    return list;
  }

  /** The summary, saying nothing of the columns in which some row has no integer. */
  private static Shape completeColumns(Shape summary, RowBuffer rows, int first, int end) {
    Shape complete = new Shape().reset(summary.tag());
    for (int column = 0; column < summary.columns(); column++) {
      int token = summary.token(column);
      int kind = rows.longs(token, first, end) == null ? Shape.VALUE : Shape.LONG;
      complete.add(token, kind, summary.min(column), summary.max(column));
    }
    return complete;
  }

  private void writeFarIndex(RowBuffer rows, int[] order, IntArrayList cuts, int bucketCount) {
    long[] entries = new long[cuts.topInt()];
    for (int i = 0, chunk = 0; i < entries.length; i++) {
      chunk += i == cuts.getInt(chunk + 1) ? 1 : 0;

      long hash = rows.farHash(order[i]);
      entries[i] =
          ((long) GroupDirectory.bucketOf(hash, bucketCount) << 33)
              + GroupDirectory.entryOf(hash, chunk);
    }
    Arrays.sort(entries);
    int next = 0;
    for (long bucket = 0; bucket < bucketCount; bucket++) {
      for (; next < entries.length && entries[next] <= (bucket << 33) + Integer.MAX_VALUE; next++) {
        if (next == 0 || entries[next] != entries[next - 1]) {
          page.writeInt((int) entries[next]);
        }
      }
      appendPage();
    }
  }

  private void appendPage() {
    directory.writeLong(pages.append(page));
    directory.writeInt(page.size());
    page.clear();
  }
}
