package keystone.blob.cache;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A file of the cache, which is filled once and freed whole. For the cache's loop. */
final class Region {
  private static final List<Rank> RANKS = List.of(Rank.values());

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
  private int @Nullable [] pagesByRank;

  /** The blocks that are added to it, or null if no more are. */
  Regions.@Nullable Group takes;

  Region(long id, CompletableFuture<RegionFile> file) {
    this.id = id;
    this.file = file;
  }

  void add(Copy copy) {
    copies.add(copy);
    livePages += copy.entry.pages();
    changed();
  }

  void remove(Copy copy) {
    copies.remove(copy);
    livePages -= copy.entry.pages();
    changed();
  }

  /** Its copies have, or the rank of one. */
  void changed() {
    pagesByRank = null;
  }

  /** What would be lost with a file. A full cache asks this of all, and seldom needs the reads. */
  final class Worth {
    /** The best that half of its pages reach, or null if most of them are dead. */
    final @Nullable Rank rank;

    /** That of its best copy. */
    final Rank bestRank;

    private int reads = -1;

    private Worth() {
      rank = rankOfPage(Math.ceilDiv(usedPages, 2));
      bestRank = Objects.requireNonNullElse(rankOfPage(1), Rank.SPARE);
    }

    Region region() {
      return Region.this;
    }

    boolean isBelow(Rank other) {
      return rank == null || other.isAbove(rank);
    }

    /** The mean for a block's worth of its pages. */
    int reads() {
      if (reads < 0) {
        long sum = 0;
        for (Copy copy : copies) {
          sum += copy.object.worthOf(copy.entry.block());
        }
        reads = (int) (sum * Admission.BLOCK_PAGES / Math.max(1, usedPages));
      }
      return reads;
    }
  }

  Worth worth() {
    return new Worth();
  }

  /** Counting from 1, with the best first. */
  private @Nullable Rank rankOfPage(int place) {
    int[] counts = pagesByRank;
    if (counts == null) {
      counts = new int[RANKS.size()];
      for (Copy copy : copies) {
        counts[copy.object.rank().ordinal()] += copy.entry.pages();
      }
      pagesByRank = counts;
    }
    for (int at = 0, pages = 0; at < counts.length; at++) {
      pages += counts[at];
      if (pages >= place) {
        return RANKS.get(at);
      }
    }
    return null;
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
