package keystone.store;

import static java.util.Objects.requireNonNull;
import static keystone.blob.cache.CachingBlobStore.PAGE_BYTES;
import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.DiskCache;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.column.Shapes;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.Page;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadLimits;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What is fetched and kept when the data does not fit, and what happens when a fetch goes wrong.
 */
class TiersTest {
  private static final int VERTICES = 20_000;
  private static final int DEGREE = 40;
  private static final int TIME = 0;
  private static final long PLENTY_BYTES = 1 << 30;
  private static final ReadSpec ALL_EDGES = expand(IDS, Limit.NONE);

  @Test
  void aColdHopTakesOneRoundOfSmallReads() {
    TestStore test = loaded(300_000);

    assertThat(count(test.read(ALL_EDGES, vertices(0, 50)))).isEqualTo(50 * DEGREE);

    assertThat(test.fetchRounds).isEqualTo(1);
    assertThat(test.store.status().coldReads()).isEqualTo(50);
    assertThat(test.store.status().coldReadBytes()).isLessThanOrEqualTo(50 * 4200);
  }

  /** With the smaller limit, the lists that missed do not fit in the reply that has the others. */
  @ParameterizedTest
  @ValueSource(ints = {500, 16_384})
  void aHopThatMissesSomeListsGivesEachEdgeOnce(int replyRows) {
    TestStore test =
        new TestStore(
            new StoreSettings(
                300_000, SegmentLimits.DEFAULT, new ReadLimits(replyRows, 1 << 21, 8 << 20)));
    importVertices(test, 0, VERTICES);
    maintain(test);
    test.read(ALL_EDGES, vertices(0, 5));
    test.read(ALL_EDGES, vertices(195, 200));

    List<Long> ids = new ArrayList<>();
    for (ReadReply reply : test.read(ALL_EDGES, vertices(0, 200))) {
      IntStream.range(0, reply.rows().size())
          .forEach(row -> ids.add(reply.rows().edgeIds().getLong(row)));
    }

    assertThat(ids.stream().sorted()).isEqualTo(LongStream.range(0, 200 * DEGREE).boxed().toList());
  }

  @Test
  void aColdScanFetchesEachBlockOnceInLargeRounds() {
    TestStore test = loaded(300_000);
    long storedBytes = test.partition.manifest().sizeBytes();
    ReadSpec scan = new ReadSpec.Scan(0, List.of(), Limit.NONE, Projection.COUNT);

    assertThat(count(test.read(scan, ReadInput.NONE))).isEqualTo(VERTICES);

    assertThat(storedBytes).isGreaterThan(4 << 20);
    assertThat(test.fetchRounds).isLessThanOrEqualTo(2);
    assertThat(test.store.status().coldReadBytes()).isLessThanOrEqualTo(storedBytes);
  }

