package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import keystone.blob.BlobInfo;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.model.read.Limit;
import keystone.store.job.ExpiredRows;
import keystone.store.job.PurgeSchedule;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.TimeNotes;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two large segments, and a first cutoff that passes ten edges of the older one. */
final class StartOfExpiryTest {
  private static final VertexId HUB = VertexId.of(0, 1);
  private static final int EDGES = 20_000;
  private static final long CUTOFF = 10;
  private static final TimeProperty DECLARED = new TimeProperty(0, 0);

  private final TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));

  enum Origin {
    WITH_A_TIME_PROPERTY,
    WITHOUT_ONE,
    EARLIER_RELEASE_WITH_ONE,
    EARLIER_RELEASE_WITHOUT_ONE
  }

  @ParameterizedTest
  @EnumSource
  void nothingIsUploadedUntilTheErasureIsDueAndThenOnlyTheSegmentThatHasExpiredEdges(
      Origin origin) {
    load(origin, time -> time);
    List<String> loaded = objects();
    test.simulation.runFor(Duration.ofDays(30));

    expire();
    runJobsAfter(Duration.ZERO);
    runJobsAfter(Duration.ofDays(3));
    assertThat(objects()).isEqualTo(loaded);
    assertThat(isPurged()).isFalse();

    runJobsAfter(Duration.ofDays(2));
    assertOnlyTheOlderLostItsExpiredEdges(loaded);
  }

  @ParameterizedTest
  @EnumSource
  void anErasureFindsWholeFloats(Origin origin) {
    load(origin, time -> time < CUTOFF ? (Object) (double) time : (Object) time);
    List<String> loaded = objects();
    expire();
    assertThat(isPurged()).isFalse();

    test.store.hurryPurges(test.version);
    test.mergeWhileDue();

    assertOnlyTheOlderLostItsExpiredEdges(loaded);
  }

  /** Where a kind has fractions, the cutoff has edges on both sides within its second. */
  @ParameterizedTest
  @EnumSource
  void anErasureOfAnyKindOfTimeEndsAndNotTooSoon(TimeKind kind) {
    LongFunction<Object> timeOf =
        step ->
            switch (kind) {
              case INTEGER -> step;
              case WHOLE_FLOAT -> (double) step;
              case FRACTIONAL_FLOAT -> ((double) step + 0.5) / 64;
              case DATETIME -> Instant.ofEpochMilli(step).atZone(ZoneOffset.UTC);
              case LOCAL_DATETIME ->
                  LocalDateTime.ofInstant(Instant.ofEpochMilli(step), ZoneOffset.UTC);
              case DATE -> LocalDate.ofEpochDay(step);
            };
    load(kind.isNumber() ? Origin.WITH_A_TIME_PROPERTY : Origin.WITHOUT_ONE, timeOf);
    List<String> loaded = objects();
    expire(new Expiry(0, 0, Map.of(kind, TimePoint.of(timeOf.apply(CUTOFF)))));
    test.mergeWhileDue();
    assertThat(isPurged()).isFalse();

    test.store.hurryPurges(test.version);
    test.mergeWhileDue();

    assertOnlyTheOlderLostItsExpiredEdges(loaded);
  }

  @Test
  void anUpgradeDoesNotPutOffTheErasureOfWhatHadExpiredBefore() {
    expire();
    importEdges(0, time -> time);
    asAnEarlierReleaseWrote();

    runJobsAfter(Duration.ZERO);

    assertThat(isPurged()).isTrue();
  }

  @Test
  void aTimePropertyThatIsAskedForStillOrdersTheLists() {
    load(Origin.WITHOUT_ONE, time -> time);
    List<String> loaded = objects();

    declare(DECLARED);
    test.mergeWhileDue();

    assertThat(test.partition.manifest().objectNames()).doesNotContainAnyElementsOf(loaded);
  }

  private void assertOnlyTheOlderLostItsExpiredEdges(List<String> loaded) {
    assertThat(isPurged()).isTrue();
    assertThat(test.partition.manifest().objectNames())
        .hasSize(2)
        .containsOnlyOnce(loaded.getLast());
    assertThat(Reads.count(test.read(Reads.expand(Reads.IDS, Limit.NONE), Reads.of(HUB))))
        .isEqualTo(2 * EDGES - CUTOFF);
  }

  private void load(Origin origin, LongFunction<Object> timeOf) {
    if (origin == Origin.WITH_A_TIME_PROPERTY || origin == Origin.EARLIER_RELEASE_WITH_ONE) {
      declare(DECLARED);
    }
    importEdges(0, timeOf);
    importEdges(EDGES, timeOf);
    if (origin == Origin.EARLIER_RELEASE_WITH_ONE || origin == Origin.EARLIER_RELEASE_WITHOUT_ONE) {
      asAnEarlierReleaseWrote();
    }
  }

  /** The padding makes each too large for the two to be worth merging. */
  private void importEdges(long first, LongFunction<Object> timeOf) {
    test.importSegment(writer -> {
      writer.vertex(HUB.label(), HUB.key(), null);
      for (long id = first; id < first + EDGES; id++) {
        writer.edge(Direction.OUT, 0, 0, VertexHash.mix(id), null, id);
        writer.put(0, timeOf.apply(id));
        writer.put(1, "x".repeat(120) + id);
      }
    });
  }

  private void asAnEarlierReleaseWrote() {
    Manifest manifest = test.partition.manifest();
    test.partition.install(
        new Manifest(
            manifest.version(), manifest.segments().stream().map(this::withoutNotes).toList()));
  }

  private SegmentRef withoutNotes(SegmentRef ref) {
    SegmentRef.Contents now = ref.contents();
    return new SegmentRef(
        ref.name(),
        ref.sizeBytes(),
        ref.footerBytes(),
        ref.version(),
        ref.age(),
        TimeNotes.earlierLayoutOf(test.catalog),
        new SegmentRef.Contents(
            now.rows(), 0, now.largestPageBytes(), now.largestRowBytes(), null, now.hiding(), 0),
        List.of());
  }

  private void expire() {
    expire(new Expiry(0, 0, CUTOFF, Expiry.NEVER, true));
  }

  private void expire(Expiry expiry) {
    declare(DECLARED.with(null, Cutoffs.NONE.raisedTo(expiry, ++test.version)));
    test.flush();
  }

  private void declare(TimeProperty time) {
    test.catalog = TestStore.catalogWith(List.of(time), List.of());
  }

  private void runJobsAfter(Duration time) {
    test.simulation.runFor(time);
    test.mergeWhileDue();
  }

  private boolean isPurged() {
    return PurgeSchedule.isPurged(
        test.partition.manifest(), test.version, new ExpiredRows(test.catalog, test.version));
  }

  private List<String> objects() {
    return test.await(test.blobs.list("")).stream().map(BlobInfo::name).toList();
  }
}
