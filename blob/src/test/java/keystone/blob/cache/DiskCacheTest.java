package keystone.blob.cache;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static keystone.blob.BlobStoreContract.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import keystone.blob.BlobException.Kind;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.SimulatedLink;
import keystone.blob.Urgency;
import keystone.blob.schedule.BlobScheduler;
import keystone.runtime.Disk;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

class DiskCacheTest {
  private static final int MIB = 1 << 20;

  private final Simulation simulation = new Simulation(7);
  private final SimDisk disk = simulation.newDisk();
  private final MemoryBlobStore objects = new MemoryBlobStore(Runnable::run);
  private final Map<String, byte[]> contents = new HashMap<>();
  private SimProcess process = simulation.newProcess("node");
  private SimulatedLink link = new SimulatedLink(objects, process);
  private DiskCache cache = new DiskCache(link, disk, 8 * MIB, process, process.newWorker(100_000));

  @Test
  void fillsInTheBackgroundAndAnswersThroughAnOutageAndARestart() {
    await(keep("a", MIB + 12_345));
    link.failure = Kind.UNAVAILABLE;
    checkRead("a", 0, MIB + 12_345);
    restart(8 * MIB);
    checkRead("a", 262_000, 5000);
    await(cache.keep("a", MIB + 12_345, Rank.SERVED));
    assertThat(link.gets).isZero();
  }

  @Test
  void aFillAsksForSeveralBlocksInEachRequest() {
    cache =
        new DiskCache(
            new BlobScheduler(link, process),
            simulation.newDisk(),
            32 * MIB,
            process,
            process.newWorker(100_000));

    await(keep("a", 64 * DiskCache.BLOCK_BYTES));

    assertThat(link.gets).isLessThanOrEqualTo(32);
  }

  @Test
  void aJobsReadDoesNotQueueBehindAFill() {
    BlobScheduler scheduler = new BlobScheduler(link, process);
    cache = new DiskCache(scheduler, simulation.newDisk(), 32 * MIB, process, process);
    create("other", 1000);
    for (int i = 0; i < 60; i++) {
      if (i == 50) {
        keep("a", 20 * MIB);
      }
      scheduler.get("other", 0, 10, new Urgency(Priority.LOOKUP, 1000));
      simulation.runFor(Duration.ofMillis(10));
    }
    long before = cache.cachedBytes("a");

    await(cache.get("other", 0, 1000, Urgency.BACKGROUND));

    assertThat(cache.cachedBytes("a") - before).isLessThanOrEqualTo(4 * DiskCache.BLOCK_BYTES);
    assertThat(before).isLessThan(10 * MIB);
  }

  @Test
  void whatAJobHasWrittenCountsAsKeptWhileHotBlocksAreStillFetched() {
    restart(32 * MIB);
    link.latencyNanos = () -> 500_000_000;
    keep("arriving", 20 * MIB);
    char[] reads = new char[Math.ceilDiv(20 * MIB, DiskCache.BLOCK_BYTES)];
    Arrays.fill(reads, (char) 200);
    cache.expectReads(Map.of("arriving", reads));

    await(
        cache
            .put("index", ByteBuffer.allocate(1000), Priority.BACKGROUND)
            .thenCompose(_ -> cache.keep("index", 1000, Rank.SERVED)));

    assertThat(cache.cachedBytes("index")).isEqualTo(1000);
    assertThat(cache.cachedBytes("arriving")).isZero();
  }

