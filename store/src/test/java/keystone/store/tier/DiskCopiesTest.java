package keystone.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.DiskCache;
import keystone.blob.cache.Rank;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.column.Shapes;
import keystone.store.manifest.SegmentRef;
import org.junit.jupiter.api.Test;

/** Which copies get the disk cache's room. */
class DiskCopiesTest {
  private static final int OBJECT_BYTES = 4 << 20;

  private final Simulation simulation = new Simulation(1);
  private final SimProcess process = simulation.newProcess("node");
  private final MemoryBlobStore blobs = new MemoryBlobStore(process);

  @Test
  void aSmallDiskGoesToThePartitionThatIsServed() {
    DiskCache cache = cacheOf(6 << 20);
    DiskCopies copies = new DiskCopies(cache);
    List<Segment> objects = List.of(object("a", true), object("b", false));

    tend(copies, objects, 2);
    assertThat(cache.cachedBytes("b")).isEqualTo(OBJECT_BYTES);

    objects.get(0).heat.setStandby(false);
    objects.get(1).heat.setStandby(true);
    tend(copies, objects, 1);
    assertThat(cache.cachedBytes("a")).isEqualTo(OBJECT_BYTES);
  }

  @Test
  void aSmallDiskHoldsASuccessorsWindowAndThenTheRestOfIt() {
    DiskCache cache = cacheOf(5L * OBJECT_BYTES / 2);
    DiskCopies copies = new DiskCopies(cache);
    Segment old = object("old", true);
    Segment recent = object("recent", SegmentRef.Age.RECENT, true);
    Segment lastInLine = object("last", SegmentRef.Age.RECENT, true);
    old.heat.setSuccessor(true);
    recent.heat.setSuccessor(true);

    tend(copies, List.of(old, lastInLine, recent), 3);

    assertThat(cache.cachedBytes("recent")).isEqualTo(OBJECT_BYTES);
    assertThat(cache.cachedBytes("old")).isEqualTo(OBJECT_BYTES);
    assertThat(cache.cachedBytes("last")).isLessThan(OBJECT_BYTES / 2);
  }

  @Test
  void aSmallDiskHoldsTheKeyPagesOfASuccessor() {
    DiskCache cache = cacheOf(5L * OBJECT_BYTES / 4);
    DiskCopies copies = new DiskCopies(cache);
    List<Segment> objects =
        List.of(object("served", false), object("next", true), object("last", true));
    objects.forEach(object -> object.endBytes = 300_000);
    objects.get(1).heat.setSuccessor(true);

    tend(copies, objects, 60);

    long hits = cache.hits();
    simulation.await(
        cache.get("next", OBJECT_BYTES - 300_000, 300_000, Urgency.query(1000)),
        Duration.ofSeconds(5));
    assertThat(cache.hits()).isEqualTo(hits + 1);
    assertThat(cache.cachedBytes("next")).isLessThan(OBJECT_BYTES / 4);
    assertThat(cache.cachedBytes("served")).isEqualTo(OBJECT_BYTES);
    assertThat(cache.cachedBytes("last")).isZero();
  }

  @Test
  void aSuccessorsWindowDoesNotWaitForAnArrivingPartition() {
    DiskCache cache = cacheOf(OBJECT_BYTES * 3L / 2);
    DiskCopies copies = new DiskCopies(cache);
    Segment recent = object("recent", SegmentRef.Age.RECENT, true);
    recent.heat.setSuccessor(true);
    copies.keep(object("arriving", false));
    simulation.await(copies.keep(recent), Duration.ofSeconds(5));
    assertThat(cache.cachedBytes("recent")).isEqualTo(OBJECT_BYTES);
  }

