package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.Urgency;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.store.column.Shape;
import keystone.store.column.Shapes;
import keystone.store.job.ExpiredRows;
import keystone.store.job.PurgeSchedule;
import keystone.store.page.Page;
import keystone.store.partition.DeadRows;
import keystone.store.partition.Layer;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Segments follow time, and the space of what is deleted comes back. */
class TimeLayoutTest {
  private static final int TIME = 0;
  private static final long WINDOW = 2_000;
  private static final long START = 1_700_000_000;
  private static final VertexId HUB = VertexId.of(0, 0);

  private final TestStore test = new TestStore(StoreSettings.withMemory(0));
  private LongFunction<Object> timeValue = seconds -> seconds;
  private long ids;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWindowSlidesPastEdgesDatedFarAheadAndLeavesSlicesInOrderOfTime(boolean datetimes) {
    timeValue = datetimes ? TimeLayoutTest::datetime : timeValue;
    declare(WINDOW);
    for (int flush = 0; flush < 100; flush++) {
      // Milliseconds for seconds, and a date that is wrong by a little more than the window.
      if (flush % 30 == 3) {
        test.commit(
            List.of(edge(HUB, 1000 * (START + ids)), edge(HUB, START + ids + WINDOW * 3 / 2)));
      }
      test.commit(
          Stream.generate(() -> edge(VertexId.of(0, ids % 50), START + ids)).limit(200).toList());
      test.flush();
      test.mergeWhileDue();
    }

    long youngRows = 0;
    long latestOld = Long.MIN_VALUE;
    for (Layer layer : test.partition.view().layers()) {
      Shape summary = Objects.requireNonNull(footerOf(layer).summary(ListTag.of(0, Direction.OUT)));
      int column = summary.findLongs(datetimes ? Shape.secondsOf(TIME) : TIME);
      if (layer.segment().isOld()) {
        assertThat(summary.min(column)).isGreaterThan(latestOld);
        latestOld = summary.max(column);
      } else {
        youngRows += layer.ref().contents().rows();
      }
    }
    assertThat(youngRows).isBetween(WINDOW, WINDOW * 8 / 5);
    assertThat(latestOld).isBetween(START, START + ids - WINDOW);
  }

