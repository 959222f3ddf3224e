package keystone.blob.cache;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import keystone.blob.cache.Region.Copy;
import keystone.blob.cache.Region.Worth;
import keystone.runtime.Disk;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cache's space: which file a block goes to, and which file goes when there is no room.
 *
 * <p>Each rank fills files of its own, so that they can give way, or empty, whole.
 */
final class Regions {
  private static final Logger LOG = LoggerFactory.getLogger(Regions.class);
  private static final long MIN_REGION_BYTES = 512 << 10;
  private static final long MAX_REGION_BYTES = 1L << 30;
  private static final int PREFERRED_COUNT = 512;

  /** Background copies leave this part free, or each new essential one would evict them again. */
  private static final int SPARE_DIVISOR = 16;

  /** Work that waits for the disk. */
  interface DiskTask<T> {
    T run() throws IOException;
  }

  private final Disk disk;
  private final Loop loop;
  private final Executor diskThreads;
  private final Consumer<CachedObject> onEvicted;
  private final LongConsumer onDeleted;
  private final int pagesPerRegion;
  private final long capacityPages;
  private final List<Region> regions = new ArrayList<>();

  private final Map<Rank, Region> filling = new EnumMap<>(Rank.class);

  private volatile long usedPages;
  private CompletableFuture<Void> deletions = CompletableFuture.completedFuture(null);

  Regions(
      Disk disk,
      Loop loop,
      Executor diskThreads,
      long capacityBytes,
      Consumer<CachedObject> onEvicted,
      LongConsumer onDeleted) {
    this.onDeleted = onDeleted;
    this.disk = disk;
    this.loop = loop;
    this.diskThreads = diskThreads;
    this.onEvicted = onEvicted;
    long regionBytes =
        Math.clamp(capacityBytes / PREFERRED_COUNT, MIN_REGION_BYTES, MAX_REGION_BYTES);
    this.pagesPerRegion = (int) (regionBytes / RegionFile.PAGE_BYTES);
    this.capacityPages = capacityBytes / RegionFile.PAGE_BYTES;
  }

  long usedBytes() {
    return usedPages * RegionFile.PAGE_BYTES;
  }

