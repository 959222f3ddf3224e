package keystone.blob.cache;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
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
 * <p>Blocks that will go together share a file, so that it can give way, or empty, whole. One that
 * is left half dead wastes room, and once it is evicted its other blocks are fetched again. So a
 * large object has files of its own. The rest go by rank, with those of small objects, which are
 * soon replaced, apart from the ends and hot blocks of large ones.
 */
final class Regions {
  private static final Logger LOG = LoggerFactory.getLogger(Regions.class);
  private static final long MIN_REGION_BYTES = 512 << 10;
  private static final long MAX_REGION_BYTES = 1L << 30;
  private static final int PREFERRED_COUNT = 512;

  /**
   * An object is large if it fills this part of a file, so there are so many times more files at
   * most.
   */
  private static final int LARGE_DIVISOR = 4;

  /**
   * Background copies leave this part free for each rank above theirs. Otherwise every partition
   * that came would evict some, and every one that went would have them fetched again.
   */
  private static final int SPARE_DIVISOR = 32;

  /** Which blocks share a file. */
  sealed interface Group {
    record Own(CachedObject object) implements Group {}

    record Shared(Rank rank, boolean large) implements Group {}
  }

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
  private final Set<Region> regions = new LinkedHashSet<>();

  private final Map<Group, Region> filling = new HashMap<>();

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
    return allocateInRoom(object, block, sharedFor(object));
  }

  /** The same for the next block of an object that is being copied from its start. */
  @Nullable Copy allocateNext(CachedObject object, int block) {
    return allocateInRoom(
        object, block, isLarge(object) ? new Group.Own(object) : sharedFor(object));
  }

  private @Nullable Copy allocateInRoom(CachedObject object, int block, Group group) {
    Rank rank = object.rank();
    long sparePages = rank.ordinal() * capacityPages / SPARE_DIVISOR;
    return allocate(object, block, group, sparePages, victim -> yieldsTo(rank, victim));
  }

  /** The same for a block with so many reads, which also evicts what is read far less. */
  @Nullable Copy allocateHot(CachedObject object, int block, int reads) {
    Rank rank = object.rank();
    return allocate(
        object,
        block,
        sharedFor(object),
        0,
        victim ->
            yieldsTo(rank, victim)
                || (reads >= Admission.readsToEvict(victim.reads())
                    && (rank == Rank.ESSENTIAL || victim.rank != Rank.ESSENTIAL)));
  }

  /** The same for an object's end, which also evicts what is little read of its own rank. */
  @Nullable Copy allocateEnd(CachedObject object, int block) {
    return allocate(
        object,
        block,
        sharedFor(object),
        0,
        victim ->
            yieldsTo(object.rank(), victim)
                || (victim.bestRank == object.rank()
                    && victim.reads() < Admission.BLOCK_PAGES / 2));
  }

  /** What may never be read takes no file in which something better is left. */
  private static boolean yieldsTo(Rank rank, Worth victim) {
    return victim.isBelow(rank) && (rank.isAbove(Rank.NEXT) || !victim.bestRank.isAbove(rank));
  }

  private boolean isLarge(CachedObject object) {
    return object.sizeBytes / RegionFile.PAGE_BYTES >= pagesPerRegion / LARGE_DIVISOR;
  }

  private Group sharedFor(CachedObject object) {
    return new Group.Shared(object.rank(), isLarge(object));
  }

  private @Nullable Copy allocate(
      CachedObject object, int block, Group group, long sparePages, Predicate<Worth> mayGo) {
    RegionFile.Entry entry =
        new RegionFile.Entry(object.name, object.sizeBytes, block, object.lengthOf(block), 0);
    if (!makeRoom(entry.pages() + sparePages, mayGo)) {
      return null;
    }
    Region region = filling.get(group);
    if (region == null || region.usedPages + entry.pages() > pagesPerRegion) {
      if (region != null) {
        seal(region);
      }
      long id = loop.random().nextLong();
      region = new Region(id, onDisk(() -> new RegionFile(id, disk.open(RegionFile.fileName(id)))));
      regions.add(region);
      filling.put(group, region);
      region.takes = group;
    }
    Copy copy = new Copy(object, region, entry.at(region.usedPages));
    region.writesInFlight++;
    grow(region, entry.pages());
    return copy;
  }

  /** Stops adding to a file that failed, or that has a hole which a restart could not cross. */
  void seal(Region region) {
    if (region.takes != null) {
      filling.remove(region.takes);
      region.takes = null;
    }
  }

  /** Frees the files that hold nothing of use, and any that a lower capacity has no room for. */
  void freeUnused() {
    regions.stream()
        .filter(region -> region.livePages == 0 && isIdle(region) && !isOpenToAll(region))
        .toList()
        .forEach(this::free);
    if (usedPages > capacityPages) {
      evict(victims(_ -> true), 0);
    }
  }

  /**
   * Overwrites the copies that are out of use, a file at a time, and deletes every file that is not
   * in use, whatever became of earlier tries. Call it on a fiber of the loop.
   */
  void scrub() {
    regions.forEach(this::seal);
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
            Comparator.comparing(
                    (Worth victim) -> victim.rank, Comparator.nullsFirst(Comparator.reverseOrder()))
                .thenComparing(victim -> isOpenToAll(victim.region()))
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

  private static boolean isOpenToAll(Region region) {
    return region.takes instanceof Group.Shared;
  }

  private static boolean isIdle(Region region) {
    return region.writesInFlight == 0;
  }
}
