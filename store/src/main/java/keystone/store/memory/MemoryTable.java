package keystone.store.memory;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.Consumer;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.value.RowLimit;
import keystone.runtime.SwapOut;
import keystone.runtime.SwapSpace;
import keystone.store.column.Bits;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/**
 * An append-only table of {@link Entry entries}, for one writer and any number of readers, which
 * take no lock.
 *
 * <p>It is two arrays of primitives, so the collector has nothing to trace. Entries lie in the
 * arena in the order that they were prepared. Each is on one <em>chain</em>, newest first: of a
 * vertex's row, its outgoing edges, its incoming edges, or a hold. A hash table finds the heads.
 *
 * <p>A reader may be left with an arena that the writer has outgrown, and so see an entry as
 * pending after it has been decided. That is safe: it reports the transaction, and is told.
 *
 * <p>Its oldest entries may be {@linkplain SwappedEntries swapped out}. That gives a new table, in
 * which every entry has the same offset, and the arena and the hash table have only the later ones.
 */
public final class MemoryTable {
  /** Where the first entry is. */
  public static final int FIRST_OFFSET = 8;

  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
  private static final AtomicIntegerFieldUpdater<MemoryTable> END =
      AtomicIntegerFieldUpdater.newUpdater(MemoryTable.class, "end");
  private static final long[] NO_SLOTS = new long[1];
  private static final byte[] NO_ARENA = {};
  private static final int[] NO_OFFSETS = {};

  private static final int ROW_CHAIN = 0;
  private static final int EDGE_CHAINS = 1;
  private static final int HOLD_CHAIN = 3;

  private static final int LONG_CHAIN_ENTRIES = 2048;

  /**
   * One entry in so many has its chain measured. It is prime, so no pattern of writes dodges it.
   */
  private static final int MEASURED_ONE_IN = 509;

  /** A chain up to this long costs a read little beside its other work. */
  private static final int SHORT_CHAIN_ENTRIES = 64;

  /** Flushing an entry costs about as much as reads' passing over it this many times. */
  private static final int WALKS_PER_FLUSH = 64;

  /** A flush's upload and manifest count as this many more entries. */
  private static final long FLUSH_OVERHEAD_ENTRIES = 16_384;

  private static final int PATCH_GROUPS = 16;

  private final @Nullable SwappedEntries swapped;

  /** How many bytes are swapped out, and so what an offset exceeds its place in the arena by. */
  private final int base;

  // A slot is a chain's 32-bit name above its newest entry's offset, or 0.
  private volatile long[] slots = NO_SLOTS;
  private volatile byte[] arena = NO_ARENA;
  private volatile int end = FIRST_OFFSET;
  private volatile int[] rowOffsets = NO_OFFSETS;
  private volatile int rowCount;
  // Which tokens any patch has touched, above which labels any put or delete has, as masks.
  private volatile long rowChanges;
  // Readers race on this, and may lose counts.
  private volatile long walkedEntries;
  // These two are published by the end. The patches are summed by their vertices' hashes.
  private int largestEntryBytes;
  private final int[] patchBytes = new int[PATCH_GROUPS];
  private int chains;
  private int tombstoneCount;
  private volatile boolean hasVertexDeletes;
  private int entryCount;
  private boolean hasLongChain;

  public MemoryTable() {
    swapped = null;
    base = 0;
  }

  /** Carries on from a table whose entries before an offset have been swapped out. */
  private MemoryTable(MemoryTable old, SwappedEntries swapped, int from) {
    this.swapped = swapped;
    base = from - FIRST_OFFSET;
    end = old.end;
    arena = Arrays.copyOfRange(old.arena, base - old.base, end - old.base + Bits.PADDING_BYTES);
    long[] kept = Arrays.stream(old.slots).filter(slot -> (int) slot >= from).toArray();
    chains = kept.length;
    slots = hashed(kept, Integer.highestOneBit(4 * chains + 1));
    rowOffsets = old.rowOffsets;
    rowCount = old.rowCount;
    rowChanges = old.rowChanges;
    walkedEntries = old.walkedEntries;
    largestEntryBytes = old.largestEntryBytes;
    System.arraycopy(old.patchBytes, 0, patchBytes, 0, PATCH_GROUPS);
    tombstoneCount = old.tombstoneCount;
    hasVertexDeletes = old.hasVertexDeletes;
    entryCount = old.entryCount;
    hasLongChain = old.hasLongChain;
  }

