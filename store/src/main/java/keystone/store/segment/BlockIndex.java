package keystone.store.segment;

import static keystone.blob.cache.CachingBlobStore.PAGE_BYTES;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Where a segment's blocks are, and the hash at which each one's range starts, in about 7 bytes a
 * block. Immutable.
 *
 * <pre>
 * index = count (zeros:byte step gap size)*       (numbers are varints)
 * </pre>
 *
 * <p>A range starts {@code step << zeros} after the one before, and its block {@code gap} bytes
 * after the end of the last. The writer makes steps short by starting a range at the roundest hash
 * that lies between two blocks. Memory has the same bytes, with a way in at every sixteenth block.
 */
public final class BlockIndex {
  private static final int GROUP = 16;

  /** A block, and the first hash of its range. */
  public record Block(int number, long firstHash, long offset, int sizeBytes) {}

  private final int count;
  private final byte[] entries;
  // For each group: its first block's hash, where the block before ends, and its first entry.
  private final long[] hashes;
  private final long[] ends;
  private final int[] positions;

  private BlockIndex(Builder built) {
    count = built.count;
    entries = built.entries.toArray();
    hashes = built.hashes.toLongArray();
    ends = built.ends.toLongArray();
    positions = built.positions.toIntArray();
  }

  /** Format version 1 had each block's first hash, as a long, in place of the step. */
  static BlockIndex read(ByteReader in, int formatVersion) {
    Builder builder = new Builder();
    for (int left = in.readCount(); left > 0; left--) {
      long hash = formatVersion == 1 ? in.readLong() : builder.hash + readStep(in);
      builder.add(hash, builder.end + in.readVarLong(), in.readVarInt());
    }
    return new BlockIndex(builder);
  }

  /** The roundest hash that is above one hash and not above a higher one. */
  static long between(long lower, long higher) {
    return higher & -Long.highestOneBit(lower ^ higher);
  }

  public int count() {
    return count;
  }

  public Block get(int number) {
    return seek(number / GROUP, number, -1);
  }

  /** The last block that starts at or before a hash, or the first block. There must be one. */
  public Block find(long hash) {
    int low = 0;
    for (int high = hashes.length - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (Long.compareUnsigned(hashes[middle], hash) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return seek(low, Math.min(count, (low + 1) * GROUP) - 1, hash);
  }

  /**
   * The size of the next block, if it starts in this one's page of the disk cache and ends in the
   * next.
   */
  public int crossingBytesAfter(Block block) {
    Block next = block.number + 1 < count ? get(block.number + 1) : block;
    long lastPage = (next.offset + next.sizeBytes - 1) / PAGE_BYTES;
    return next.offset == block.offset + block.sizeBytes
            && lastPage == block.offset / PAGE_BYTES + 1
            && next.offset / PAGE_BYTES < lastPage
        ? next.sizeBytes
        : 0;
  }

  long memoryBytes() {
    return entries.length + 20L * hashes.length;
  }

  /** Goes through a group as far as a block's number or a hash, whichever comes first. */
  private Block seek(int group, int lastNumber, long lastHash) {
    ByteReader in = new ByteReader(entries, positions[group], entries.length - positions[group]);
    readStep(in);
    long hash = hashes[group];
    long end = ends[group];
    for (int number = group * GROUP; ; number++) {
      long offset = end + in.readVarLong();
      int sizeBytes = in.readVarInt();
      long nextHash = number == lastNumber ? 0 : hash + readStep(in);
      if (number == lastNumber || Long.compareUnsigned(nextHash, lastHash) > 0) {
        return new Block(number, hash, offset, sizeBytes);
      }
      hash = nextHash;
      end = offset + sizeBytes;
    }
  }

  private static long readStep(ByteReader in) {
    int zeros = in.readByte();
    return in.readVarLong() << zeros;
  }

  /** Takes the blocks in order. */
  static final class Builder {
    private final ByteWriter entries = new ByteWriter();
    private final LongArrayList hashes = new LongArrayList();
    private final LongArrayList ends = new LongArrayList();
    private final IntArrayList positions = new IntArrayList();
    private int count;
    private long hash;
    private long end;

    void add(long firstHash, long offset, int sizeBytes) {
      if (count++ % GROUP == 0) {
        hashes.add(firstHash);
        ends.add(end);
        positions.add(entries.size());
      }
      int zeros = Long.numberOfTrailingZeros(firstHash - hash) % Long.SIZE;
      entries.writeByte(zeros);
      entries.writeVarLong((firstHash - hash) >>> zeros);
      entries.writeVarLong(offset - end);
      entries.writeVarInt(sizeBytes);
      hash = firstHash;
      end = offset + sizeBytes;
    }

    /** Where the last block ends. */
    long end() {
      return end;
    }

    void write(ByteWriter out) {
      out.writeVarInt(count);
      out.writeRaw(entries.array(), 0, entries.size());
    }
  }
}
