package keystone.store.tier;

import it.unimi.dsi.fastutil.ints.IntList;
import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.store.column.Bits;
import keystone.store.column.Shape;
import keystone.store.page.Page;
import keystone.store.segment.BlockIndex;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * A segment's bytes as they were stored, or a {@link PartialCopy} of them, with a hash table from
 * vertex to record. A lookup touches a word of a filter, one slot and then the record; a row or
 * list that is not here mostly costs only the word. Immutable.
 *
 * <p>The table and the filter are built on loading, so they take no room in the blob store. A slot
 * holds a record's offset, and in the bits left over, a fingerprint of its hash.
 */
public final class ResidentRecords {
  private static final int RECORDS_PER_FILTER_WORD = 4;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int RECORD_HEAD_BYTES = 32;
  private static final int MAX_PREFETCH_BYTES = 512;

  private final long[] filter;
  private final int filterWords;
  private final int[] table;
  private final byte[][] slabs;
  private final byte[] firstSlab;
  private final Shape[] shapes;

  private final int slotCount;
  private final int offsetBits;
  private final int lastSlabOffset;
  private final int lastSlabBytes;
  private final int usualRecordBytes;
  private final boolean hasEdgeTombstones;
  private final long omitted;

  private ResidentRecords(SegmentFooter footer, byte[][] slabs, int count, long omitted) {
    this.omitted = omitted;
    filterWords = filterWords(count);
    filter = new long[filterWords];
    slotCount = slotCount(count);
    lastSlabOffset = (slabs.length - 1) * Page.SLAB_BYTES;
    lastSlabBytes = slabs[slabs.length - 1].length;
    usualRecordBytes =
        Math.min(MAX_PREFETCH_BYTES, (lastSlabOffset + lastSlabBytes) / Math.max(1, count));
    this.table = new int[slotCount];
    this.slabs = slabs;
    firstSlab = slabs[0];
    this.shapes = footer.shapes();

    offsetBits = offsetBits(slabs);
    this.hasEdgeTombstones = footer.hasEdgeTombstones();
  }

  static long tableBytes(int records) {
    return (long) slotCount(records) * Integer.BYTES + (long) filterWords(records) * Long.BYTES;
  }

  private static int slotCount(int records) {
    return records + records / 2 + 1;
  }

  private static int filterWords(int records) {
    return records / RECORDS_PER_FILTER_WORD + 1;
  }

  /** What the filter knows a vertex's row or list by, with its tombstones. */
  public static long nameOf(long vertexHash, int list) {
    return VertexHash.mix(vertexHash + list);
  }

  /**
   * Checks every block and builds the table. Returns null if the segment has over 2 GB, a record
   * larger than a slab or a corrupt block: its records are then found through its footer.
   */
  static @Nullable ResidentRecords index(SegmentFooter footer, byte[][] slabs, ListHeat heat) {
    if (offsetBits(slabs) >= Integer.SIZE) {
      return null;
    }
    ResidentRecords records = new ResidentRecords(footer, slabs, footer.recordCount(), 0);
    VertexRecord record = new VertexRecord();
    VertexKey vertex = new VertexKey();
    for (int number = 0; number < footer.blocks().count(); number++) {
      BlockIndex.Block block = footer.blocks().get(number);
      ByteReader bytes = open(block, records.slabOf((int) block.offset()));
      if (bytes == null) {
        return null;
      }
      int slabOffset = (int) block.offset() - bytes.position();
      int end = bytes.position() + bytes.remaining();
      for (int at = bytes.position(); at < end; at = record.end()) {
        records.add(slabOffset + at, record, vertex, heat);
      }
    }
    return records;
  }

  /** The same for a {@link PartialCopy}, whose records are at these offsets. */
  static @Nullable ResidentRecords ofCopy(
      SegmentFooter footer, byte[][] slabs, IntList offsets, long omitted) {
    if (offsetBits(slabs) >= Integer.SIZE) {
      return null;
    }
    ResidentRecords records = new ResidentRecords(footer, slabs, offsets.size(), omitted);
    VertexRecord record = new VertexRecord();
    VertexKey vertex = new VertexKey();
    offsets.forEach(offset -> records.add(offset, record, vertex, null));
    return records;
  }