  <T> CompletableFuture<T> onDisk(DiskTask<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        diskThreads);
  }

  /** Takes over a file from before a restart. */
  Region adopt(RegionFile file, int pages) {
    Region region = new Region(file.id(), CompletableFuture.completedFuture(file));
    regions.add(region);
    grow(region, pages);
    return region;
  }

  /**
   * Finds room for a block that nobody waits for, and counts a write in flight there. It evicts
   * only what is mostly dead or ranks lower. Returns null if there is none.
   */
  @Nullable Copy allocate(CachedObject object, int block) {
    Rank rank = object.rank;
    long sparePages = rank == Rank.ESSENTIAL ? 0 : capacityPages / SPARE_DIVISOR;
    return allocate(object, block, sparePages, victim -> yieldsTo(rank, victim));
  }

  /** The same for a block with so many reads, which also evicts what is read far less. */
  @Nullable Copy allocateHot(CachedObject object, int block, int reads) {
    Rank rank = object.rank;
    return allocate(
        object,
        block,
        0,
        victim ->
            yieldsTo(rank, victim)
                || (reads >= Admission.readsToEvict(victim.reads())
                    && (rank == Rank.ESSENTIAL || victim.rank() != Rank.ESSENTIAL)));
  }

  /** The same for an object's end, which also evicts what is little read of its own rank. */
  @Nullable Copy allocateEnd(CachedObject object, int block) {
    return allocate(
        object,
        block,
        0,
        victim ->
            yieldsTo(object.rank, victim)
                || (victim.bestRank() == object.rank
                    && victim.reads() < Admission.BLOCK_PAGES / 2));
  }

  /** What may never be read takes no file in which something better is left. */
  private static boolean yieldsTo(Rank rank, Worth victim) {
    return victim.isBelow(rank) && (rank.isAbove(Rank.NEXT) || !victim.bestRank().isAbove(rank));
  }

  private @Nullable Copy allocate(
      CachedObject object, int block, long sparePages, Predicate<Worth> mayGo) {
    RegionFile.Entry entry =
        new RegionFile.Entry(object.name, object.sizeBytes, block, object.lengthOf(block), 0);
    if (!makeRoom(entry.pages() + sparePages, mayGo)) {
      return null;
    }
    Rank rank = object.rank;
    Region region = filling.get(rank);
    if (region == null || region.usedPages + entry.pages() > pagesPerRegion) {
      long id = loop.random().nextLong();
      region = new Region(id, onDisk(() -> new RegionFile(id, disk.open(RegionFile.fileName(id)))));
      regions.add(region);
      filling.put(rank, region);
    }
    Copy copy = new Copy(object, region, entry.at(region.usedPages));
    region.writesInFlight++;
    grow(region, entry.pages());
    return copy;
  }

  /** Stops adding to a file that failed, or that has a hole which a restart could not cross. */
  void seal(Region region) {
    filling.values().remove(region);
  }

  /** Frees the files that hold nothing of use, and any that a lower capacity has no room for. */
  void freeUnused() {
    for (Region region : List.copyOf(regions)) {
      if (isIdle(region) && region.livePages == 0 && !filling.containsValue(region)) {
        free(region);
      }
    }
    if (usedPages > capacityPages) {
      evict(victims(_ -> true), 0);
    }
  }

  /**
   * Overwrites the copies that are out of use, a file at a time, and deletes every file that is not
   * in use, whatever became of earlier tries. Call it on a fiber of the loop.
   */
  void scrub() {
    filling.clear();
    for (Region region : List.copyOf(regions)) {
      while (!isIdle(region)) {
        Fiber.sleep(TimeUnit.MILLISECONDS.toNanos(10));
      }
      if (regions.contains(region)
          && (region.livePages == 0 || !blankStalePages(region))
          && regions.contains(region)) {
        free(region);
      }
    }
    Fiber.await(deletions);
    Set<String> unused = new TreeSet<>(Fiber.await(onDisk(this::listFiles)));
    regions.forEach(region -> unused.remove(RegionFile.fileName(region.id)));
    for (String name : unused) {
      Fiber.await(onDisk(() -> delete(name)));
    }
  }

  /** Returns false if the file cannot be written. */
  private boolean blankStalePages(Region region) {
    BitSet stale = region.stalePages();
    if (stale.isEmpty()) {
      return true;
    }
    region.writesInFlight++;
    try {
      RegionFile file = Fiber.await(region.file);
      Fiber.await(onDisk(() -> file.blank(stale)));
      region.blank.or(stale);
      return true;
    } catch (RuntimeException e) {
      LOG.warn("Cannot overwrite part of a file of the disk cache, so it goes: {}", e.toString());
      return false;
    } finally {
      region.writesInFlight--;
    }
  }

  private List<String> listFiles() throws IOException {
    try {
      return disk.list();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  void close() {
    regions.forEach(region -> region.file.thenAccept(Regions::close));
  }

  /** It evicts nothing unless that makes enough room. */
  private boolean makeRoom(long pages, Predicate<Worth> mayGo) {
    long lackingPages = usedPages + pages - capacityPages;
    if (lackingPages <= 0) {
      return true;
    }
    List<Worth> victims = victims(mayGo);
    if (victims.stream().mapToLong(victim -> victim.region().usedPages).sum() < lackingPages) {
      return false;
    }
    evict(victims, pages);
    return true;
  }

  /** The files that may go, cheapest first. */
  private List<Worth> victims(Predicate<Worth> mayGo) {
    return regions.stream()
        .filter(Regions::isIdle)
        .map(Region::worth)
        .filter(mayGo)
        .sorted(
            Comparator.comparing(Worth::rank, Comparator.nullsFirst(Comparator.reverseOrder()))
                .thenComparing(victim -> filling.containsValue(victim.region()))
                .thenComparingInt(Worth::reads))
        .toList();
  }

  private void evict(List<Worth> victims, long pages) {
    for (int at = 0; at < victims.size() && usedPages + pages > capacityPages; at++) {
      free(victims.get(at).region());
    }
  }

  private void free(Region region) {
    regions.remove(region);
    seal(region);
    grow(region, -region.usedPages);
    for (Copy copy : List.copyOf(region.copies)) {
      if (copy.object().remove(copy)) {
        onEvicted.accept(copy.object());
      }
    }
    // A scrub finds what this leaves behind.
    CompletableFuture<Boolean> deleted =
        region
            .file
            .thenCompose(file ->
                onDisk(() -> {
                  close(file);
                  return delete(RegionFile.fileName(file.id()));
                }))
            .exceptionally(failure -> {
              LOG.warn("Cannot delete a file of the disk cache: {}", failure.toString());
              return false;
            });
    deletions = CompletableFuture.allOf(deletions, deleted);
  }

  private boolean delete(String name) throws IOException {
    disk.delete(name);
    if (RegionFile.isCurrent(name)) {
      onDeleted.accept(RegionFile.idOf(name));
    }
    return true;
  }

  private static void close(RegionFile file) {
    try {
      file.file().close();
    } catch (IOException e) {
      LOG.debug("Cannot close a file of the disk cache", e);
    }
  }

  private void grow(Region region, int pages) {
    region.usedPages += pages;
    long total = usedPages + pages;
    usedPages = total;
  }

  private static boolean isIdle(Region region) {
    return region.writesInFlight == 0;
  }
}