  public static int rowChain(long vertexHash) {
    return chain(vertexHash, ROW_CHAIN);
  }

  public static int edgeChain(long vertexHash, Direction direction) {
    return chain(vertexHash, EDGE_CHAINS + direction.ordinal());
  }

  static int holdChain(long digest) {
    return chain(digest, HOLD_CHAIN);
  }

  /** Moves the view to a chain's newest entry, or past the end if it has none. Any thread. */
  public Entry newest(int chain, Entry view) {
    int offset = orSwapped(newestOffset(chain), chain);
    // The arena is read after the slot, so it is at least as new.
    return offset == Entry.NONE ? view.moveTo(Entry.NONE) : place(view, offset);
  }

  /** Where a chain's newest entry is on the heap, or {@link Entry#NONE}. Any thread. */
  public int newestOffset(int chain) {
    long[] table = slots;
    int mask = table.length - 1;
    for (int index = chain & mask; ; index = (index + 1) & mask) {
      long slot = (long) SLOT.getAcquire(table, index);
      if (slot == 0 || (int) (slot >>> 32) == chain) {
        return (int) slot;
      }
    }
  }

  /** Where the entry before one on its chain is on the heap, or {@link Entry#NONE}. Any thread. */
  public int olderOffset(int offset) {
    int older = Bits.getInt(arena, offset - base + Entry.PREVIOUS);
    return older < FIRST_OFFSET + base ? Entry.NONE : older;
  }

  /** Loads the slot that a search for a chain tries first, so that it is cached by then. */
  public int touchSlot(int chain) {
    long[] table = slots;
    return (int) table[chain & (table.length - 1)];
  }

  /** Loads an entry, so that it is cached by the time it is read. */
  public int touchEntry(int offset) {
    byte[] bytes = arena;
    return bytes[offset - base]
        + bytes[offset - base + Entry.HEADER_BYTES + Bits.PADDING_BYTES - 1];
  }

  /** Loads the last entries, which the next append or outcome is likely to touch. */
  public int touchTail() {
    byte[] bytes = arena;
    int at = Math.min(end - base, bytes.length - 1);
    return at < 0 ? 0 : bytes[at] + bytes[Math.max(0, at - 64)] + slots.length;
  }

  /** Visits every entry, oldest first, through one reused view. Any thread. */
  public void forEach(Consumer<Entry> visitor) {
    forEachBetween(FIRST_OFFSET, end, visitor);
  }

  /** As {@link #forEach}, between two values that {@link #end} has had. */
  public void forEachBetween(int from, int limit, Consumer<Entry> visitor) {
    Entry entry = place(new Entry(), from);
    while (entry.offset() < limit) {
      visitor.accept(entry);
      entry.moveTo(entry.offset() + entry.size());
    }
  }

  /** As {@link #forEach}, for only the entries that change a row, which are usually few. */
  public void forEachRow(Consumer<Entry> visitor) {
    forEachRowFrom(0, visitor);
  }

  /** The same, past the first so many. Returns how many there are. */
  int forEachRowFrom(int first, Consumer<Entry> visitor) {
    int count = rowCount;
    forEachAt(rowOffsets, first, count, visitor);
    return count;
  }

  /** A view that can move to any entry that there is by now. */
  public Entry newView() {
    return place(new Entry(), Entry.NONE);
  }

