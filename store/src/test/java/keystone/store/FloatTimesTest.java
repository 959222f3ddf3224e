package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.read.Limit;
import keystone.store.job.ExpiredRows;
import keystone.store.job.PurgeSchedule;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** Segments that were written while floats were kept, and a cutoff that then counts them. */
final class FloatTimesTest {
  private static final VertexId VERTEX = VertexId.of(0, 1);
  private static final long CUTOFF = 1000;

  private final TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));
  private Cutoffs cutoffs = Cutoffs.NONE;
  private long ids;

  @Test
  void aPurgeDropsTheWholeOnesBeforeTheCutoffAndEnds() {
    expireAt(1, false);
    add(5.0, 5.5, 2000.0, Double.NEGATIVE_INFINITY, Double.NaN);
    test.flush();
    assertThat(isPurged()).isTrue();

    expireAt(++test.version, true);
    assertThat(isPurged()).isFalse();
    test.flush();
    test.store.hurryPurges(test.version);
    test.mergeWhileDue();

    assertThat(isPurged()).isTrue();
    assertThat(storedIds()).containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
  }

  @Test
  void aMergeKeepsThemForReadersFromBeforeTheyCounted() {
    expireAt(1, false);
    expireAt(1_000, true);
    add(5.0, 6.0);
    test.flush();
    test.mergeWhileDue();
    assertThat(storedIds()).containsExactlyInAnyOrder(1L, 2L);
  }

  private void expireAt(long version, boolean floats) {
    cutoffs = cutoffs.raisedTo(new Expiry(0, 0, CUTOFF, Expiry.NEVER, floats), version);
    test.catalog =
        TestStore.catalogWith(List.of(new TimeProperty(0, 0).with(null, cutoffs)), List.of());
  }

  private void add(double... times) {
    for (double time : times) {
      PropertyMap timed = PropertyMap.EMPTY.with(0, time);
      test.commit(List.of(new Change.AddEdge(VERTEX, Direction.OUT, 0, VERTEX, ++ids, timed)));
    }
  }

  private boolean isPurged() {
    return PurgeSchedule.isPurged(
        test.partition.manifest(), test.version, new ExpiredRows(test.catalog, test.version));
  }

  /** These reads carry no cutoff. */
  private List<Long> storedIds() {
    return Reads.ids(test.read(Reads.expand(Reads.IDS, Limit.NONE), Reads.of(VERTEX)));
  }
}
