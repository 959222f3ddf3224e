package keystone.store.tier;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;
import keystone.store.column.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lists and pages that give the most hits for each byte, out of objects that are not
 * resident. Any thread may call; a lookup takes no lock and allocates nothing.
 *
 * <p>A hash picks a bucket of eight slots, which is one cache line. A slot has a hash and a count
 * of uses, and perhaps the bytes: without them it remembers how often a piece that was turned away
 * has been asked for. A piece gets in only by displacing a sampled one with fewer uses for each
 * byte, so a scan cannot flush the cache. Counts are halved as misses go by.
 *
 * <p>It is not a library's cache because a list is often 30 bytes, a fifth of what those spend on
 * an entry, and because it must behave the same in every run of a simulation.
 */
final class PieceCache {
  /** Each array ends with its object's number and its detail, which also serve as padding. */
  static final int TRAILER_BYTES = Integer.BYTES + Long.BYTES;

  /** An array header, and two or three slots. */
  private static final int ENTRY_OVERHEAD_BYTES = 48;

  private static final VarHandle VALUE = MethodHandles.arrayElementVarHandle(byte[][].class);
  private static final int WAYS = 8;
  private static final long COUNT_MASK = 1023;
  private static final int COUNT_BITS = 10;
  private static final int SAMPLES = 8;
  private static final int MISSES_PER_SLOT_BEFORE_AGEING = 4;

  private volatile Table table = new Table(8 * WAYS);
  private long capacityBytes;
  private long sizeBytes;
  private int entries;
  private int hand;
  private long missesSinceAgeing;

  private record Table(long[] slots, byte[] @Nullable [] values) {
    Table(int slotCount) {
      this(new long[slotCount], new byte[slotCount][]);
    }

    int bucketOf(long hash) {
      return (int) (hash >>> COUNT_BITS) * WAYS & (slots.length - 1);
    }
  }

  PieceCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** A piece's bytes with the trailer that the cache needs. */
  static byte[] withTrailer(StoredObject object, long detail, byte[] bytes, int length) {
    byte[] value = Arrays.copyOf(bytes, length + TRAILER_BYTES);
    Bits.setInt(value, length, object.number);
    Bits.setLong(value, length + Integer.BYTES, detail);
    return value;
  }

  /**
   * The bytes, or null. For a list, the caller must still check that they are its vertex's.
   *
   * @param isUse false if the same read has asked before
   */
  byte @Nullable [] get(long hash, StoredObject object, long detail, boolean isUse) {
    Table current = table;
    int bucket = current.bucketOf(hash);
    for (int slot = bucket; slot < bucket + WAYS; slot++) {
      long word = current.slots[slot];
      if (isFor(word, hash)) {
        byte[] value = (byte[]) VALUE.getAcquire(current.values, slot);
        if (value != null && matches(value, object.number, detail)) {
          // Racing with a writer can mislabel a slot. That costs a miss, as the trailer decides.
          if (isUse && (word & COUNT_MASK) != COUNT_MASK) {
            current.slots[slot] = word + 1;
          }
          return value;
        }
      }
    }
    return null;
  }

  /** Counts a miss, and keeps the bytes if they earn their room. */
  synchronized void offer(long hash, byte[] value) {
    if (entries * 2 >= table.slots.length) {
      grow();
    }
    if (++missesSinceAgeing > (long) MISSES_PER_SLOT_BEFORE_AGEING * table.slots.length) {
      age();
    }
    int slot = claim(hash, value);
    if (slot < 0 || weightOf(value) > capacityBytes) {
      return;
    }
    double worth = (double) (table.slots[slot] & COUNT_MASK) / (double) weightOf(value);
    while (sizeBytes + weightOf(value) > capacityBytes) {
      int victim = sampleLeastWorth();
      if (worthOf(victim) >= worth) {
        return;
      }
      evict(victim);
    }
    VALUE.setRelease(table.values, slot, value);
    sizeBytes += weightOf(value);
    entries++;
  }