  /** As {@link #forEach}, for the entries at a range of these offsets. */
  public void forEachAt(int[] offsets, int from, int to, Consumer<Entry> visitor) {
    Entry entry = place(new Entry(), Entry.NONE);
    for (int i = from; i < to; i++) {
      visitor.accept(entry.moveTo(offsets[i]));
    }
  }

  /** How many entries change a row. Any thread may ask. */
  public int rowCount() {
    return rowCount;
  }

  /** False if no entry replaces a row of the label, or patches any of the tokens. Any thread. */
  public boolean mayChangeRows(int label, int tokenMask) {
    return (rowChanges & rowMask(label, tokenMask)) != 0;
  }

  /** No row or edge is larger after any of its changes, if no stored one is larger than this. */
  public long largestRowBytes(long storedBytes) {
    long changedBytes =
        end == FIRST_OFFSET
            ? 0
            : Math.max(storedBytes, largestEntryBytes) + Arrays.stream(patchBytes).max().orElse(0);
    return Math.max(storedBytes, Math.min(RowLimit.BYTES, changedBytes));
  }

  /** Where the next entry will go. */
  public int end() {
    return end;
  }

  public long memoryBytes() {
    return end == FIRST_OFFSET ? 0 : arena.length + (long) slots.length * Long.BYTES;
  }

  public int swappedBytes() {
    return base;
  }

  /**
   * Plans to swap out the entries before a value of {@link #end}, which are all decided.
   *
   * @param successor is given the table that takes this one's place
   */
  public SwapOut swapOut(int to, Consumer<MemoryTable> successor) {
    byte[] bytes = arena;
    return new SwapOut() {
      private @Nullable SwappedEntries written;

      @Override
      public long sizeBytes() {
        return (long) to - FIRST_OFFSET - base;
      }

      @Override
      public void write(SwapSpace space) throws IOException {
        if (sizeBytes() > 0) {
          written = swapped == null ? new SwappedEntries() : swapped;
          written.append(space, bytes, base, to);
        }
      }

      @Override
      public void finish() {
        if (written != null) {
          successor.accept(new MemoryTable(MemoryTable.this, written, to));
        }
      }
    };
  }

  /** Commits the entries between two values of {@link #end}. */
  public void commit(int from, int to, long version) {
    decide(from, to, Entry.COMMITTED, version);
  }

  public void abort(int from, int to) {
    decide(from, to, Entry.ABORTED, 0);
  }

  /**
   * Copies the entries in a range that are pending, or committed above a version, to another table.
   */
  public void copyAbove(long version, int from, int to, MemoryTable target) {
    int first = swapped == null ? FIRST_OFFSET : swapped.endThrough(version);
    Entry entry = place(new Entry(), Math.max(from, first));
    for (; entry.offset() < to; entry.moveTo(entry.offset() + entry.size())) {
      if (outlives(entry, version)) {
        entry.appendTo(target);
      }
    }
  }

  /** Counts the entries of one chain that a read has passed over. Any thread. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // It is only an estimate.
  public void noteWalk(int entries) {
    if (entries > SHORT_CHAIN_ENTRIES) {
      walkedEntries += entries;
    }
  }

  /**
   * Whether one vertex has so many entries that each read of it is slow, or reads have spent as
   * much on long chains as a flush would cost. The writer's thread.
   */
  public boolean hasLongChain() {
    return hasLongChain || walkedEntries > WALKS_PER_FLUSH * (entryCount + FLUSH_OVERHEAD_ENTRIES);
  }

  /** How many entries delete a vertex, or delete or replace an edge. The writer's thread. */
  public int tombstoneCount() {
    return tombstoneCount;
  }

  public boolean hasVertexDeletes() {
    return hasVertexDeletes;
  }