  @Test
  void skipsCancelledReadsAndSendsAFloodToTheStore() {
    await(keep("a", 5000));
    link.gets = 0;
    for (int i = 0; i < 3000; i++) {
      cache.get("a", 0, 10, Urgency.query(1000)).cancel(false);
    }
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cache.hits()).isZero();
    assertThat(link.gets).isBetween(1L, 1000L);
    checkRead("a", 0, 10);
    assertThat(cache.hits()).isOne();
  }

  @Test
  void aScrubLeavesNoByteOfWhatWasDroppedAndKeepsItsNeighboursThroughARestart() throws IOException {
    contents.put("gone", "a secret".repeat(5000).getBytes(ISO_8859_1));
    await(keep("before", 30_000));
    await(keep("gone", 40_000));
    await(keep("after", 30_000));
    cache.forget("gone");
    assertThat(diskText()).contains("a secret");

    await(cache.scrub());
    process.kill();
    disk.losePower();
    restart(8 * MIB);

    assertThat(diskText()).doesNotContain("a secret");
    checkRead("before", 0, 30_000);
    checkRead("after", 0, 30_000);
    assertThat(link.gets).isZero();
    checkRead("gone", 0, 40_000);
  }

  @Test
  void aFileLetsGoOfItsDeadCopiesWhileOthersInItLive() {
    Region region = new Region(1, new CompletableFuture<>());
    List<CachedObject> copied =
        List.of(new CachedObject("dies", 10), new CachedObject("lives", 10));
    for (CachedObject object : copied) {
      object.add(new Region.Copy(object, region, new RegionFile.Entry(object.name, 10, 0, 10, 0)));
    }
    copied.getFirst().removeAll();
    assertThat(region.copies).extracting(Region.Copy::object).containsExactly(copied.getLast());
  }

  @Test
  void aMissFetchesOnlyWhatWasAskedFor() {
    create("a", MIB);
    checkRead("a", 1000, 100);
    assertThat(link.bytes).isEqualTo(100);
  }

  @Test
  void keepsWhatItWritesWithoutDownloadingIt() {
    restart(8 * MIB);
    contents.put("a", randomBytes(300_000));
    await(cache.put("a", ByteBuffer.wrap(contents.get("a")), Priority.DURABILITY));
    await(cache.keep("a", 300_000, Rank.SERVED));
    checkRead("a", 7, 299_000);
    assertThat(link.gets).isZero();
  }

  @Test
  void readsAroundDamageAndRepairsIt() throws IOException {
    await(keep("a", MIB));
    for (String name : disk.list()) {
      try (Disk.File file = disk.open(name)) {
        file.write(10_000, ByteBuffer.allocate(8));
      }
    }
    for (int offset = 0; offset < MIB; offset += MIB / 4) {
      checkRead("a", offset, MIB / 4);
    }
    simulation.runFor(Duration.ofSeconds(1));
    link.failure = Kind.UNAVAILABLE;
    checkRead("a", 0, MIB);
  }

  @Test
  void anInvalidatedObjectIsFetchedAnew() {
    await(keep("a", 5000));
    contents.put("a", new byte[5000]);
    objects.put("a", ByteBuffer.allocate(5000), Priority.BACKGROUND);
    cache.invalidate("a", 0, 5000);
    checkRead("a", 0, 5000);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cache.cachedBytes("a")).isEqualTo(5000);
    checkRead("a", 0, 5000);
  }

  @Test
  void onlyAnInvalidatedBlockIsFetchedAnew() {
    int size = CachingBlobStore.BLOCK_BYTES + 5000;
    await(keep("a", size));
    contents.put("a", new byte[size]);
    objects.put("a", ByteBuffer.allocate(size), Priority.BACKGROUND);
    cache.invalidate("a", size - 10, 10);
    assertThat(cache.cachedBytes("a")).isEqualTo(size - 5000);
    link.bytes = 0;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(link.bytes).isEqualTo(5000);
    assertThat(cache.cachedBytes("a")).isEqualTo(size);
    checkRead("a", size - 5000, 5000);
  }

  @Test
  void whenFullItTakesInWhatIsReadAndReusesWhatIsForgotten() {
    await(keep("cold", 12 * MIB));
    await(keep("hot", 3 * MIB));
    assertThat(cache.cachedBytes("hot")).isLessThan(MIB);
    for (int i = 0; i < 70; i++) {
      checkRead("hot", 2 * MIB, 100);
    }
    long before = link.gets;
    checkRead("hot", 2 * MIB, 100);
    assertThat(link.gets).isEqualTo(before);
    assertThat(cache.usedBytes()).isLessThanOrEqualTo(8 * MIB);
    cache.forget("cold");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cache.cachedBytes("hot")).isEqualTo(3 * MIB);
    assertThat(cache.usedBytes()).isLessThan(4 * MIB);
  }

  @Test
  void underUniformReadsItFetchesLessThanNoCacheWould() {
    await(keep("a", 50 * MIB));
    link.bytes = 0;

    readAtRandom("a", 0, 50 * MIB, 20_000);

    assertThat(link.bytes).isLessThan(20_000L * DiskCache.PAGE_BYTES * 9 / 10);
  }

  @Test
  void aHotRangeThatJumpsIsTakenInForWhatItsMissesCost() {
    await(keep("a", 50 * MIB));
    int span = 16 * DiskCache.BLOCK_BYTES;
    for (int from = 4 * span; from < 10 * span; from += 2 * span) {
      link.bytes = 0;
      readAtRandom("a", from, span, 8_000);
      assertThat(link.bytes).isLessThan(5L * span);

      link.bytes = 0;
      readAtRandom("a", from, span, 500);
      assertThat(link.bytes).isZero();
    }
  }

  @Test
  void aRefillGetsAsMuchOfABusyStoreAsTheMisses() {
    link.bytesPerSecond = 4 * MIB;
    cache =
        new DiskCache(
            new BlobScheduler(link, process),
            simulation.newDisk(),
            32 * MIB,
            process,
            process.newWorker(100_000));
    keep("a", 20 * MIB);

    // Four times what the store can deliver, for twice as long as the whole object takes.
    for (int read = 0; read < 40_000; read++) {
      long offset = (long) simulation.random().nextInt(5_000) * DiskCache.PAGE_BYTES;
      cache.get("a", offset, DiskCache.PAGE_BYTES, Urgency.query(5_000));
      simulation.runFor(Duration.ofNanos(250_000));
    }

    assertThat(cache.cachedBytes("a")).isEqualTo(20 * MIB);
  }

  @Test
  void spareRoomGoesToTheBlocksThatAnotherNodeReads() {
    await(keep("served", 5 * MIB));
    create("next", 20 * MIB);
    await(cache.keep("next", 20 * MIB, Rank.NEXT));
    char[] reads = new char[Math.ceilDiv(20 * MIB, DiskCache.BLOCK_BYTES)];
    Arrays.fill(reads, (char) 3);
    Arrays.fill(reads, 40, 46, (char) 200);

    cache.expectReads(Map.of("next", reads));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(cache.hasCopy("next", 40L * DiskCache.BLOCK_BYTES, 6 * DiskCache.BLOCK_BYTES))
        .isTrue();
    assertThat(cache.cachedBytes("served")).isEqualTo(5 * MIB);
  }

  @Test
  void blocksThatAnotherNodeHasReadByChanceGoInNoOtherOrder() {
    create("a", 4 * MIB);
    link.failure = Kind.UNAVAILABLE;
    cache.keep("a", 4 * MIB, Rank.SERVED);
    simulation.runFor(Duration.ofSeconds(1));
    link.failure = null;
    char[] reads = new char[Math.ceilDiv(4 * MIB, DiskCache.BLOCK_BYTES)];
    Arrays.fill(reads, 8, reads.length, (char) 1);

    cache.expectReads(Map.of("a", reads));
    simulation.runUntil(() -> cache.cachedBytes("a") > 0, Duration.ofSeconds(5));

    assertThat(cache.hasCopy("a", 0, 1)).isTrue();
  }

  @Test
  void partitionsThatComeAndGoCostAFullCacheOnlyTheirOwnBytes() {
    int objectBytes = 700_000;
    restart(32 * MIB);
    List<String> served = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      served.add("served" + i);
      keep(served.getLast(), objectBytes);
      create("next" + i, objectBytes);
      cache.keep("next" + i, objectBytes, Rank.NEXT);
    }
    simulation.runFor(Duration.ofSeconds(10));
    link.bytes = 0;

    for (int move = 0; move < 40; move++) {
      served.add("moved" + move);
      cache.put("small" + move, ByteBuffer.allocate(10_000), Priority.BACKGROUND);
      await(keep(served.getLast(), objectBytes));
      cache.forget(served.remove(simulation.random().nextInt(served.size())));
      cache.forget("small" + move);
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(link.bytes).isLessThan(42L * objectBytes);
    assertThat(served).allMatch(name -> cache.cachedBytes(name) == objectBytes);
    assertThat(cache.usedBytes()).isGreaterThan(28 * MIB);
  }

  private void readAtRandom(String name, int from, int spanBytes, int count) {
    for (int read = 0; read < count; read++) {
      int page =
          (from + simulation.random().nextInt(spanBytes - DiskCache.PAGE_BYTES))
              / DiskCache.PAGE_BYTES;
      checkRead(name, page * DiskCache.PAGE_BYTES, DiskCache.PAGE_BYTES);
    }
  }

  @Test
  void anEssentialObjectPassesALongFill() {
    link.bytesPerSecond = 4 * MIB;
    keep("old", 7 * MIB);
    create("recent", 100_000);
    await(cache.keep("recent", 100_000, Rank.ESSENTIAL));
    assertThat(cache.cachedBytes("recent")).isEqualTo(100_000);
    assertThat(cache.cachedBytes("old")).isLessThan(3 * MIB);
  }

  @Test
  void anEssentialObjectGetsRoomInAFullCacheAndKeepsIt() {
    await(keep("old", 12 * MIB));
    create("recent", 3 * MIB);
    await(cache.keep("recent", 3 * MIB, Rank.ESSENTIAL));
    for (int read = 0; read < 500; read++) {
      checkRead("old", read / 5 * 120_000, 100);
    }
    link.failure = Kind.UNAVAILABLE;
    checkRead("recent", 0, 3 * MIB);
    assertThat(cache.usedBytes()).isLessThanOrEqualTo(8 * MIB);
  }

  @Test
  void essentialObjectsThatComeAndGoDoNotKeepEvictingTheOthers() {
    restart(32 * MIB);
    await(keep("old", 40 * MIB));
    link.bytes = 0;
    for (int i = 0; i < 100; i++) {
      create("recent" + i, 200_000);
      await(cache.keep("recent" + i, 200_000, Rank.ESSENTIAL));
      cache.forget("recent" + (i - 2));
    }
    assertThat(link.bytes).isEqualTo(100 * 200_000);
  }

  @Test
  void aCopyIsNotGivenUpForAnOutage() {
    link.failure = Kind.UNAVAILABLE;
    CompletableFuture<Void> whole = keep("a", MIB);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(whole).isNotDone();
    link.failure = null;
    await(whole);
    assertThat(cache.cachedBytes("a")).isEqualTo(MIB);
  }

  @Test
  void dropsWhatIsNotWantedAfterARestart() {
    await(keep("old", 2 * MIB));
    await(keep("current", MIB));
    restart(8 * MIB);
    cache.retainOnly(Set.of("current"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(cache.cachedBytes("current")).isEqualTo(MIB);
    assertThat(cache.usedBytes()).isLessThan(2 * MIB);
  }

  @Test
  void everyReadIsRightThroughEvictionAndPowerLoss() {
    RandomGenerator random = simulation.random();
    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < 8; i++) {
        keep("o" + i, 1 + i * 200_000);
      }
      for (int step = 0; step < 40; step++) {
        int object = random.nextInt(8);
        int offset = random.nextInt(1 + object * 200_000);
        checkRead("o" + object, offset, 1 + random.nextInt(1 + object * 200_000 - offset));
        if (random.nextInt(20) == 0) {
          cache.forget("o" + object);
        }
      }
      process.kill();
      disk.losePower();
      int capacity = random.nextInt(MIB, 6 * MIB);
      restart(capacity);
      assertThat(cache.usedBytes()).isLessThanOrEqualTo(capacity);
    }
  }

  private String diskText() throws IOException {
    StringBuilder text = new StringBuilder();
    for (String name : disk.list()) {
      Disk.File file = disk.open(name);
      byte[] bytes = new byte[(int) file.size()];
      file.read(0, ByteBuffer.wrap(bytes));
      text.append(new String(bytes, ISO_8859_1));
    }
    return text.toString();
  }

  private void restart(long capacityBytes) {
    process.kill();
    process = simulation.newProcess("node");
    link = new SimulatedLink(objects, process);
    cache = new DiskCache(link, disk, capacityBytes, process, process.newWorker(100_000));
    simulation.runFor(Duration.ofMillis(100));
  }

  private void create(String name, int sizeBytes) {
    byte[] content = contents.computeIfAbsent(name, _ -> randomBytes(sizeBytes));
    objects.put(name, ByteBuffer.wrap(content), Priority.BACKGROUND);
  }

  private CompletableFuture<Void> keep(String name, int sizeBytes) {
    create(name, sizeBytes);
    return cache.keep(name, sizeBytes, Rank.SERVED);
  }

  private void checkRead(String name, int offset, int length) {
    byte[] expected =
        Arrays.copyOfRange(contents.getOrDefault(name, new byte[0]), offset, offset + length);
    byte[] actual =
        simulation.await(
            cache.get(name, offset, length, Urgency.query(1000)), Duration.ofSeconds(9));
    assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
  }

  private void await(CompletableFuture<?> future) {
    simulation.await(future, Duration.ofSeconds(30));
  }
}
