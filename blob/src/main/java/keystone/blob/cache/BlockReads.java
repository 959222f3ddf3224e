package keystone.blob.cache;

import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Keeps the blocks' counts of reads recent, and shares them with other nodes. For the loop. */
final class BlockReads {
  private final Map<String, CachedObject> objects;
  private final Filler filler;
  private final LongSupplier hits;

  /** Counts are halved each time that the cache could have been read through, a page at a time. */
  private final long readsBetweenAgeings;

  private long misses;
  private long agedAtReads;

  private record Lack(CachedObject object, int block, int reads) {}

  BlockReads(
      Map<String, CachedObject> objects, Filler filler, long capacityBytes, LongSupplier hits) {
    this.objects = objects;
    this.filler = filler;
    this.hits = hits;
    readsBetweenAgeings = Math.max(1, capacityBytes / CachingBlobStore.PAGE_BYTES);
  }

  void missed(CachedObject object, int block, int pages) {
    filler.missed(object, block, pages);
    if (++misses % Admission.BLOCK_PAGES == 0) {
      ageIfDue();
    }
  }

  Map<String, char[]> of(List<String> names) {
    ageIfDue();
    Map<String, char[]> reads = new LinkedHashMap<>();
    for (String name : names) {
      CachedObject object = objects.get(name);
      if (object != null && object.isRead()) {
        reads.put(name, object.reads.clone());
      }
    }
    return reads;
  }

  void expect(Map<String, char[]> told) {
    int hotReads = hotReadsAmong(told.values());
    List<Lack> lacks = new ArrayList<>();
    told.forEach((name, reads) -> {
      CachedObject object = objects.get(name);
      if (object != null && object.filled != null && object.blocks() == reads.length) {
        for (int block = 0; block < reads.length; block++) {
          object.reads[block] = reads[block];
          if (reads[block] >= hotReads && object.lacks(block)) {
            lacks.add(new Lack(object, block, reads[block]));
          }
        }
      }
    });
    lacks.sort(Comparator.comparingInt(Lack::reads));
    lacks
        .subList(Math.max(0, lacks.size() - Filler.MAX_DEMANDS), lacks.size())
        .forEach(lack -> filler.demand(lack.object, lack.block));
    filler.fill();
  }

  /**
   * Blocks that stand out by less than this were only met by chance. They are left to the fill,
   * which asks for several in a request, and keeps an object's together.
   */
  private static int hotReadsAmong(Collection<char[]> counts) {
    double mean =
        counts.stream().flatMapToInt(reads -> CharBuffer.wrap(reads).chars()).average().orElse(0);
    return (int) Math.min(Admission.BLOCK_PAGES, 2 * mean + 2);
  }

  /** Nothing calls while every read hits, so several periods may have passed. */
  private void ageIfDue() {
    long reads = hits.getAsLong() + misses;
    long periods = (reads - agedAtReads) / readsBetweenAgeings;
    if (periods > 0) {
      agedAtReads = reads;
      objects.values().forEach(object -> object.divideReads(periods + 1));
      filler.aged();
    }
  }
}
