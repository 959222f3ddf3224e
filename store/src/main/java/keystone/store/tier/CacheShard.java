package keystone.store.tier;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.page.Page;
import org.jspecify.annotations.Nullable;

/**
 * A part of the {@link PieceCache}: entries packed end to end, and a hash table of where they are.
 * A piece thus costs about 16 bytes beside its own, and is no object for the collector to move.
 *
 * <pre>
 * entry = length object detail piece        (numbers are varints; the length is of what follows)
 * slot  = place:22 news:1 uses:9 hash:32    (the place is the entry's offset plus one)
 * </pre>
 *
 * <p>A piece's <em>worth</em> is its uses for each byte. Once the shard is over its share it is
 * compacted in place, without those that are worth least. From then on a piece gets in only if it
 * is worth more than they were, so a scan cannot flush the shard; or if it missed a moment ago too,
 * so that the lists of a vertex that has just turned hot need not first outcount the others. Uses
 * are halved as misses go by. Thread-safe.
 */
final class CacheShard {
  /** An offset must fit a slot's place, and leave its sign alone. */
  static final int MAX_SHARE_BYTES = 1 << 20;

  private static final int PLACE_SHIFT = 42;
  private static final int MAX_USES = 511;
  private static final int HOT_USES = 2;

  /** The piece's uses have doubled since another node was last told of it. */
  private static final long NEWS = 1L << (PLACE_SHIFT - 1);

  private static final long ONE_USE = 1L << Integer.SIZE;
  private static final int MISSES_PER_ENTRY_BEFORE_AGEING = 8;
  private static final int BYTES_PER_COUNTER = 32;
  private static final int LATE_MISSES = 64;

  /** What a compaction leaves. More would hold a little more, and be compacted far more often. */
  private static final double KEPT_SHARE = 0.95;

  /** A table is rebuilt when it is fuller than the first, to be as full as the second. */
  private static final double MAX_LOAD = 0.85;

  private static final double NEW_LOAD = 0.7;
  private static final double SLOT_BYTES = Long.BYTES / NEW_LOAD;
  private static final long[] NO_SLOTS = new long[1];

  private final AtomicLong totalBytes;
  private final PagedBytes entries = new PagedBytes();
  private final int[] lateMisses = new int[LATE_MISSES];
  private long[] slots = NO_SLOTS;
  private int entryCount;
  private UseSketch sketch = new UseSketch(0);
  private double evictedWorth;
  private int missesSinceAgeing;
  private int missesSincePurging;

  /** Takes a piece, whose bytes are its to keep. */
  interface Taker {
    void take(int object, int uses, long detail, ByteReader piece);
  }

  /** It keeps its size added to the total. */
  CacheShard(AtomicLong totalBytes) {
    this.totalBytes = totalBytes;
  }

  synchronized @Nullable ByteReader get(int hash, int object, long detail, boolean isUse) {
    int index = find(hash);
    ByteReader piece = pieceAt(slots[index], object, detail);
    if (piece != null && isUse) {
      slots[index] = usedAgain(slots[index]);
    }
    return piece;
  }

  /** Counts a miss, and keeps the bytes that the reader has left if they earn their room. */
  synchronized void offer(
      int hash, int object, long detail, ByteReader piece, int shareBytes, IntPredicate isWanted) {
    long bytesBefore = memoryBytes();
    fitSketch(shareBytes);
    int uses = sketch.use(hash);
    boolean missedLately = lateMisses[hash & (LATE_MISSES - 1)] == hash;
    lateMisses[hash & (LATE_MISSES - 1)] = hash;
    if (earnsRoom(piece, uses, bytesBefore, shareBytes)
        || uses == UseSketch.MAX_USES
        || missedLately) {
      add(hash, object, detail, piece, uses * ONE_USE | (uses < HOT_USES ? 0 : NEWS));
    }
    tidy(bytesBefore, shareBytes, isWanted);
  }

  /** The same for a piece that has had its uses elsewhere. */
  synchronized void expect(
      int hash,
      int object,
      long detail,
      ByteReader piece,
      int uses,
      int shareBytes,
      IntPredicate isWanted) {
    long bytesBefore = memoryBytes();
    fitSketch(shareBytes);
    int index = find(hash);
    int told = Math.min(MAX_USES, uses);
    if (pieceAt(slots[index], object, detail) != null) {
      slots[index] += Math.max(0, told - usesOf(slots[index])) * ONE_USE;
    } else if (earnsRoom(piece, told, bytesBefore, shareBytes)) {
      add(hash, object, detail, piece, told * ONE_USE);
    }
    tidy(bytesBefore, shareBytes, isWanted);
  }

