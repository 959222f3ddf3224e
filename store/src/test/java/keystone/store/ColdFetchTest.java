package keystone.store;

import static java.util.Objects.requireNonNull;
import static keystone.blob.cache.CachingBlobStore.PAGE_BYTES;
import static keystone.store.testing.ColdGraph.ALL_EDGES;
import static keystone.store.testing.ColdGraph.DEGREE;
import static keystone.store.testing.ColdGraph.PLENTY_BYTES;
import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.ColdGraph.importVertices;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.manifest.Manifest;
import keystone.store.page.Page;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadLimits;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.SegmentLimits;
import keystone.store.testing.TestStore;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a read fetches when the data does not fit, and in how many rounds. */
final class ColdFetchTest {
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
  void onlyABlockOfOneRecordCrossesAPageOfTheDiskCache() {
    TestStore test = loaded(300_000);
    SegmentFooter footer =
        requireNonNull(test.partition.view().layers().getLast().segment().footer());

    long crossings =
        LongStream.range(0, VERTICES)
            .mapToObj(key -> footer.blocks().find(VertexId.of(0, key).hash()))
            .filter(block -> block.offset() % PAGE_BYTES + block.sizeBytes() > PAGE_BYTES)
            .count();

    assertThat(crossings).isLessThan(test.partition.manifest().sizeBytes() / PAGE_BYTES);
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
}