  synchronized void resize(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
    while (sizeBytes > capacityBytes) {
      evict(sampleLeastWorth());
    }
  }

  synchronized long sizeBytes() {
    return sizeBytes;
  }

  /** Called now and then, so that lists which were once hot give way when the traffic moves. */
  synchronized void ageIfMissing() {
    if (missesSinceAgeing > entries / 4) {
      age();
    }
  }

  /** Drops the pieces of the objects whose numbers are not wanted. Their counts stay. */
  synchronized void retain(IntPredicate wantedObject) {
    for (int slot = 0; slot < table.slots.length; slot++) {
      byte[] value = table.values[slot];
      if (value != null && !wantedObject.test(Bits.getInt(value, value.length - TRAILER_BYTES))) {
        evict(slot);
      }
    }
  }

  /** An empty slot that has the piece's count, raised by one; or -1 if it is here already. */
  private int claim(long hash, byte[] offered) {
    int objectNumber = Bits.getInt(offered, offered.length - TRAILER_BYTES);
    long detail = Bits.getLong(offered, offered.length - Long.BYTES);
    long[] slots = table.slots;
    int bucket = table.bucketOf(hash);
    long count = 0;
    int best = bucket;
    for (int slot = bucket; slot < bucket + WAYS; slot++) {
      byte[] value = table.values[slot];
      if (isFor(slots[slot], hash)) {
        if (value != null && matches(value, objectNumber, detail)) {
          return -1;
        }
        count = Math.max(count, slots[slot] & COUNT_MASK);
      }
      best = costOfTaking(slot, hash) < costOfTaking(best, hash) ? slot : best;
    }
    evict(best);
    slots[best] = (hash & ~COUNT_MASK) | Math.min(COUNT_MASK, count + 1);
    return best;
  }

  private long costOfTaking(int slot, long hash) {
    long count = table.slots[slot] & COUNT_MASK;
    if (table.values[slot] != null) {
      return COUNT_MASK + 1 + count;
    }
    return isFor(table.slots[slot], hash) ? -1 : count;
  }

  /** There is at least one entry. */
  private int sampleLeastWorth() {
    int least = -1;
    for (int left = Math.min(SAMPLES, entries); left > 0; ) {
      hand = (hand + 1) & (table.slots.length - 1);
      if (table.values[hand] != null) {
        least = least < 0 || worthOf(hand) < worthOf(least) ? hand : least;
        left--;
      }
    }
    return least;
  }

  private double worthOf(int slot) {
    byte[] value = table.values[slot];
    return value == null ? 0 : (double) (table.slots[slot] & COUNT_MASK) / (double) weightOf(value);
  }

  private void evict(int slot) {
    byte[] value = table.values[slot];
    if (value != null) {
      table.values[slot] = null;
      sizeBytes -= weightOf(value);
      entries--;
    }
  }

  private void age() {
    missesSinceAgeing = 0;
    long[] slots = table.slots;
    for (int slot = 0; slot < slots.length; slot++) {
      slots[slot] = (slots[slot] & ~COUNT_MASK) | ((slots[slot] & COUNT_MASK) >> 1);
    }
  }

  /** Each bucket splits in two, and a slot keeps its place within the half that it goes to. */
  private void grow() {
    Table larger = new Table(table.slots.length * 2);
    for (int slot = 0; slot < table.slots.length; slot++) {
      long word = table.slots[slot];
      int half = larger.bucketOf(word) & table.slots.length;
      larger.slots[half + slot] = word;
      larger.values[half + slot] = table.values[slot];
    }
    table = larger;
  }

  private static boolean isFor(long word, long hash) {
    return (word ^ hash) >>> COUNT_BITS == 0;
  }

  private static boolean matches(byte[] value, int objectNumber, long detail) {
    return Bits.getInt(value, value.length - TRAILER_BYTES) == objectNumber
        && Bits.getLong(value, value.length - Long.BYTES) == detail;
  }

  private static long weightOf(byte[] value) {
    return (long) value.length + ENTRY_OVERHEAD_BYTES;
  }
}
