package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.store.partition.Prepared;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** One vertex with a long unflushed history. */
class HotVertexTest {
  private static final VertexId HOT = VertexId.of(0, 1);
  private static final ReadSpec WHOLE_ROW =
      new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));

  private final TestStore test = new TestStore(StoreSettings.withMemory(1 << 26));

  @Test
  void aLaterPatchOverwritesOnlyItsOwnProperties() {
    test.commit(List.of(new Change.PutVertex(HOT, PropertyMap.EMPTY.with(2, "kept"))));
    test.commit(
        List.of(
            new Change.PatchVertex(
                HOT, PropertyMap.EMPTY.with(0, "lost").with(32, "also kept"), false)));
    for (long count = 0; count < 100; count++) {
      test.commit(set((int) count % 2, count, false));
    }
    assertThat(row())
        .isEqualTo(
            PropertyMap.EMPTY.with(0, 98L).with(1, 99L).with(2, "kept").with(32, "also kept"));
  }

  @Test
  void aSharedPatchThatWasPreparedFirstAndCommittedLastWins() {
    test.commit(List.of(new Change.PutVertex(HOT, PropertyMap.EMPTY)));
    Prepared first = test.partition.prepare(test.newId(), set(0, -1, true));
    for (long count = 0; count < 3; count++) {
      test.commit(set(0, count, true));
    }
    assertThat(test.partition.conflict(test.version, set(0, 9, false))).isNotNull();
    test.partition.commit(first, ++test.version);
    assertThat(test.partition.conflict(test.version - 1, set(0, 9, false))).isNotNull();
    assertThat(row().get(0)).isEqualTo(-1L);
  }

  @Test
  void readsThatKeepPassingOverDeletedEdgesAskForAFlush() {
    for (long id = 0; id < 500; id++) {
      test.commit(List.of(new Change.AddEdge(HOT, Direction.OUT, 0, HOT, id, PropertyMap.EMPTY)));
      test.commit(List.of(new Change.DeleteEdge(HOT, Direction.OUT, 0, HOT, id)));
    }
    assertThatOnlyManyReadsAskForAFlush(Reads.expand(Reads.IDS, Limit.NONE));
  }

  @Test
  void readsThatKeepPassingOverOldValuesAskForAFlush() {
    test.commit(List.of(new Change.PutVertex(HOT, PropertyMap.EMPTY)));
    for (long count = 0; count < 1_000; count++) {
      test.commit(set(0, count, false));
    }
    assertThatOnlyManyReadsAskForAFlush(WHOLE_ROW);
  }

  private void assertThatOnlyManyReadsAskForAFlush(ReadSpec spec) {
    read(spec, 100);
    assertThat(test.partition.hasCrowdedVertex()).isFalse();
    read(spec, 2_000);
    assertThat(test.partition.hasCrowdedVertex()).isTrue();
    test.flush();
    assertThat(test.partition.hasCrowdedVertex()).isFalse();
  }

  private void read(ReadSpec spec, int times) {
    for (int i = 0; i < times; i++) {
      test.read(spec, Reads.of(HOT));
    }
  }

  private PropertyMap row() {
    return test.read(WHOLE_ROW, Reads.of(HOT)).getFirst().rows().wholeRows().getFirst();
  }

  private static List<Change> set(int token, long value, boolean shared) {
    return List.of(new Change.PatchVertex(HOT, PropertyMap.EMPTY.with(token, value), shared));
  }
}