  /** Gives some objects' pieces that have been used more than once: all, or those that are news. */
  synchronized void giveHot(boolean whole, IntPredicate ofObject, Taker taker) {
    for (int index = 0; index < slots.length; index++) {
      long slot = slots[index];
      if ((whole || (slot & NEWS) != 0)
          && usesOf(slot) >= HOT_USES
          && ofObject.test(objectOf(slot))) {
        slots[index] = whole ? slot : slot & ~NEWS;
        ByteReader entry = entryAt(slot);
        taker.take(entry.readVarInt(), usesOf(slot), entry.readVarLong(), entry);
      }
    }
  }

  private boolean earnsRoom(ByteReader piece, int uses, long heldBytes, int shareBytes) {
    double weight = piece.remaining() + SLOT_BYTES;
    return heldBytes + weight <= shareBytes * KEPT_SHARE || uses / weight > evictedWorth;
  }

  private void tidy(long bytesBefore, int shareBytes, IntPredicate isWanted) {
    missesSinceAgeing++;
    // Finding the entries that nobody wants any more reads them all, which costs the most.
    if (++missesSincePurging > entryCount) {
      missesSincePurging = 0;
      compact(shareBytes, slot -> isWanted.test(objectOf(slot)));
    } else if (memoryBytes() > shareBytes) {
      compact(shareBytes, _ -> true);
    }
    totalBytes.addAndGet(memoryBytes() - bytesBefore);
  }

  synchronized void fit(int shareBytes) {
    long bytesBefore = memoryBytes();
    if (bytesBefore > shareBytes) {
      fitSketch(shareBytes);
      compact(shareBytes, _ -> true);
      totalBytes.addAndGet(memoryBytes() - bytesBefore);
    }
  }

  /** A new sketch has forgotten everything, so the share must have doubled or halved. */
  private void fitSketch(int shareBytes) {
    int sizeBytes = Math.max(1, shareBytes / BYTES_PER_COUNTER);
    if (sketch.sizeBytes() > 2 * sizeBytes || 2 * sketch.sizeBytes() < sizeBytes) {
      sketch = new UseSketch(sizeBytes);
    }
  }

  /** The entry takes the place of any other with its hash. */
  private void add(int hash, int object, long detail, ByteReader piece, long usesAndNews) {
    if (entryCount + 1 > MAX_LOAD * slots.length) {
      rebuild(usedSlots());
    }
    int index = find(hash);
    if (pieceAt(slots[index], object, detail) != null) {
      return;
    }
    entryCount += slots[index] == 0 ? 1 : 0;
    slots[index] = placed(usesAndNews | Integer.toUnsignedLong(hash), entries.size());
    ByteWriter name = new ByteWriter(32);
    name.writeVarInt(object);
    name.writeVarLong(detail);
    ByteWriter length = new ByteWriter(16);
    length.writeVarInt(name.size() + piece.remaining());
    entries.append(length.array(), 0, length.size());
    entries.append(name.array(), 0, name.size());
    entries.append(piece.array(), piece.position(), piece.remaining());
  }

  private void compact(int shareBytes, LongPredicate isWanted) {
    long[] held = usedSlots().toLongArray();
    Arrays.sort(held);
    boolean[] stays = choose(held, shareBytes, isWanted);
    LongArrayList kept = new LongArrayList(held.length);
    int end = 0;
    for (int at = 0; at < held.length; at++) {
      if (stays[at]) {
        int sizeBytes = sizeOf(held, at);
        entries.moveDown(offsetOf(held[at]), end, sizeBytes);
        kept.add(placed(held[at], end));
        end += sizeBytes;
      }
    }
    entries.truncate(end);
    if (missesSinceAgeing > MISSES_PER_ENTRY_BEFORE_AGEING * kept.size()) {
      missesSinceAgeing = 0;
      kept.replaceAll(CacheShard::aged);
      sketch.halve();
      evictedWorth /= 2;
    }
    rebuild(kept);
  }