  @Test
  void whatOnlyAPinNeedsGivesUpItsMemory() {
    // The share for spare footers has room for the live ones, and not for the pinned one too.
    TestStore test = loaded(1_100_000);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 1)), List.of());
    long pinned = test.version;
    test.pins.add(pinned);
    test.commit(List.of(new Change.PutVertex(VertexId.of(0, VERTICES), PropertyMap.EMPTY)));
    test.flush();
    test.mergeWhileDue();
    maintain(test);
    long withPin = test.store.status().footerBytes();
    assertThat(count(test.read(ALL_EDGES, vertices(0, 10), pinned, List.of(), () -> {})))
        .isEqualTo(10 * DEGREE);

    test.pins.clear();
    test.partition.install(test.partition.manifest().keepingPinned(_ -> false));
    maintain(test);

    assertThat(withPin).isEqualTo(test.store.status().footerBytes());
  }

  @Test
  void afterARestartAReaderLoadsWhatTheBackgroundCannot() {
    TestStore test = loaded(PLENTY_BYTES, 500);
    BlobStore starved =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, arguments) ->
                    List.of(arguments).contains(Urgency.BACKGROUND)
                        ? new CompletableFuture<>()
                        : method.invoke(test.blobs, arguments));
    Manifest manifest = test.partition.manifest();
    Store restarted = new Store(starved, test.settings, test.process);
    test.partition = restarted.newPartition(0, 1);
    test.partition.install(manifest);

    ReadTask task = test.newTask(ALL_EDGES, vertices(0, 50));
    PartitionReader reader = restarted.newReader();
    assertThat(reader.read(task)).isNull();
    test.await(task.loaded().thenApply(_ -> true));

    assertThat(restarted.tierOf(test.partition)).isEqualTo(Tier.RESIDENT);
    assertThat(requireNonNull(reader.read(task)).rows().size()).isEqualTo(50 * DEGREE);
  }

  @Test
  void aFlushAndItsSwitchDoNotWaitForTheDiskCacheToFill() {
    TestStore test = loaded(300_000);
    CachingBlobStore plain = CachingBlobStore.none(test.blobs);
    BlobStore filling =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CachingBlobStore.class},
                (_, method, arguments) ->
                    method.getName().equals("keep")
                        ? new CompletableFuture<>()
                        : method.invoke(plain, arguments));
    Manifest manifest = test.partition.manifest();
    test.store = new Store(filling, test.settings, test.process);
    test.partition = test.store.newPartition(0, 1);
    test.partition.install(manifest);
    test.catalog =
        TestStore.catalogWith(List.of(), List.of(new Index(1, "i", false, 0, List.of(TIME), 100)));
    PropertyMap row = new PropertyMap(new int[] {TIME}, new Object[] {7L});
    test.commit(
        LongStream.range(0, 2_000)
            .<Change>mapToObj(key -> new Change.PutVertex(VertexId.of(0, VERTICES + key), row))
            .toList());

    Manifest next = requireNonNull(test.await(test.startFlush(test.version)).applyTo(manifest));
    CompletableFuture<Void> warmed = test.store.warmAdded(test.partition, next);
    test.settle();

    assertThat(next.objectNames()).anyMatch(name -> name.endsWith(".idx"));
    assertThat(warmed).isCompleted();
  }

  @Test
  void aFooterWithNoRoomIsReadForEachHopAndNotKept() {
    TestStore test = loaded(20_000);

    for (int hop = 1; hop <= 2; hop++) {
      assertThat(count(test.read(ALL_EDGES, vertices(100L * hop, 100L * hop + 50))))
          .isEqualTo(50 * DEGREE);
      assertThat(test.fetchRounds).isEqualTo(2 * hop);
    }

    TierStatus status = test.store.status();
    assertThat(status.footerBytes()).isZero();
    assertThat(status.cacheBytes()).isLessThanOrEqualTo(20_000);
  }

  @Test
  void aStandbyGivesUpItsFooterUntilItIsRead() {
    TestStore test = loaded(300_000);
    long footerBytes = test.store.status().footerBytes();
    assertThat(footerBytes).isPositive();

    test.store.setStandby(test.partition.id(), true);
    maintain(test);
    assertThat(test.store.status().footerBytes()).isZero();

    ReadTask withdrawn = test.newTask(ALL_EDGES, vertices(0, 50));
    assertThat(test.store.newReader().read(withdrawn)).isNull();
    withdrawn.cancel();
    test.settle();
    assertThat(test.store.status().footerBytes()).isZero();

    assertThat(count(test.read(ALL_EDGES, vertices(0, 50)))).isEqualTo(50 * DEGREE);
    assertThat(test.store.status().footerBytes()).isEqualTo(footerBytes);
  }

  @Test
  void popularListsSurviveASweepOfAllTheOthers() {
    TestStore test = loaded(300_000);
    for (int i = 0; i < 5; i++) {
      test.read(ALL_EDGES, vertices(0, 200));
    }

    assertThat(count(test.read(ALL_EDGES, vertices(200, 5000)))).isEqualTo(4800 * DEGREE);
    long coldReads = test.store.status().coldReads();
    test.read(ALL_EDGES, vertices(0, 200));

    TierStatus status = test.store.status();
    assertThat(status.coldReads() - coldReads).isLessThan(5);
    assertThat(status.footerBytes() + status.residentBytes() + status.cacheBytes())
        .isLessThanOrEqualTo(300_000);
  }

  @Test
  void smallRowsAreCachedWithTheirNeighbours() {
    TestStore test = loaded(600_000);
    ReadSpec rows =
        new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));
    assertThat(count(test.read(rows, vertices(0, VERTICES / 2)))).isEqualTo(VERTICES / 2);
    long coldReads = test.store.status().coldReads();

    assertThat(count(test.read(rows, vertices(VERTICES / 2, 2 * VERTICES))))
        .isEqualTo(VERTICES / 2);

    assertThat(test.store.status().coldReads() - coldReads).isLessThan(VERTICES / 100);
  }

  @Test
  void afterAFewChecksOfExistenceNoneIsCold() {
    TestStore test = loaded(300_000);
    ReadSpec exists = ReadSpec.Fetch.EXISTENCE;
    for (long key = 100; key < VERTICES; key += 250) {
      assertThat(count(test.read(exists, vertices(key, key + 1)))).isEqualTo(1);
    }
    assertThat(count(test.read(exists, vertices(VERTICES - 1, VERTICES)))).isEqualTo(1);
    long coldReads = test.store.status().coldReads();

    assertThat(count(test.read(exists, vertices(-VERTICES, 2 * VERTICES)))).isEqualTo(VERTICES);

    assertThat(test.store.status().coldReads()).isEqualTo(coldReads).isLessThan(VERTICES / 400);
  }

  @Test
  void aWindowThatDoesNotFitAnswersChecksOfExistenceFromItsKeys() {
    TestStore test = loaded(300_000);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 9)), List.of());
    test.mergeWhileDue();
    maintain(test);
    long coldReads = test.store.status().coldReads();

    for (long key = 0; key < VERTICES; key += 10) {
      assertThat(count(test.read(ReadSpec.Fetch.EXISTENCE, vertices(key, key + 1)))).isEqualTo(1);
    }

    assertThat(test.store.status().coldReads() - coldReads).isBetween(1L, VERTICES / 400L);
  }

  @Test
  void onlyABlockOfOneRecordCrossesAPageOfTheDiskCache() {
    TestStore test = loaded(300_000);
    SegmentFooter footer = requireNonNull(test.partition.view().segments()[0].footer());

    long crossings =
        LongStream.range(0, VERTICES)
            .mapToObj(key -> footer.blocks().find(VertexId.of(0, key).hash()))
            .filter(block -> block.offset() % PAGE_BYTES + block.sizeBytes() > PAGE_BYTES)
            .count();

    assertThat(crossings).isLessThan(test.partition.manifest().sizeBytes() / PAGE_BYTES);
  }

  @Test
  void aDeclaredWindowIsAnsweredFromMemory() {
    TestStore test = loaded(1_500_000);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 1)), List.of());
    test.mergeWhileDue();
    maintain(test);
    long coldReads = test.store.status().coldReads();

    Filter recent = new Filter(TIME, Comparison.GREATER_OR_EQUAL, DEGREE - 2L);
    assertThat(count(test.read(expand(IDS, Limit.NONE, recent), vertices(0, VERTICES))))
        .isEqualTo(2 * VERTICES);
    assertThat(
            count(
                test.read(new ReadSpec.Fetch(List.of(), Projection.COUNT), vertices(0, VERTICES))))
        .isEqualTo(VERTICES);

    assertThat(test.store.status().coldReads()).isEqualTo(coldReads);
    assertThat(test.store.tierOf(test.partition)).isEqualTo(Tier.ON_DEMAND);
    assertThat(count(test.read(ALL_EDGES, vertices(0, 10)))).isEqualTo(10 * DEGREE);
  }

  @Test
  void aNewFooterIsKeptThoughTheWindowHasFilledMemory() {
    TestStore test = loaded(1_500_000);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 1)), List.of());
    test.mergeWhileDue();
    maintain(test);
    maintain(test);
    TierStatus before = test.store.status();
    long usedBytes = before.footerBytes() + before.residentBytes();
    test.store.borrow((long) (usedBytes / 0.95) + 64 - before.budgetBytes());
    maintain(test);
    assertThat(test.store.status().residentBytes()).isEqualTo(before.residentBytes()).isPositive();

    importVertices(test, VERTICES, VERTICES + 2000);
    assertThat(count(test.read(ALL_EDGES, vertices(VERTICES, VERTICES + 1)))).isEqualTo(DEGREE);
    long coldReads = test.store.status().coldReads();

    assertThat(count(test.read(ALL_EDGES, vertices(VERTICES + 1, VERTICES + 2)))).isEqualTo(DEGREE);
    assertThat(test.store.status().coldReads() - coldReads).as("the block alone").isEqualTo(1);
  }

  @Test
  void ofTheStandbysOnlyTheSuccessorKeepsItsWindow() {
    TestStore test = withWindow(1_500_000);
    test.store.setStandby(test.partition.id(), true);
    maintain(test);
    assertThat(test.store.status().residentBytes()).isZero();

    test.store.setSuccessor(test.partition.id(), true);
    maintain(test);

    Filter recent = new Filter(TIME, Comparison.GREATER_OR_EQUAL, DEGREE - 2L);
    long coldReads = test.store.status().coldReads();
    assertThat(count(test.read(expand(IDS, Limit.NONE, recent), vertices(0, 100)))).isEqualTo(200);
    assertThat(test.store.status().coldReads()).isEqualTo(coldReads);
  }

  @Test
  void aSuccessorWithRoomForItsWindowAloneNeedsNoOldFooter() {
    TestStore roomy = withWindow(1_500_000);
    long windowBytes = roomy.store.status().residentBytes();
    long footerBytes = roomy.store.status().footerBytes();
    TestStore test = withWindow((long) ((windowBytes + footerBytes * 0.8) / 0.85));
    test.store.setStandby(test.partition.id(), true);
    test.store.setSuccessor(test.partition.id(), true);
    maintain(test);

    assertThat(test.partition.view().layers().getFirst().segment().footer()).isNull();
    Filter recent = new Filter(TIME, Comparison.GREATER_OR_EQUAL, DEGREE - 2L);
    assertThat(count(test.read(expand(IDS, Limit.NONE, recent), vertices(0, 100)))).isEqualTo(200);
    assertThat(test.fetchRounds).isZero();
    assertThat(count(test.read(ALL_EDGES, vertices(0, 100)))).isEqualTo(100 * DEGREE);
  }

  @Test
  void aSuccessorWithNoRoomAtAllStillNeedsNoOldSegmentForItsWindow() {
    TestStore test = withWindow(0);
    test.restart(store -> {
      store.setStandby(0, true);
      store.setSuccessor(0, true);
    });
    assertThat(test.store.isWarm(test.partition)).isFalse();
    maintain(test);
    assertThat(test.store.isWarm(test.partition)).isTrue();

    String old = test.partition.manifest().segments().getFirst().name();
    test.await(test.blobs.delete(old).thenApply(_ -> true));
    Filter recent = new Filter(TIME, Comparison.GREATER_OR_EQUAL, DEGREE - 2L);
    assertThat(count(test.read(expand(IDS, Limit.NONE, recent), vertices(0, 100)))).isEqualTo(200);
  }

  @Test
  void aResidentWindowIsOnDiskTooSoThatAnEvictionNeedsNoBlobStore() {
    TestStore test = withWindow(1_500_000);
    SegmentRef window = test.partition.manifest().segments().getLast();
    DiskCache disk =
        test.restartWithDisk(
            window.sizeBytes() + (1 << 20),
            store -> {
              store.setStandby(0, true);
              store.setSuccessor(0, true);
            });
    maintain(test);
    assertThat(test.store.status().residentBytes()).isPositive();
    assertThat(disk.cachedBytes(window.name())).isEqualTo(window.sizeBytes());

    test.await(test.blobs.delete(window.name()).thenApply(_ -> true));
    test.store.borrow(-1_400_000);
    maintain(test);
    assertThat(test.store.status().residentBytes()).isZero();
    Filter recent = new Filter(TIME, Comparison.GREATER_OR_EQUAL, DEGREE - 2L);
    assertThat(count(test.read(expand(IDS, Limit.NONE, recent), vertices(0, 100)))).isEqualTo(200);
  }

  @Test
  void keyPagesOutlastListsThatAreReadOnce() {
    TestStore test = loaded(300_000);
    test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, 1));
    maintain(test);
    test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, VERTICES));
    for (int from = 0; from < VERTICES; from += 500) {
      test.read(ALL_EDGES, vertices(from, from + 500));
      test.store.maintain();
    }

    int rounds = test.fetchRounds;
    assertThat(count(test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, 2 * VERTICES))))
        .isEqualTo(VERTICES);
    assertThat(test.fetchRounds).isEqualTo(rounds);
  }

  private static TestStore withWindow(long memoryBytes) {
    TestStore test = loaded(memoryBytes);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 1)), List.of());
    test.mergeWhileDue();
    maintain(test);
    return test;
  }

  @ParameterizedTest
  @ValueSource(longs = {0, PLENTY_BYTES})
  void aDamagedObjectIsRefusedAndNeverAnsweredShort(long memoryBytes) {
    List<UnaryOperator<byte[]>> damages =
        List.of(
            bytes -> flipped(bytes, 100),
            bytes -> flipped(bytes, bytes.length - 100),
            bytes -> Arrays.copyOf(bytes, bytes.length / 2));
    for (UnaryOperator<byte[]> damage : damages) {
      TestStore test = loaded(memoryBytes);
      SegmentRef segment = test.partition.manifest().segments().getFirst();
      byte[] bytes = damage.apply(bytesOf(test, segment));
      test.await(test.blobs.delete(segment.name()).thenApply(_ -> true));
      test.await(
          test.blobs
              .put(segment.name(), ByteBuffer.wrap(bytes), Priority.QUERY)
              .thenApply(_ -> true));
      test.restart();
      maintain(test);

      List<ReadReply> replies = test.read(ALL_EDGES, vertices(0, VERTICES));

      List<ReadReply.Refusal> refused =
          replies.stream().flatMap(reply -> reply.refused().stream()).toList();
      assertThat(refused)
          .isNotEmpty()
          .allMatch(each -> each.reason() == ReadReply.Reason.UNAVAILABLE);
      assertThat(count(replies)).isEqualTo((long) (VERTICES - refused.size()) * DEGREE);
    }
  }

  @Test
  void aFloodOfColdReadsIsRefusedRatherThanHeld() {
    TestStore test = loaded(0);
    PartitionReader reader = test.store.newReader();
    ReadInput input = vertices(0, 1000);
    List<ReadTask> tasks =
        Stream.generate(() -> test.newTask(ALL_EDGES, input)).limit(100).toList();
    // With no memory, one round is for the footer and the next for the lists.
    tasks.forEach(task -> assertThat(reader.read(task)).isNull());
    test.settle();
    long footerBytes = test.store.status().coldReadBytes();
    assertThat(footerBytes).isLessThanOrEqualTo(100 * 50_000);
    tasks.forEach(task -> assertThat(reader.read(task)).isNull());
    test.settle();

    List<ReadReply> replies =
        tasks.stream().map(task -> Objects.requireNonNull(reader.read(task))).toList();

    assertThat(test.store.status().coldReadBytes() - footerBytes).isLessThanOrEqualTo(256 << 20);
    assertThat(replies.getFirst().rows().size()).isEqualTo(1000 * DEGREE);
    assertThat(replies.getLast().refused())
        .hasSize(1000)
        .allMatch(each -> each.reason() == ReadReply.Reason.OVERLOADED);
    assertThat(count(test.read(ALL_EDGES, input))).as("afterwards").isEqualTo(1000 * DEGREE);
  }

  @Test
  void aVersionBelowTheSnapshotIsRefused() {
    TestStore test = loaded(PLENTY_BYTES);

    List<ReadReply> replies =
        test.read(ALL_EDGES, vertices(0, 1), test.version - 1, List.of(), () -> {});

    assertThat(replies.getFirst().refused())
        .containsExactly(new ReadReply.Refusal(0, ReadReply.Reason.TOO_OLD));
  }

  @Test
  void anUnknownFormatVersionIsNamed() {
    TestStore test = loaded(0);
    SegmentRef segment = test.partition.manifest().segments().getFirst();
    byte[] bytes = bytesOf(test, segment);
    ByteWriter footer = new ByteWriter();
    footer.writeRaw(
        bytes, bytes.length - segment.footerBytes(), segment.footerBytes() - Page.TRAILER_BYTES);
    footer.setInt(Integer.BYTES, 99);
    Page.seal(footer);

    assertThatThrownBy(
            () -> new SegmentFooter(Page.open(footer.array(), 0, footer.size()), new Shapes()))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("format version 99");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, PLENTY_BYTES})
  void valuesLargerThanASlabSurviveFlushesAndMerges(long memoryBytes) {
    TestStore test = new TestStore(StoreSettings.withMemory(memoryBytes));
    PropertyMap large = PropertyMap.EMPTY.with(1, "é".repeat(Page.SLAB_BYTES));
    for (int key = 0; key < 4; key++) {
      VertexId vertex = VertexId.of(0, key);
      test.commit(
          List.of(
              new Change.PutVertex(vertex, large),
              new Change.AddEdge(vertex, Direction.OUT, 0, vertex, key, large)));
      test.flush();
      test.mergeWhileDue();
    }
    test.restart();
    maintain(test);

    for (ReadSpec spec :
        List.of(
            new ReadSpec.Fetch(List.of(), Projection.EVERYTHING),
            expand(Projection.EVERYTHING, Limit.NONE))) {
      List<PropertyMap> rows =
          test.read(spec, vertices(0, 4)).stream()
              .flatMap(reply -> reply.rows().wholeRows().stream())
              .toList();
      assertThat(rows.stream().filter(large::equals).count()).isEqualTo(4);
    }
  }

  private static TestStore loaded(long memoryBytes) {
    return loaded(memoryBytes, VERTICES);
  }

  private static TestStore loaded(long memoryBytes, int vertices) {
    TestStore test = new TestStore(StoreSettings.withMemory(memoryBytes));
    importVertices(test, 0, vertices);
    maintain(test);
    return test;
  }

  private static void importVertices(TestStore test, int from, int to) {
    List<VertexId> sorted =
        LongStream.range(from, to)
            .mapToObj(key -> VertexId.of(0, key))
            .sorted(VertexKey.ORDER)
            .toList();
    test.importSegment(writer -> {
      for (VertexId vertex : sorted) {
        writer.vertex(0, vertex.key(), null);
        writer.row();
        for (int edge = 0; edge < DEGREE; edge++) {
          long id = vertex.key() * DEGREE + edge;
          writer.edge(Direction.OUT, 0, 0, VertexId.of(0, id).hash(), null, id);
          writer.putLong(TIME, edge);
        }
      }
    });
  }

  private static void maintain(TestStore test) {
    for (int round = 0; round < 3; round++) {
      test.store.maintain();
      test.settle();
    }
  }

  private static ReadInput vertices(long from, long to) {
    return Reads.of(
        LongStream.range(from, to).mapToObj(key -> VertexId.of(0, key)).toArray(VertexId[]::new));
  }

  private static byte[] bytesOf(TestStore test, SegmentRef segment) {
    return test.await(
        test.blobs.get(segment.name(), 0, (int) segment.sizeBytes(), Urgency.BACKGROUND));
  }

  private static byte[] flipped(byte[] bytes, int at) {
    byte[] copy = bytes.clone();
    copy[at] ^= 1;
    return copy;
  }
}