  /** The records of a block that starts in this slab, or null if it is corrupt or goes beyond. */
  static @Nullable ByteReader open(BlockIndex.Block block, byte[] slab) {
    try {
      return Page.withinOneSlab(block.offset(), block.sizeBytes())
          ? Page.open(slab, (int) (block.offset() % Page.SLAB_BYTES), block.sizeBytes())
          : null;
    } catch (FormatException _) {
      return null;
    }
  }

  /** The lists that it lacks, as a {@link keystone.store.segment.ListMask}. */
  long omitted() {
    return omitted;
  }

  long memoryBytes() {
    return (long) lastSlabOffset
        + lastSlabBytes
        + (long) slotCount * Integer.BYTES
        + (long) filterWords * Long.BYTES;
  }

  public boolean hasEdgeTombstones() {
    return hasEdgeTombstones;
  }

  /** False if the row or list of this {@linkplain #nameOf name} is not here. */
  public boolean mayHave(long name) {
    return chanceOf(name) != 0;
  }

  /** The same as 0 or 1, by arithmetic alone, so that no branch waits for the filter's word. */
  public int chanceOf(long name) {
    return Long.numberOfLeadingZeros(bitsOf(name) & ~filter[wordOf(name)]) / Long.SIZE;
  }

  /** Moves the view to a vertex's record, if there is one. */
  public boolean find(VertexKey vertex, VertexRecord record) {
    int fingerprint = fingerprint(vertex.hash());
    for (int index = home(vertex.hash()); table[index] != 0; index = next(index)) {
      int offset = table[index] ^ fingerprint;
      if (offset >>> offsetBits == 0
          && record.wrap(slabOf(offset), offset % Page.SLAB_BYTES, shapes).is(vertex)) {
        return true;
      }
    }
    return false;
  }

  /** Loads the slot that {@link #find} tries first, and what else it will go through. */
  public int touchSlot(long hash) {
    return table[home(hash)] + shapes.length;
  }

  /** Where the record that {@link #find} tries first is, or 0. */
  public int likelyOffset(long hash) {
    int fingerprint = fingerprint(hash);
    for (int index = home(hash); table[index] != 0; index = next(index)) {
      int offset = table[index] ^ fingerprint;
      if (offset >>> offsetBits == 0) {
        return offset;
      }
    }
    return 0;
  }

  /** Loads the start of a record, and this many quarters of an average one after that. */
  public int touchRecord(int offset, int quarters) {
    byte[] slab = slabOf(offset);
    int start = offset % Page.SLAB_BYTES;
    // The array's own length would be one more miss to wait for.
    int slabEnd = offset - start == lastSlabOffset ? lastSlabBytes : Page.SLAB_BYTES;
    int end = Math.min(slabEnd - 1, start + RECORD_HEAD_BYTES + (usualRecordBytes * quarters >> 2));
    int loaded = slab[end];
    for (int at = start; at < end; at += CACHE_LINE_BYTES) {
      loaded += slab[at];
    }
    return loaded;
  }

  private void add(int offset, VertexRecord record, VertexKey vertex, @Nullable ListHeat heat) {
    long hash =
        record.wrap(slabOf(offset), offset % Page.SLAB_BYTES, shapes).readKey(vertex).hash();
    int index = home(hash);
    while (table[index] != 0) {
      index = next(index);
    }
    table[index] = fingerprint(hash) | offset;
    while (record.next()) {
      long name = nameOf(hash, ListTag.listOf(record.tag()));
      filter[wordOf(name)] |= bitsOf(name);
      if (heat != null) {
        heat.noteList(record.tag(), record.payloadBytes());
      }
    }
  }

  private static int offsetBits(byte[][] slabs) {
    return Bits.width((long) slabs.length * Page.SLAB_BYTES);
  }

  /** Most segments are one slab, and this spares them a cache miss. */
  private byte[] slabOf(int offset) {
    return offset < Page.SLAB_BYTES ? firstSlab : slabs[offset / Page.SLAB_BYTES];
  }

  private int home(long hash) {
    return (int) ((hash & 0xFFFFFFFFL) * slotCount >>> 32);
  }

  private int next(int index) {
    return index + 1 == slotCount ? 0 : index + 1;
  }

  private int fingerprint(long hash) {
    return (int) (hash >>> 32) << offsetBits;
  }

  private int wordOf(long name) {
    return (int) ((name >>> 32) * filterWords >>> 32);
  }

  private static long bitsOf(long name) {
    return 1L << name | 1L << (name >>> 6) | 1L << (name >>> 12);
  }
}
