package keystone.store.tier;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import keystone.model.io.ByteReader;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the lists and pages that give the most hits for each byte, out of objects that are not
 * resident. A hash picks one of many {@link CacheShard}s, which share the capacity equally. Any
 * thread may call.
 *
 * <p>It is not a library's cache because a list is often 30 bytes, a fifth of what those spend on
 * an entry, and because it must behave the same in every run of a simulation.
 */
final class PieceCache {
  /** What a shard has of the whole budget. Compacting that much takes well under a millisecond. */
  private static final int SHARD_BYTES = 512 << 10;

  private final CacheShard[] shards;
  private final AtomicLong sizeBytes = new AtomicLong();
  private volatile int shareBytes;
  private volatile IntPredicate isWanted = _ -> true;
  private int hand;

  PieceCache(long budgetBytes) {
    shards = new CacheShard[Math.clamp(Math.ceilDiv(budgetBytes, SHARD_BYTES), 1, 1 << 22)];
    Arrays.setAll(shards, _ -> new CacheShard(sizeBytes));
    resize(budgetBytes);
  }

  /** What tells a page from its object's other pieces. */
  static long detailOfPage(long offset) {
    return offset << 2;
  }

  /** The same for a list, apart from the vertex in its bytes. */
  static long detailOfList(int list) {
    return (long) (list - ListTag.ALL) << 2 | 1;
  }

  /** The same for a {@link RowGroup}, whose number has at most 62 bits. */
  static long detailOfRows(long group) {
    return group << 2 | 2;
  }

  static boolean isPage(long detail) {
    return (detail & 3) == 0;
  }

  static boolean isList(long detail) {
    return (detail & 3) == 1;
  }

  static long offsetOf(long pageDetail) {
    return pageDetail >>> 2;
  }

  static int listOf(long listDetail) {
    return (int) (listDetail >> 2) + ListTag.ALL;
  }

  /**
   * A copy of a piece, with the padding that unpacking needs after it, or null. For a list, the
   * caller must still check that it is its vertex's.
   *
   * @param detail tells the piece from its object's others
   * @param isUse false if the same read has asked before
   */
  @Nullable ByteReader get(long hash, int object, long detail, boolean isUse) {
    return shardOf(hash).get((int) hash, object, detail, isUse);
  }

  /** Keeps the bytes that the reader has left, for as long as they earn their room. */
  void offer(long hash, int object, long detail, ByteReader piece) {
    int share = shareBytes;
    if (piece.remaining() < share / 2) {
      shardOf(hash).offer((int) hash, object, detail, piece, share, isWanted);
    }
  }

  /** The same for a piece that has not been read here, as if it had had so many uses. */
  void expect(long hash, int object, long detail, ByteReader piece, int uses) {
    int share = shareBytes;
    if (piece.remaining() < share / 2) {
      shardOf(hash).expect((int) hash, object, detail, piece, uses, share, isWanted);
    }
  }

  int shardCount() {
    return shards.length;
  }

  /** See {@link CacheShard#giveHot}. */
  void giveHot(int shard, boolean whole, IntPredicate ofObject, CacheShard.Taker taker) {
    shards[shard].giveHot(whole, ofObject, taker);
  }

  /** Shrinks only as many shards as it must. The others do so when they are next added to. */
  synchronized void resize(long capacityBytes) {
    shareBytes = Math.clamp(capacityBytes / shards.length, 0, CacheShard.MAX_SHARE_BYTES);
    for (int left = shards.length; left > 0 && sizeBytes.get() > capacityBytes; left--) {
      hand = (hand + 1) % shards.length;
      shards[hand].fit(shareBytes);
    }
  }

  /** Whether it can take more than is asked for, and evict nothing. */
  boolean hasRoom() {
    return sizeBytes.get() < (long) shareBytes * shards.length * 3 / 4;
  }

  long sizeBytes() {
    return sizeBytes.get();
  }

  /** From now on, the pieces of objects with other numbers are the first to give up their room. */
  void prefer(IntPredicate wantedObject) {
    isWanted = wantedObject;
  }

  private CacheShard shardOf(long hash) {
    return shards[(int) ((hash >>> Integer.SIZE) * shards.length >>> Integer.SIZE)];
  }
}
