package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.List;
import keystone.model.BloomFilter;
import keystone.model.io.ByteWriter;
import keystone.store.column.Shape;
import keystone.store.manifest.Subjects;
import keystone.store.page.Page;
import keystone.store.page.PageWriter;

/**
 * Gathers {@link VertexRecord}s into blocks, and ends the segment with a {@link SegmentFooter}.
 *
 * <p>A block ends before the record that would take it into the disk cache's next page. A small gap
 * is left empty. A larger one would waste too much, so that record then fills it, alone in a block.
 */
final class BlockWriter {
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final int GAPS_PER_PAGE = 32;
  private static final int NO_ROW = -1;

  private final PageWriter pages;
  private final int blockBytes;
  private final KeyPages.Writer keys;
  private final ListCounts.Writer counts = new ListCounts.Writer();
  private final ByteWriter block = new ByteWriter();

  private final ByteWriter record = new ByteWriter();
  private final BlockIndex.Builder index = new BlockIndex.Builder();
  private final LongArrayList hashes = new LongArrayList();
  private final Int2ObjectLinkedOpenHashMap<Shape> summaries = new Int2ObjectLinkedOpenHashMap<>();
  private final IntLinkedOpenHashSet labels = new IntLinkedOpenHashSet();
  private long firstHash;
  private int nextRowTag = NO_ROW;

  BlockWriter(PageWriter pages, SegmentLimits limits) {
    this.pages = pages;
    blockBytes = limits.blockBytes();
    keys = new KeyPages.Writer(limits);
  }

  Subjects subjects() {
    return ListSummaries.subjectsOf(labels, summaries.keySet());
  }

  int recordCount() {
    return hashes.size();
  }

  /** Adds some rows of the next record, whose vertex has this label, to the footer's statistics. */
  void summarise(int label, Shape rows) {
    Shape before = summaries.get(rows.tag());
    if (!ListTag.isEdges(rows.tag())) {
      labels.add(label);
      nextRowTag = rows.tag();
      if (before == null) {
        summaries.put(rows.tag(), new Shape().reset(rows.tag()));
      }
    } else {
      summaries.put(
          rows.tag(), (before == null ? new Shape().reset(rows.tag()) : before).union(rows));
    }
  }

  void count(int label, int tag, int rows) {
    counts.add(label, tag, rows);
  }

  void addRecord(VertexKey vertex, ByteWriter directory, ByteWriter payloads) {
    int start = block.size();
    VertexRecord.write(vertex, directory, payloads, block);
    long lastHash = hashes.isEmpty() ? 0 : hashes.getLong(hashes.size() - 1);
    if (start > 0 && lastHash != vertex.hash() && overflowsPage()) {
      record.writeRaw(block.array(), start, block.size() - start);
      block.truncate(start);
      endBlock();
      keys.writeFullPages(pages);
      block.writeRaw(record.array(), 0, record.size());
      record.clear();
      firstHash = BlockIndex.between(lastHash, vertex.hash());
      int gapBytes = Math.min(PageWriter.MAX_PAD_BYTES, blockBytes / GAPS_PER_PAGE);
      if (overflowsPage() && leftInPage() <= gapBytes) {
        pages.pad(leftInPage());
      }
    }
    hashes.add(vertex.hash());
    if (nextRowTag != NO_ROW) {
      keys.add(vertex, nextRowTag);
    }
    nextRowTag = NO_ROW;
  }

  void finish(List<Shape> dictionary, PairFilters.Writer pairs, ColumnCopier copier) {
    if (block.size() > 0) {
      endBlock();
    }
    List<ColumnCopies.Extent> copies = copier.finish();
    ByteWriter footer = pages.startFooter();
    footer.writeVarInt(hashes.size());
    writeShapes(footer, dictionary);
    writeShapes(footer, summaries.values());
    footer.writeIntArray(labels.toIntArray());
    index.write(footer);
    BloomFilter filter = new BloomFilter(hashes.size(), FILTER_BITS_PER_KEY);
    hashes.forEach(filter::add);
    filter.write(footer);
    keys.write(pages, footer);
    footer.writeList(copies, ColumnCopies.Extent::write);
    counts.write(footer);
    pairs.write(footer, index.end());
    pages.finish(footer);
  }

  private boolean overflowsPage() {
    return block.size() + Page.TRAILER_BYTES > leftInPage();
  }

  private int leftInPage() {
    return blockBytes - (int) (pages.sizeBytes() % blockBytes);
  }

  private void endBlock() {
    long offset = pages.append(block);
    index.add(firstHash, offset, block.size());
    block.clear();
  }

  private static void writeShapes(ByteWriter footer, Collection<Shape> shapes) {
    footer.writeList(
        shapes,
        (shape, out) -> {
          out.writeVarInt(shape.tag());
          shape.write(out);
        });
  }
}