  @Test
  void aSuccessorsKeyPagesDoNotWaitForAnArrivingPartition() {
    DiskCache cache = cacheOf(4L * OBJECT_BYTES);
    DiskCopies copies = new DiskCopies(cache);
    Segment next = object("next", true);
    next.heat.setSuccessor(true);
    next.endBytes = 1000;
    copies.keep(object("arriving", false));
    copies.keep(next);

    simulation.runUntil(
        () -> cache.hasCopy("next", OBJECT_BYTES - 1000, 1000), Duration.ofSeconds(5));

    assertThat(cache.cachedBytes("arriving")).isLessThan(OBJECT_BYTES * 3L / 4);
  }

  @Test
  void aCopyOutlastsItsPrimaryWhileThereIsRoom() {
    DiskCache cache = cacheOf(6 << 20);
    DiskCopies copies = new DiskCopies(cache);
    List<Segment> objects = List.of(object("a", true), object("b", false));
    tend(copies, objects, 2);

    objects.get(1).heat.setStandby(true);
    tend(copies, objects, 60);

    assertThat(cache.cachedBytes("b")).isEqualTo(OBJECT_BYTES);
  }

  @Test
  void aLargeDiskHoldsStandbysToo() {
    DiskCache cache = cacheOf(20 << 20);
    DiskCopies copies = new DiskCopies(cache);

    tend(copies, List.of(object("a", true), object("b", false)), 60);

    assertThat(cache.cachedBytes("a") + cache.cachedBytes("b")).isEqualTo(2 * OBJECT_BYTES);
  }

  @Test
  void aCrowdedDiskDropsNoMoreThanItMust() {
    DiskCache cache = cacheOf(9L * OBJECT_BYTES / 2);
    DiskCopies copies = new DiskCopies(cache);
    List<Segment> objects =
        Stream.of("a", "b", "c", "d", "e").map(name -> object(name, name.equals("e"))).toList();
    tend(copies, objects, 2);

    objects.forEach(object -> object.heat.setStandby(!object.heat.isStandby()));
    tend(copies, objects, 60);

    assertThat(cache.cachedBytes("e")).isEqualTo(OBJECT_BYTES);
    assertThat(objects.stream().mapToLong(object -> cache.cachedBytes(object.name())).sum())
        .isGreaterThanOrEqualTo(4L * OBJECT_BYTES);
  }

  @Test
  void aSmallObjectAndALargeOnesKeyPagesDoNotWaitForTheRestOfIt() {
    DiskCache cache = cacheOf(4L * OBJECT_BYTES);
    DiskCopies copies = new DiskCopies(cache);
    Segment arriving = object("arriving", false);
    arriving.endBytes = 1000;
    copies.keep(arriving);
    blobs.put("index", ByteBuffer.allocate(1000), Priority.BACKGROUND);

    CompletableFuture<Void> small = cache.keep("index", 1000, Rank.SERVED);

    // Only the last block is short.
    simulation.runUntil(
        () -> small.isDone() && cache.cachedBytes("arriving") % DiskCache.BLOCK_BYTES != 0,
        Duration.ofSeconds(5));

    assertThat(cache.cachedBytes("arriving")).isLessThan(OBJECT_BYTES * 3L / 4);
  }

  private DiskCache cacheOf(long capacityBytes) {
    return new DiskCache(
        blobs, simulation.newDisk(), capacityBytes, process, process.newWorker(100_000));
  }

  private Segment object(String name, boolean standby) {
    return object(name, SegmentRef.Age.OLD, standby);
  }

  private Segment object(String name, SegmentRef.Age age, boolean standby) {
    blobs.put(name, ByteBuffer.allocate(OBJECT_BYTES), Priority.BACKGROUND);
    Segment segment =
        new Segment(
            new SegmentRef(
                name, OBJECT_BYTES, 100, 1, age, 0, SegmentRef.Contents.UNKNOWN, List.of()),
            new Shapes());
    segment.heat.setStandby(standby);
    return segment;
  }

  private void tend(DiskCopies copies, List<Segment> objects, int rounds) {
    for (int round = 0; round < rounds; round++) {
      objects.forEach(copies::keep);
      simulation.runFor(Duration.ofSeconds(1));
    }
  }
}