  @Test
  void aRecentReadOpensNoOldSliceEvenOneWithTombstones() {
    TestStore roomy = new TestStore(StoreSettings.withMemory(100_000));
    roomy.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, WINDOW)), List.of());
    for (int flush = 0; flush < 200; flush++) {
      roomy.commit(Stream.generate(() -> edge(HUB, START + ids)).limit(200).toList());
      roomy.commit(List.of(delete(flush + 1)));
      roomy.flush();
      roomy.mergeWhileDue();
    }
    for (int round = 0; round < 3; round++) {
      roomy.store.maintain();
      roomy.settle();
    }
    assertThat(roomy.partition.view().layers())
        .anyMatch(
            layer -> layer.segment().slabs() == null && layer.ref().contents().tombstones() > 0);

    Filter recent = new Filter(TIME, Comparison.GREATER_OR_EQUAL, START + ids - WINDOW);
    assertThat(Reads.count(roomy.read(Reads.expand(Reads.IDS, Limit.NONE, recent), Reads.of(HUB))))
        .isEqualTo(WINDOW);
    assertThat(roomy.fetchRounds).isZero();
    assertThat(Reads.count(roomy.read(Reads.expand(Reads.IDS, Limit.NONE), Reads.of(HUB))))
        .isEqualTo(ids - 200);
  }

  @Test
  void datetimesSkipChunksForAWindowAndForTheNewest() {
    timeValue = TimeLayoutTest::datetime;
    declare(0);
    test.commit(
        Stream.generate(() -> edge(HUB, START + ids * 7919 % 100_000)).limit(100_000).toList());
    test.flush();
    long storedBytes = test.partition.manifest().sizeBytes();

    Filter late = new Filter(TIME, Comparison.GREATER, datetime(START + 99_989));
    assertThat(Reads.count(test.read(Reads.expand(Reads.IDS, Limit.NONE, late), Reads.of(HUB))))
        .isEqualTo(10);
    assertThat(
            Reads.count(
                test.read(Reads.expand(Reads.IDS, new Limit(10, TIME, true)), Reads.of(HUB))))
        .isEqualTo(10);
    assertThat(test.store.status().coldReadBytes()).isLessThan(storedBytes / 20);
  }

  @Test
  void deletingAFifthCallsForAFlushAndThenForAMergeThatGivesTheSpaceBack() {
    loadHub();
    long fullBytes = test.partition.manifest().sizeBytes();

    test.commit(LongStream.rangeClosed(1, 19_000).mapToObj(TimeLayoutTest::delete).toList());
    assertThat(test.partition.hasCostlyDeletes()).isFalse();
    test.commit(LongStream.rangeClosed(19_001, 50_000).mapToObj(TimeLayoutTest::delete).toList());
    assertThat(test.partition.hasCostlyDeletes()).isTrue();
    test.flush();
    test.mergeWhileDue();

    assertThat(test.partition.manifest().sizeBytes()).isLessThan(fullBytes * 55 / 100);
    assertThat(DeadRows.of(test.partition.view().layers()).tombstones()).isZero();
  }

  @Test
  void fewerDeletesAreMergedAwayOnceReadsHavePaidForIt() {
    loadHub();
    test.commit(LongStream.rangeClosed(1, 10_000).mapToObj(TimeLayoutTest::delete).toList());
    test.flush();

    int peeks = 0;
    for (; peeks < 1000 && !test.store.wantsMerge(test.partition, test.catalog); peeks++) {
      assertThat(
              Reads.ids(
                  test.read(Reads.expand(Reads.IDS, new Limit(1, TIME, false)), Reads.of(HUB))))
          .contains(10_001L);
    }
    test.mergeWhileDue();

    assertThat(peeks).isBetween(5, 200);
    assertThat(DeadRows.of(test.partition.view().layers()).rows()).isEqualTo(90_000);
  }

  @Test
  void aPurgeRewritesEachOldSliceInPlace() {
    declare(WINDOW);
    for (int flush = 0; flush < 100; flush++) {
      test.commit(Stream.generate(() -> edge(HUB, START + ids)).limit(200).toList());
      test.flush();
      test.mergeWhileDue();
    }
    List<Long> before = rowsOfSlices();
    test.commit(List.of(delete(1)));
    test.flush();
    test.mergeWhileDue();
    assertThat(isPurged()).isFalse();

    test.store.hurryPurges(test.version);
    test.install(test.startMerge());

    assertThat(isPurged()).isTrue();
    assertThat(before).hasSizeGreaterThan(1);
    assertThat(rowsOfSlices().getFirst()).isEqualTo(before.getFirst() - 1);
    assertThat(rowsOfSlices().subList(1, before.size()))
        .isEqualTo(before.subList(1, before.size()));
    assertThat(Reads.count(test.read(Reads.expand(Reads.IDS, Limit.NONE), Reads.of(HUB))))
        .isEqualTo(ids - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredEdgesLeaveWithTheirSlicesAndTheSizeSettles(boolean datetimes) {
    timeValue = datetimes ? TimeLayoutTest::datetime : timeValue;
    long retention = 10 * WINDOW;
    declare(WINDOW);
    long mostRows = 0;
    int mostSegments = 0;
    for (int flush = 0; flush < 400; flush++) {
      test.commit(Stream.generate(() -> edge(HUB, START + ids)).limit(200).toList());
      // Rows and edges with no time outlive their slices.
      test.commit(
          List.of(
              new Change.PutVertex(far(flush + 1), PropertyMap.EMPTY),
              new Change.AddEdge(
                  far(flush + 1), Direction.OUT, 0, HUB, -1 - flush, PropertyMap.EMPTY)));
      expireBefore(START + ids - retention, datetimes);
      test.flush();
      test.mergeWhileDue();
      mostRows = Math.max(mostRows, DeadRows.of(test.partition.view().layers()).rows());
      mostSegments = Math.max(mostSegments, test.partition.view().layers().size());
    }

    assertThat(mostRows).isLessThan(retention * 120 / 100);
    assertThat(mostSegments).isLessThan(24);
    assertThat(storedIds().stream().filter(id -> id > ids - retention).count())
        .isEqualTo(retention);
    for (int flush = 0; flush < 400; flush++) {
      assertThat(
              Reads.count(test.read(Reads.expand(Reads.IDS, Limit.NONE), Reads.of(far(flush + 1)))))
          .isOne();
    }
  }

  @Test
  void nothingIsDroppedThatAReaderOfTheSnapshotCanSeeAndAWholeSegmentGoesUnread() {
    loadHub();
    test.restart();
    expireBefore(START + ids, false);
    test.mergeWhileDue();
    assertThat(storedIds()).hasSize(100_000);
    assertThat(test.store.wantsFlushForExpiry(test.partition, test.catalog)).isTrue();

    test.flush();
    test.partition
        .manifest()
        .objectNames()
        .forEach(name -> test.await(test.blobs.delete(name).thenApply(_ -> true)));
    test.mergeWhileDue();

    assertThat(test.partition.manifest().segments()).isEmpty();
  }

  @Test
  void aHurriedPurgeDropsEvenOneExpiredEdgeAndNoneOfTheOtherKindOfTime() {
    loadHub();
    timeValue = TimeLayoutTest::datetime;
    test.commit(List.of(edge(HUB, 0)));
    expireBefore(START + 1, false);
    test.flush();
    test.mergeWhileDue();
    assertThat(isPurged()).isFalse();

    test.store.hurryPurges(test.version);
    test.mergeWhileDue();

    assertThat(isPurged()).isTrue();
    assertThat(storedIds()).hasSize(100_000).doesNotContain(1L).contains(2L, ids);
  }

  @Test
  void aHurriedPurgeDropsAnEdgeWhoseTimeIsTheLeastInteger() {
    loadHub();
    test.commit(List.of(edge(HUB, Long.MIN_VALUE)));
    test.flush();
    test.mergeWhileDue();
    expireBefore(0, false);
    test.flush();
    assertThat(isPurged()).isFalse();

    test.store.hurryPurges(test.version);
    test.mergeWhileDue();

    assertThat(storedIds()).hasSize(100_000).doesNotContain(ids);
  }

  @Test
  void aHurriedPurgeGoesByCutoffsThatTheCatalogLacksOnceItIsFlushedPastThem() {
    loadHub();
    test.store.hurryPurges(test.version + 1, List.of(new Expiry(0, TIME, START + 1, Expiry.NEVER)));
    test.mergeWhileDue();
    assertThat(storedIds()).contains(1L);

    test.commit(List.of(edge(HUB, START + ids)));
    test.flush();
    test.mergeWhileDue();

    assertThat(storedIds()).doesNotContain(1L).contains(2L);
  }

  private boolean isPurged() {
    return PurgeSchedule.isPurged(
        test.partition.manifest(), test.version, new ExpiredRows(test.catalog, test.version));
  }

  /** These reads carry no cutoff. */
  private Set<Long> storedIds() {
    return new HashSet<>(Reads.ids(test.read(Reads.expand(Reads.IDS, Limit.NONE), Reads.of(HUB))));
  }

  private void expireBefore(long seconds, boolean datetimes) {
    TimeProperty time = test.catalog.timeProperties().getFirst();
    Expiry expiry =
        new Expiry(0, TIME, datetimes ? Expiry.NEVER : seconds, datetimes ? seconds : Expiry.NEVER);
    test.catalog =
        TestStore.catalogWith(
            List.of(time.with(null, time.cutoffs().raisedTo(expiry, ++test.version))), List.of());
  }

  private List<Long> rowsOfSlices() {
    return test.partition.view().layers().stream()
        .filter(layer -> layer.segment().isOld())
        .map(layer -> layer.ref().contents().rows())
        .toList();
  }

  private void loadHub() {
    declare(0);
    test.commit(Stream.generate(() -> edge(HUB, START + ids)).limit(100_000).toList());
    test.flush();
  }

  private void declare(long window) {
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, window)), List.of());
  }

  private SegmentFooter footerOf(Layer layer) {
    int footerBytes = layer.ref().footerBytes();
    byte[] page =
        test.await(
            test.blobs.get(
                layer.ref().name(), layer.segment().bodyBytes(), footerBytes, Urgency.BACKGROUND));
    return new SegmentFooter(Page.open(page, 0, footerBytes), new Shapes());
  }

  private Change edge(VertexId from, long seconds) {
    ids++;
    return new Change.AddEdge(
        from,
        Direction.OUT,
        0,
        far(ids),
        ids,
        PropertyMap.EMPTY.with(TIME, timeValue.apply(seconds)));
  }

  private static Change delete(long id) {
    return new Change.DeleteEdge(HUB, Direction.OUT, 0, far(id), id);
  }

  private static VertexId far(long id) {
    return VertexId.of(0, VertexHash.mix(id));
  }

  private static Object datetime(long seconds) {
    return Instant.ofEpochSecond(seconds).atZone(ZoneId.of("Europe/Paris"));
  }
}
