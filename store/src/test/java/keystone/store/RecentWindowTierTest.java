package keystone.store;

import static keystone.store.testing.ColdGraph.ALL_EDGES;
import static keystone.store.testing.ColdGraph.DEGREE;
import static keystone.store.testing.ColdGraph.TIME;
import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.ColdGraph.importVertices;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import keystone.blob.cache.DiskCache;
import keystone.model.catalog.TimeProperty;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.store.manifest.SegmentRef;
import keystone.store.testing.TestStore;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import org.junit.jupiter.api.Test;

/** A recent window is kept in memory and on disk, also by the successor among the standbys. */
final class RecentWindowTierTest {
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
  void aStandbyThatTakesOverLoadsItsWindowBeforeAnyRoundOrRead() {
    List<Consumer<Store>> takeOvers =
        List.of(store -> store.setLeadsAsStandby(0, true), store -> store.setStandby(0, false));
    for (Consumer<Store> takeOver : takeOvers) {
      TestStore test = withWindow(1_500_000);
      long windowBytes = test.store.status().residentBytes();
      test.store.setStandby(0, true);
      maintain(test);
      assertThat(test.store.status().residentBytes()).isZero();

      takeOver.accept(test.store);
      test.simulation.runFor(Duration.ofMillis(100));

      assertThat(test.store.status().residentBytes()).isPositive().isEqualTo(windowBytes);
    }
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

  private static TestStore withWindow(long memoryBytes) {
    TestStore test = loaded(memoryBytes);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 1)), List.of());
    test.mergeWhileDue();
    maintain(test);
    return test;
  }
}
