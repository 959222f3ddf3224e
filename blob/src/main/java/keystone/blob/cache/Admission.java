package keystone.blob.cache;

import java.util.Arrays;

/**
 * Decides when reads have earned a block its copy. A miss fetches a page, and a block is 64 of
 * them, so a cache that copied whatever missed a few times would cost more than it saves. For the
 * cache's loop.
 */
final class Admission {
  /** Reads are counted in pages, so this many cost as much as a copy. */
  static final int BLOCK_PAGES = CachingBlobStore.BLOCK_BYTES / CachingBlobStore.PAGE_BYTES;

  /** One scan does not make a block hot. */
  private static final int MOST_PAGES_A_READ = BLOCK_PAGES / 4;

  /** A copy gives way only to a block that is read this much more, so that equals do not churn. */
  private static final int INCUMBENT_BONUS = 2;

  /**
   * For each rank, the reads that a block was last found to need. It spares most misses a search.
   */
  private final int[] neededReads = new int[Rank.values().length];

  private int unspentPages;

  static int pagesOf(int readBytes) {
    return Math.min(MOST_PAGES_A_READ, Math.ceilDiv(readBytes, CachingBlobStore.PAGE_BYTES));
  }

  /** How often a block must be read to repay its copy, beside what it would evict. */
  static int readsToEvict(int victimReads) {
    return BLOCK_PAGES + INCUMBENT_BONUS * victimReads;
  }

  /** Counts a miss, and says whether misses have now cost as much as a copy would. */
  boolean earns(int pages) {
    unspentPages = Math.min(BLOCK_PAGES, unspentPages + pages);
    return unspentPages == BLOCK_PAGES;
  }

  void spend() {
    unspentPages = 0;
  }

  boolean mayEvict(Rank rank, int reads) {
    return reads >= Math.max(BLOCK_PAGES, neededReads[rank.ordinal()]);
  }

  /** A block with so many reads found nothing cold enough. */
  void turnedAway(Rank rank, int reads) {
    neededReads[rank.ordinal()] = reads + MOST_PAGES_A_READ;
  }

  /** The counts have been halved, or the copies have changed. */
  void reconsider() {
    Arrays.fill(neededReads, 0);
  }
}
