package keystone.blob.cache;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A file of the cache, which is filled once and freed whole. For the cache's loop. */
final class Region {
  /** A block's copy. */
  record Copy(CachedObject object, Region region, RegionFile.Entry entry) {}

  final long id;
  final CompletableFuture<RegionFile> file;

  /** Only those in use: one of them can keep the file for days, after thousands have died. */
  final Set<Copy> copies = new LinkedHashSet<>();

  /** The pages that are known to have been overwritten since they were last in use. */
  final BitSet blank = new BitSet();

  int usedPages;
  int livePages;
  int writesInFlight;

  Region(long id, CompletableFuture<RegionFile> file) {
    this.id = id;
    this.file = file;
  }

  /**
   * What would be lost with a file.
   *
   * @param rank the best that half of its pages reach, or null if most of them are dead
   * @param bestRank that of its best copy
   * @param reads the mean for a block's worth of its pages
   */
  record Worth(Region region, @Nullable Rank rank, Rank bestRank, int reads) {
    boolean isBelow(Rank other) {
      return rank == null || other.isAbove(rank);
    }
  }

  Worth worth() {
    int[] pagesByRank = new int[Rank.values().length];
    Rank best = Rank.SPARE;
    long reads = 0;
    for (Copy copy : copies) {
      Rank rank = copy.object.rank;
      pagesByRank[rank.ordinal()] += copy.entry.pages();
      best = rank.isAbove(best) ? rank : best;
      reads += copy.object.worthOf(copy.entry.block());
    }
    int meanReads = (int) (reads * Admission.BLOCK_PAGES / Math.max(1, usedPages));
    int pages = 0;
    for (Rank rank : Rank.values()) {
      pages += pagesByRank[rank.ordinal()];
      if (2 * pages >= usedPages) {
        return new Worth(this, rank, best, meanReads);
      }
    }
    return new Worth(this, null, best, meanReads);
  }

  /** The pages that may still hold a copy that is out of use. */
  BitSet stalePages() {
    BitSet stale = new BitSet();
    stale.set(0, usedPages);
    stale.andNot(blank);
    for (Copy copy : copies) {
      stale.clear(copy.entry.firstPage(), copy.entry.firstPage() + copy.entry.pages());
    }
    return stale;
  }
}
