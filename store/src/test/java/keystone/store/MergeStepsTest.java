package keystone.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.store.job.ExpiredRows;
import keystone.store.job.JobKind;
import keystone.store.job.JobPlan;
import keystone.store.job.PurgeSchedule;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.manifest.Span;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges of 36 MB with a thirty-second of the real bounds, and a restart before every job (F7). */
final class MergeStepsTest {
  private static final long JOB_BYTES = SegmentLimits.DEFAULT.jobBytes() / 32;
  private static final long MOST_READ_BYTES = (256 << 20) / 32;

  /** What a job fetches ahead at each of up to three places does not shrink with the bounds. */
  private static final long SLACK_BYTES = 4 << 20;

  private static final int EDGES = 36_000;
  private static final int TIME = 0;

  private final TestStore test =
      new TestStore(
          new StoreSettings(
              0,
              new SegmentLimits(4096, 32, 64, 64 << 10, 8).withJobBytes(JOB_BYTES),
              ReadLimits.DEFAULT));
  private final SortedSet<Long> alive = new TreeSet<>();
  private List<VertexId> vertices = List.of();
  private long readBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 3_000})
  void aPurgeKeepsItsProgressAndErasesOnlyAtItsEnd(int vertexCount) {
    SegmentRef loaded = load(vertexCount);
    delete(LongStream.range(0, EDGES).filter(id -> id % 100 == 0));
    test.store.hurryPurges(test.version);

    int jobs =
        runJobs(() ->
            assertThat(isPurged())
                .isEqualTo(!test.partition.manifest().objectNames().contains(loaded.name())));

    assertThat(jobs).isBetween(5, 8);
    assertThat(isPurged()).isTrue();
    assertThat(rows(Age.ANY)).isEqualTo(alive.size() + vertexCount);
  }

  @Test
  void aSegmentIsNotPurgedWhileItHoldsARowWhoseTombstoneHasGone() {
    SegmentRef loaded = load(3_000);
    delete(LongStream.of(0));
    // As if the flush were the first segment of a run whose others had come out empty.
    SegmentRef flushed = test.partition.manifest().segments().getLast();
    HashRange lowest = new HashRange(0, vertices.getFirst().hash());
    test.partition.install(
        new Manifest(test.version, List.of(loaded, flushed.with(new Span(1, lowest, null)))));
    test.store.hurryPurges(test.version);

    test.install(test.startMerge());

    assertThat(test.partition.manifest().objectNames())
        .contains(loaded.name())
        .doesNotContain(flushed.name());
    assertThat(isPurged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000})
  void aNewWindowIsLaidOutInSteps(int vertexCount) {
    load(vertexCount);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 100)), List.of());

    assertThat(runJobs(() -> {})).isBetween(5, 16);

    assertThat(rows(Age.RECENT)).isBetween(EDGES / 11L, EDGES / 9L + vertexCount);
    assertThat(rows(Age.RECENT) + rows(Age.OLD)).isEqualTo(EDGES + vertexCount);
  }

  /** The flush is that of a primary whose term ended, and the job that of the next. */
  @Test
  void aMergeKeepsAnInputThatAFlushHadClaimed() {
    load(3_000);
    delete(LongStream.range(0, EDGES).filter(id -> id % 1000 == 0));
    test.store.borrow(1 << 20);
    test.store.maintain();
    test.settle();
    test.store.hurryPurges(test.version);
    ManifestEdit firstJob = test.await(test.startMerge());
    test.restart(store -> store.borrow(1 << 20));
    test.store.maintain();
    test.settle();
    test.commit(List.of(new Change.PutVertex(vertices.getFirst(), PropertyMap.EMPTY)));
    var flush = (ManifestEdit.Append) test.await(test.startFlush(test.version));
    assertThat(flush.absorbed()).isNotEmpty();

    test.install(CompletableFuture.completedFuture(firstJob));

    assertThat(flush.applyTo(test.partition.manifest())).isNull();
    runJobs(() -> {});
  }

  /** Earlier releases wrote a merge or an import as one segment, however large. */
  @Test
  void anIndexIsBuiltOverALargeSegmentInSteps() {
    load(3_000);
    Index index = new Index(1, "times", true, 0, List.of(TIME), 100);
    test.catalog = TestStore.catalogWith(List.of(), List.of(index));
    restart();
    assertThat(test.store.plan(JobKind.INDEX, test.partition, test.catalog, List.of()))
        .as("a build that waits for no other kind of job")
        .isNotNull();

    int jobs = 0;
    for (JobPlan plan; (plan = planOf(JobKind.INDEX)) != null; restart()) {
      assertThat(++jobs).isLessThan(100);
      readBytes = 0;
      test.install(
          test.store.start(plan, test.partition, "build-" + jobs + "-", () -> test.catalog));
      assertThat(readBytes).isLessThan(MOST_READ_BYTES + SLACK_BYTES);
    }

    assertThat(test.partition.manifest().segments()).noneMatch(ref -> ref.indexFiles().isEmpty());
    assertThat(rows(Age.ANY)).isEqualTo(EDGES + 3_000);
  }

  @Test
  void aBuildAndALargeMergeNeverTakeTheSameStep() {
    load(3_000);
    Index index = new Index(1, "times", true, 0, List.of(TIME), 100);
    test.catalog = TestStore.catalogWith(List.of(), List.of(index));
    test.install(test.startMerge());
    JobPlan build = requireNonNull(planOf(JobKind.INDEX));
    JobPlan merge = requireNonNull(planOf(JobKind.LARGE_MERGE));

    assertThat(planOf(JobKind.LARGE_MERGE, build)).isNull();
    assertThat(planOf(JobKind.INDEX, merge)).isNull();
  }

  private @Nullable JobPlan planOf(JobKind kind, JobPlan... running) {
    return test.store.plan(kind, test.partition, test.catalog, List.of(running));
  }

  private SegmentRef load(int vertexCount) {
    vertices =
        IntStream.range(0, vertexCount)
            .mapToObj(key -> VertexId.of(0, key))
            .sorted(VertexKey.ORDER)
            .toList();
    return test.importSegment(writer -> {
      for (long id = 0; id < EDGES; id++) {
        if (id % (EDGES / vertexCount) == 0) {
          writer.vertex(0, ownerOf(id).key(), null);
          writer.row();
        }
        writer.edge(Direction.OUT, 0, 0, id, null, id);
        writer.putLong(TIME, id * 397 % 1000);
        writer.put(1, "x".repeat(1000));
        alive.add(id);
      }
    });
  }

  private VertexId ownerOf(long id) {
    return vertices.get((int) id / (EDGES / vertices.size()));
  }

  private void delete(LongStream ids) {
    List<Change> changes = new ArrayList<>();
    ids.forEach(id -> {
      changes.add(new Change.DeleteEdge(ownerOf(id), Direction.OUT, 0, VertexId.of(0, id), id));
      alive.remove(id);
    });
    test.commit(changes);
    test.flush();
  }

  /** Only the first job's store has been told to hurry. The others go by the manifest. */
  private int runJobs(Runnable afterEach) {
    int jobs = 0;
    for (; test.store.wantsMerge(test.partition, test.catalog) && jobs < 100; jobs++) {
      readBytes = 0;
      test.install(test.startMerge());
      assertThat(readBytes).isLessThan(MOST_READ_BYTES + SLACK_BYTES);
      restart();
      ReadInput all = Reads.of(vertices.toArray(VertexId[]::new));
      List<Long> ids = Reads.ids(test.read(Reads.expand(Reads.IDS, Limit.NONE), all));
      assertThat(ids.stream().sorted().toList()).isEqualTo(List.copyOf(alive));
      assertThat(Reads.count(test.read(Reads.expand(Projection.COUNT, Limit.NONE), all)))
          .isEqualTo(alive.size());
      afterEach.run();
    }
    return jobs;
  }

  private void restart() {
    test.restart(
        new ForwardingBlobStore(test.blobs) {
          @Override
          public CompletableFuture<byte[]> get(
              String name, long offset, int length, Urgency urgency) {
            readBytes += length;
            return super.get(name, offset, length, urgency);
          }
        },
        _ -> {});
  }

  private boolean isPurged() {
    return PurgeSchedule.isPurged(
        test.partition.manifest(), test.version, new ExpiredRows(test.catalog, test.version));
  }

  private long rows(Age age) {
    return test.partition.manifest().segments().stream()
        .filter(segment -> segment.age() == age)
        .mapToLong(segment -> segment.contents().rows())
        .sum();
  }
}
