package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.List;
import keystone.model.BloomFilter;
import keystone.model.io.ByteWriter;
import keystone.store.column.Shape;
import keystone.store.page.Page;
import keystone.store.page.PageWriter;

/** Gathers {@link VertexRecord}s into blocks, and ends the segment with a {@link SegmentFooter}. */
final class BlockWriter {
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final int USUAL_KEY_BYTES = 12;

  private final PageWriter pages;
  private final int blockBytes;
  private final ByteWriter block = new ByteWriter();

  private final ByteWriter blockIndex = new ByteWriter();
  private final LongArrayList hashes = new LongArrayList();
  private final Int2ObjectLinkedOpenHashMap<Shape> summaries = new Int2ObjectLinkedOpenHashMap<>();
  private final IntLinkedOpenHashSet labels = new IntLinkedOpenHashSet();
  private int blockCount;
  private long lastBlockEnd;

  BlockWriter(PageWriter pages, int blockBytes) {
    this.pages = pages;
    this.blockBytes = blockBytes;
  }

  int recordCount() {
    return hashes.size();
  }

  /** Adds some rows of a vertex with this label to the footer's statistics. */
  void summarise(int label, Shape rows) {
    Shape before = summaries.get(rows.tag());
    if (!ListTag.isEdges(rows.tag())) {
      labels.add(label);
      if (before == null) {
        summaries.put(rows.tag(), new Shape().reset(rows.tag()));
      }
    } else {
      summaries.put(
          rows.tag(), (before == null ? new Shape().reset(rows.tag()) : before).union(rows));
    }
  }

  void addRecord(VertexKey vertex, ByteWriter directory, ByteWriter payloads) {
    int length = directory.size() + payloads.size() + USUAL_KEY_BYTES;
    if (block.size() > 0
        && block.size() + length + Page.TRAILER_BYTES > blockBytes
        && hashes.getLong(hashes.size() - 1) != vertex.hash()) {
      endBlock();
    }
    if (block.size() == 0) {
      blockIndex.writeLong(vertex.hash());
    }
    hashes.add(vertex.hash());
    VertexRecord.write(vertex, directory, payloads, block);
  }

  void finish(List<Shape> dictionary, PairFilters.Writer pairs) {
    if (block.size() > 0) {
      endBlock();
    }
    ByteWriter footer = pages.startFooter();
    footer.writeVarInt(hashes.size());
    writeShapes(footer, dictionary);
    writeShapes(footer, summaries.values());
    footer.writeIntArray(labels.toIntArray());
    footer.writeVarInt(blockCount);
    footer.writeRaw(blockIndex.array(), 0, blockIndex.size());
    BloomFilter filter = new BloomFilter(hashes.size(), FILTER_BITS_PER_KEY);
    hashes.forEach(filter::add);
    filter.write(footer);
    pairs.write(footer, lastBlockEnd);
    pages.finish(footer);
  }

  private void endBlock() {
    long offset = pages.append(block);
    blockIndex.writeVarLong(offset - lastBlockEnd);
    blockIndex.writeVarInt(block.size());
    lastBlockEnd = offset + block.size();
    blockCount++;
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