  /** Adds an encoded entry, and makes it visible. */
  void append(byte[] source, int start, int size) {
    int offset = end;
    byte[] bytes = arena;
    int at = offset - base;
    int needed = Math.addExact(at, size + Bits.PADDING_BYTES);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(512, Math.max(needed, needed + (needed >> 2))));
      arena = bytes;
    }
    System.arraycopy(source, start, bytes, at, size);
    Entry entry = place(new Entry(), offset);
    if (entry.isRow()) {
      boolean replaces = entry.kind() == Entry.PUT || entry.kind() == Entry.DELETE;
      long before = rowChanges;
      rowChanges = before | (replaces ? rowMask(entry.label(), 0) : (long) entry.tag() << 32);
      int count = rowCount;
      int[] offsets = IntArrays.grow(rowOffsets, count + 1);
      offsets[count] = offset;
      rowOffsets = offsets;
      rowCount = count + 1;
    }
    if (entry.kind() == Entry.DELETE) {
      hasVertexDeletes = true;
    }
    tombstoneCount +=
        entry.kind() == Entry.DELETE || (entry.isEdge() && entry.kind() != Entry.ADD_EDGE) ? 1 : 0;
    if ((chains + 1) * 2 > slots.length) {
      long[] full = slots;
      slots = hashed(full, Math.max(16, full.length * 2));
    }
    int chain = chainOf(entry);
    if (entry.kind() == Entry.PATCH || entry.kind() == Entry.SHARED_PATCH) {
      patchBytes[chain & (PATCH_GROUPS - 1)] += size;
    } else {
      largestEntryBytes = Math.max(largestEntryBytes, size);
    }

    long[] table = slots;
    int index = indexOf(table, chain);
    chains += table[index] == 0 ? 1 : 0;
    Bits.setInt(bytes, at + Entry.PREVIOUS, orSwapped((int) table[index], chain));
    SLOT.setRelease(table, index, (long) chain << 32 | offset);
    // A release store: a full fence would wait for every cache miss of this append.
    END.lazySet(this, offset + size);
    if (++entryCount % MEASURED_ONE_IN == 0 && !hasLongChain) {
      hasLongChain = isLong(entry);
    }
  }

  private Entry place(Entry view, int offset) {
    return view.in(arena, base, swapped, offset);
  }

  private int orSwapped(int newestOnHeap, int chain) {
    return swapped == null || newestOnHeap != Entry.NONE
        ? newestOnHeap
        : swapped.newestBefore(chain, FIRST_OFFSET + base);
  }

  private static boolean isLong(Entry newest) {
    for (int left = LONG_CHAIN_ENTRIES; left > 0 && newest.exists(); left--) {
      newest.moveBack();
    }
    return newest.exists();
  }

  private void decide(int from, int to, byte state, long version) {
    Entry entry = place(new Entry(), from);
    for (; entry.offset() < to; entry.moveTo(entry.offset() + entry.size())) {
      entry.decide(state, version);
    }
  }

  private static long[] hashed(long[] slots, int capacity) {
    long[] table = new long[capacity];
    for (long slot : slots) {
      if (slot != 0) {
        table[indexOf(table, (int) (slot >>> 32))] = slot;
      }
    }
    return table;
  }

  private static boolean outlives(Entry entry, long version) {
    byte state = entry.state();
    return state == Entry.PENDING || (state == Entry.COMMITTED && entry.version() > version);
  }

  private static long rowMask(int label, int tokenMask) {
    return (long) tokenMask << 32 | Integer.toUnsignedLong(Entry.maskOf(label));
  }

  private static int indexOf(long[] table, int chain) {
    int index = chain & (table.length - 1);
    while (table[index] != 0 && (int) (table[index] >>> 32) != chain) {
      index = (index + 1) & (table.length - 1);
    }
    return index;
  }

  static int chainOf(Entry entry) {
    if (entry.kind() == Entry.HOLD) {
      return holdChain(entry.key());
    }
    long hash = VertexHash.of(entry.label(), entry.key());
    return entry.isRow() ? rowChain(hash) : edgeChain(hash, ListTag.direction(entry.tag()));
  }

  /** A vertex's chains get neighbouring names, so their slots tend to share a cache line. */
  private static int chain(long hash, int part) {
    return (int) hash + part;
  }
}
