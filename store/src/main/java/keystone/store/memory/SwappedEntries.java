package keystone.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;
import static keystone.store.memory.MemoryTable.FIRST_OFFSET;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import keystone.model.VertexHash;
import keystone.runtime.SwapSpace;
import keystone.runtime.SwappedBytes;
import keystone.store.column.Bits;

/**
 * The oldest entries of a {@link MemoryTable}, all decided, in swap space. They keep their offsets,
 * so chains run on from the heap into them. One thread at a time appends, and any may read.
 *
 * <p>A hash table, also swapped, finds the head of each chain. A slot is 16 bits that check the
 * rest, the high half of the chain's name, and an offset or {@link Entry#NONE}.
 */
final class SwappedEntries {
  private static final VarHandle SLOT = JAVA_LONG.varHandle();
  private static final long UNCHECKED_BITS = (1L << 48) - 1;

  /** Most entries are no larger, and take one read. */
  private static final int USUAL_ENTRY_BYTES = 96;

  private final SwappedBytes bytes = new SwappedBytes();

  /** Where each append ended, by the highest version up to there. */
  private final ConcurrentSkipListMap<Long, Integer> ends =
      new ConcurrentSkipListMap<>(Map.of(0L, FIRST_OFFSET));

  private volatile MemorySegment slots = MemorySegment.NULL;
  private int end = FIRST_OFFSET;

  /**
   * Takes the entries that it lacks of a table, up to an offset. It may be repeated if it fails.
   */
  void append(SwapSpace space, byte[] arena, int base, int to) throws IOException {
    int from = FIRST_OFFSET + bytes.sizeBytes();
    bytes.append(space, arena, from - base, to - from);
    MemorySegment table = slots;
    int indexed = end;
    // Entries are larger than their headers and share chains, so it stays well short of full.
    int wantedSlots = to / Entry.HEADER_BYTES * 5 / 4 + 2;
    if (table.byteSize() < (long) wantedSlots * Long.BYTES) {
      table = emptyTable(space, Integer.highestOneBit(wantedSlots) * 2);
      indexed = FIRST_OFFSET;
    }
    long highestVersion = ends.lastKey();
    Entry entry = new Entry().in(arena, base, this, indexed);
    for (; entry.offset() < to; entry.moveTo(entry.offset() + entry.size())) {
      int chain = MemoryTable.chainOf(entry);
      set(table, indexOf(table, chain), (long) (chain >>> 16) << 32 | entry.offset());
      highestVersion = Math.max(highestVersion, entry.version());
    }
    slots = table;
    ends.put(highestVersion, to);
    end = to;
  }

  /** Where a chain's newest entry before an offset is, or {@link Entry#NONE}. */
  int newestBefore(int chain, int limit) {
    MemorySegment table = slots;
    int offset = (int) find(table, chain);
    // A later table has swapped out more than the one that asks ever held.
    while (offset >= limit) {
      offset = Bits.getInt(copyOf(offset), FIRST_OFFSET + Entry.PREVIOUS);
    }
    return offset;
  }

  /** No entry before this offset was committed above the version. */
  int endThrough(long version) {
    return requireNonNull(ends.floorEntry(version)).getValue();
  }

  /** An arena with only the entry at an offset. */
  byte[] copyOf(int offset) {
    byte[] arena =
        copyOf(offset, Math.min(USUAL_ENTRY_BYTES, FIRST_OFFSET + bytes.sizeBytes() - offset));
    int size = Bits.getInt(arena, FIRST_OFFSET + Entry.SIZE);
    return size <= USUAL_ENTRY_BYTES ? arena : copyOf(offset, size);
  }

  private byte[] copyOf(int offset, int length) {
    byte[] arena = new byte[FIRST_OFFSET + length + Bits.PADDING_BYTES];
    bytes.read(offset - FIRST_OFFSET, arena, FIRST_OFFSET, length);
    return arena;
  }

  private int indexOf(MemorySegment table, int chain) {
    return (int) (find(table, chain) >>> 32);
  }

  /**
   * The index of a chain's slot, or of the empty one that it would take, above the offset there.
   */
  private long find(MemorySegment table, int chain) {
    int mask = (int) (table.byteSize() / Long.BYTES) - 1;
    for (int index = chain & mask; ; index = (index + 1) & mask) {
      long slot = (long) SLOT.getAcquire(table, (long) index * Long.BYTES);
      if (slot != checked(slot & UNCHECKED_BITS, index)) {
        throw SwappedBytes.damaged();
      }
      int offset = (int) slot;
      if (offset == Entry.NONE
          || ((char) (slot >>> 32) == chain >>> 16
              && MemoryTable.chainOf(new Entry().in(copyOf(offset), 0, null, FIRST_OFFSET))
                  == chain)) {
        return (long) index << 32 | offset;
      }
    }
  }

  private static MemorySegment emptyTable(SwapSpace space, int slotCount) throws IOException {
    MemorySegment table = space.allocate(slotCount * Long.BYTES);
    for (int index = 0; index < slotCount; index++) {
      set(table, index, Entry.NONE);
    }
    return table;
  }

  private static void set(MemorySegment table, int index, long slot) {
    SLOT.setRelease(table, (long) index * Long.BYTES, checked(slot, index));
  }

  private static long checked(long slot, int index) {
    return slot | ((VertexHash.mix(slot + index) | Long.MIN_VALUE) & ~UNCHECKED_BITS);
  }
}