  /** Says which entries stay, and leaves the uses of the other wanted ones in the sketch. */
  private boolean[] choose(long[] held, int shareBytes, LongPredicate isWanted) {
    // Each is a position, inverted, under its worth: so of equals, the older stays.
    long[] ranks = new long[held.length];
    int count = 0;
    for (int at = 0; at < held.length; at++) {
      if (isWanted.test(held[at])) {
        long worth = Float.floatToIntBits((float) worthOf(held, at));
        ranks[count++] = worth << Integer.SIZE | Integer.toUnsignedLong(~at);
      }
    }
    Arrays.sort(ranks, 0, count);
    boolean[] stays = new boolean[held.length];
    double leftBytes = (shareBytes - sketch.sizeBytes() - PagedBytes.PAGE_BYTES) * KEPT_SHARE;
    double bestEvicted = 0;
    while (count > 0) {
      int at = ~(int) ranks[--count];
      leftBytes -= sizeOf(held, at) + SLOT_BYTES;
      stays[at] = leftBytes >= 0;
      if (!stays[at]) {
        bestEvicted = Math.max(bestEvicted, worthOf(held, at));
        sketch.raise((int) held[at], usesOf(held[at]));
      }
    }
    evictedWorth = bestEvicted;
    return stays;
  }

  private @Nullable ByteReader pieceAt(long slot, int object, long detail) {
    if (slot == 0) {
      return null;
    }
    ByteReader entry = entryAt(slot);
    return entry.readVarInt() == object && entry.readVarLong() == detail ? entry : null;
  }

  /** A copy of what follows an entry's length. */
  private ByteReader entryAt(long slot) {
    int length = entries.readVarInt(offsetOf(slot));
    int sizeBytes = ByteWriter.varIntBytes(length) + length;
    byte[] copy = new byte[sizeBytes + Page.TRAILER_BYTES];
    entries.read(offsetOf(slot), copy, sizeBytes);
    ByteReader entry = new ByteReader(copy, 0, sizeBytes);
    entry.readVarInt();
    return entry;
  }

  /** The slot with a hash, or the empty one where it would go. */
  private int find(int hash) {
    int index = (int) (Integer.toUnsignedLong(hash) * slots.length >>> Integer.SIZE);
    while (slots[index] != 0 && (int) slots[index] != hash) {
      index = index + 1 == slots.length ? 0 : index + 1;
    }
    return index;
  }

  private LongArrayList usedSlots() {
    LongArrayList used = new LongArrayList(entryCount);
    for (long slot : slots) {
      if (slot != 0) {
        used.add(slot);
      }
    }
    return used;
  }

  /** Keeps the array if it will do, since a new one is work for the collector. */
  private void rebuild(LongArrayList used) {
    int length = (int) ((used.size() + 2) / NEW_LOAD);
    if (Math.abs(slots.length - length) > length / 16) {
      slots = new long[length];
    } else {
      Arrays.fill(slots, 0);
    }
    used.forEach(slot -> slots[find((int) slot)] = slot);
    entryCount = used.size();
  }

  private long memoryBytes() {
    return entryCount == 0
        ? 0
        : entries.memoryBytes() + sketch.sizeBytes() + (long) Long.BYTES * slots.length;
  }

  private int objectOf(long slot) {
    int offset = offsetOf(slot);
    return entries.readVarInt(offset + ByteWriter.varIntBytes(entries.readVarInt(offset)));
  }

  /** Of slots in order. It reads no entry, and counts in any replaced entry that follows. */
  private int sizeOf(long[] held, int at) {
    return (at + 1 < held.length ? offsetOf(held[at + 1]) : entries.size()) - offsetOf(held[at]);
  }

  private double worthOf(long[] held, int at) {
    return usesOf(held[at]) / (sizeOf(held, at) + SLOT_BYTES);
  }

  private static int offsetOf(long slot) {
    return (int) (slot >>> PLACE_SHIFT) - 1;
  }

  private static long placed(long slot, int offset) {
    return (offset + 1L) << PLACE_SHIFT | (slot & ((1L << PLACE_SHIFT) - 1));
  }

  private static int usesOf(long slot) {
    return (int) (slot >>> Integer.SIZE) & MAX_USES;
  }

  private static long usedAgain(long slot) {
    int uses = usesOf(slot);
    return uses == MAX_USES ? slot : (slot + ONE_USE) | ((uses & (uses + 1)) == 0 ? NEWS : 0);
  }

  private static long aged(long slot) {
    return slot - Math.ceilDiv(usesOf(slot), 2) * ONE_USE;
  }
}
