package keystone.blob.cache;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A file of the cache, which is filled once and freed whole. For the loop, but for the marks. */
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

  /** Counted by readers without a lock. Losing a few counts costs nothing. */
  int hits;

  Region(long id, CompletableFuture<RegionFile> file) {
    this.id = id;
    this.file = file;
  }

  /** Whether at least half of it is live copies of essential objects. */
  boolean isEssential() {
    int pages = 0;
    for (Copy copy : copies) {
      pages += copy.object.essential ? copy.entry.pages() : 0;
    }
    return 2 * pages >= usedPages;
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
