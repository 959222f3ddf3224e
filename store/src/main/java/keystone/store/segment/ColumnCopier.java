package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Comparator;
import java.util.List;
import keystone.model.io.ByteWriter;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.page.PageWriter;
import keystone.store.segment.ColumnCopies.Extent;

/**
 * Writes a segment's {@link ColumnCopies}. Of each stretch it keeps the smallest columns that fit
 * in a share of its records' bytes. So a column is left out only where records are hardly larger
 * than the copies would be, or the segment is small. See journal/column-copies.md.
 */
final class ColumnCopier {
  private final PageWriter pages;
  private final SegmentLimits limits;
  private final ChunkEncoder encoder = new ChunkEncoder();
  private final RowOrder order = new RowOrder();
  private final Int2ObjectMap<LabelColumns> labels = new Int2ObjectLinkedOpenHashMap<>();
  private final ByteWriter directory = new ByteWriter();
  private long memoryBytes;
  private long firstHash;
  private long startBytes;

  /**
   * After a stretch of which nothing was kept, rows are passed over until the segment has doubled.
   */
  private long restUntilBytes;

  ColumnCopier(PageWriter pages, SegmentLimits limits) {
    this.pages = pages;
    this.limits = limits;
  }

  /** Says that the next vertex has a higher hash than the last, so that a stretch may end. */
  void between(long lastHash, long nextHash) {
    if (memoryBytes > limits.copies().stretchBytes()) {
      endStretch(lastHash);
      begin(nextHash);
    } else if (restUntilBytes > 0 && pages.sizeBytes() >= restUntilBytes) {
      restUntilBytes = 0;
      begin(nextHash);
    }
  }

  /** Takes a buffer's only row. */
  void add(VertexKey vertex, RowBuffer row) {
    if (restUntilBytes == 0) {
      LabelColumns label = labels.get(vertex.label());
      if (label == null) {
        label = new LabelColumns(limits.chunkRows(), encoder, order);
        labels.put(vertex.label(), label);
      } else {
        memoryBytes -= label.memoryBytes();
      }
      label.add(vertex, row);
      memoryBytes += label.memoryBytes();
    }
  }

  /** Ends the last stretch, and gives the directory's page, if there is one. */
  List<Extent> finish() {
    endStretch(-1);
    return directory.size() == 0
        ? List.of()
        : List.of(new Extent(pages.append(directory), directory.size()));
  }

  private void begin(long hash) {
    firstHash = hash;
    startBytes = pages.sizeBytes();
  }

  private void endStretch(long lastHash) {
    long earnedBytes = pages.sizeBytes() - Math.max(startBytes, limits.copies().uncopiedBytes());
    long roomBytes = (long) ((double) earnedBytes * limits.copies().share());
    if (restUntilBytes == 0 && roomBytes > 0 && choose(roomBytes)) {
      ColumnCopies stretch =
          new ColumnCopies(firstHash, lastHash, new Int2ObjectLinkedOpenHashMap<>());
      labels.forEach((token, label) -> stretch.labels().put((int) token, label.write(pages)));
      stretch.write(directory);
    } else {
      restUntilBytes = 2 * pages.sizeBytes();
    }
    labels.clear();
    memoryBytes = 0;
  }

  /** Returns whether any column fits. */
  private boolean choose(long roomBytes) {
    long leftBytes = roomBytes;
    for (LabelColumns.Column column :
        labels.values().stream()
            .flatMap(LabelColumns::candidates)
            .sorted(Comparator.comparingLong(LabelColumns.Column::sizeBytes))
            .toList()) {
      if (column.costBytes() <= leftBytes) {
        leftBytes -= column.costBytes();
        column.choose();
      }
    }
    return leftBytes < roomBytes;
  }
}
