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
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** An edge may be written with a time that has expired already. */
final class LateEdgesTest {
  private static final VertexId VERTEX = VertexId.of(0, 1);
  private static final long CUTOFF = 1000;

  private final TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));

  @Test
  void itNeverReachesTheBucketSoAPurgedPartitionStaysSo() {
    expireAt(1);
    add(CUTOFF);
    test.flush();
    test.store.hurryPurges(test.version);

    add(CUTOFF - 1);
    add(CUTOFF + 1);
    test.flush();

    assertThat(test.store.wantsMerge(test.partition, test.catalog)).isFalse();
    assertThat(storedEdges()).isEqualTo(2);
  }

  @Test
  void aFlushKeepsWhatAReaderOfItsVersionSees() {
    expireAt(2);
    add(CUTOFF - 1);
    test.flush();

    assertThat(storedEdges()).isOne();
  }

  private void expireAt(long version) {
    Cutoffs cutoffs = Cutoffs.NONE.raisedTo(new Expiry(0, 0, CUTOFF, Expiry.NEVER), version);
    test.catalog =
        TestStore.catalogWith(List.of(new TimeProperty(0, 0).with(null, cutoffs)), List.of());
  }

  private void add(long time) {
    PropertyMap timed = PropertyMap.EMPTY.with(0, time);
    test.commit(List.of(new Change.AddEdge(VERTEX, Direction.OUT, 0, VERTEX, time, timed)));
  }

  private long storedEdges() {
    return Reads.count(test.read(Reads.expand(Reads.IDS, Limit.NONE), Reads.of(VERTEX)));
  }
}
