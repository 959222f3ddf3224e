package keystone.store.tier;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.column.Bits;
import keystone.store.page.Page;
import keystone.store.segment.BlockIndex;
import keystone.store.segment.ListMask;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * Copies a segment's records without some of their lists. It holds one stored slab at a time, since
 * the whole segment may be many times the room that was found for the copy.
 */
final class PartialCopy {
  /** No record is at the offset 0, which stands for none. */
  private static final int FIRST_OFFSET = 1;

  private final IntPredicate isKept;
  private final ListHeat heat;
  private final List<byte[]> slabs = new ArrayList<>();
  private final IntList offsets = new IntArrayList();
  private final ByteWriter slab = new ByteWriter();
  private final ByteWriter directory = new ByteWriter();
  private final ByteWriter payloads = new ByteWriter();
  private final VertexKey vertex = new VertexKey();

  private PartialCopy(long omitted, ListHeat heat) {
    this.heat = heat;
    isKept = tag -> (ListMask.of(tag) & omitted) == 0;
    slab.writeRaw(new byte[FIRST_OFFSET], 0, FIRST_OFFSET);
  }

  /**
   * Returns null where {@link ResidentRecords#index} would.
   *
   * @param stored is asked for the slabs in order, up to the last that has a block
   */
  static @Nullable ResidentRecords of(
      SegmentFooter footer, IntFunction<byte[]> stored, long omitted, ListHeat heat) {
    PartialCopy copy = new PartialCopy(omitted, heat);
    VertexRecord record = new VertexRecord();
    byte[] source = {};
    for (int number = 0, taken = 0; number < footer.blocks().count(); number++) {
      BlockIndex.Block block = footer.blocks().get(number);
      while (taken <= block.offset() / Page.SLAB_BYTES) {
        source = stored.apply(taken++);
      }
      ByteReader records = ResidentRecords.open(block, source);
      if (records == null) {
        return null;
      }
      int end = records.position() + records.remaining();
      for (int at = records.position(); at < end; at = record.end()) {
        copy.add(record.wrap(source, at, footer.shapes()));
      }
    }
    copy.endSlab(copy.slab.size() + Bits.PADDING_BYTES);
    return ResidentRecords.ofCopy(footer, copy.slabs.toArray(byte[][]::new), copy.offsets, omitted);
  }

  private void add(VertexRecord record) {
    while (record.next()) {
      heat.noteList(record.tag(), record.payloadBytes());
    }
    directory.truncate(0);
    payloads.truncate(0);
    record.copyParts(isKept, directory, payloads);
    if (directory.size() == 0) {
      return;
    }
    int start = slab.size();
    VertexRecord.write(record.readKey(vertex), directory, payloads, slab);
    if (start > FIRST_OFFSET && slab.size() + Bits.PADDING_BYTES > Page.SLAB_BYTES) {
      endSlab(Math.max(Page.SLAB_BYTES, start + Bits.PADDING_BYTES));
      start = FIRST_OFFSET;
      VertexRecord.write(vertex, directory, payloads, slab);
    }
    offsets.add(slabs.size() * Page.SLAB_BYTES + start);
  }

  private void endSlab(int sizeBytes) {
    slabs.add(Arrays.copyOf(slab.array(), sizeBytes));
    slab.truncate(FIRST_OFFSET);
  }
}
