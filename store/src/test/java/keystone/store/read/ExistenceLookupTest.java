package keystone.store.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.store.StoreSettings;
import keystone.store.read.ExistenceLookup.Outcome;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExistenceLookupTest {
  private static final VertexId STORED = VertexId.of(0, 1);
  private static final VertexId DELETED = VertexId.of(0, 2);
  private static final VertexId UNFLUSHED = VertexId.of(0, 3);
  private static final VertexId PENDING = VertexId.of(0, 4);

  private final TestStore test = new TestStore(StoreSettings.withMemory(0));

  @BeforeEach
  void write() {
    test.commit(List.of(put(STORED), put(DELETED)));
    test.flush();
    test.restart();
    test.commit(List.of(put(UNFLUSHED), new Change.DeleteVertex(DELETED)));
    test.partition.prepare(test.newId(), List.of(put(PENDING)));
  }

  @Test
  void overlaysCommittedChangesOnColdRows() {
    ExistenceLookup lookup = lookUp(test.version);
    assertThat(finish(lookup)).isEqualTo(Outcome.FOUND);
    assertThat(lookup.existing()).isEqualTo(0b0101);
    assertThat(lookup.coldReads()).isPositive();
  }

  @Test
  void aLostSegmentIsNotTakenForAnAbsentVertex() {
    test.partition
        .manifest()
        .objectNames()
        .forEach(name -> test.await(test.blobs.delete(name).thenApply(_ -> true)));
    assertThat(finish(lookUp(test.version))).isEqualTo(Outcome.FAILED);
  }

  @Test
  void aVersionThatHasBeenFlushedPastFails() {
    assertThat(finish(lookUp(0))).isEqualTo(Outcome.FAILED);
  }

  private ExistenceLookup lookUp(long version) {
    return test.store
        .newReader()
        .lookUp(test.partition, version, VertexColumn.of(STORED, DELETED, UNFLUSHED, PENDING));
  }

  private Outcome finish(ExistenceLookup lookup) {
    Outcome outcome = lookup.run();
    for (; outcome == Outcome.COLD; outcome = lookup.run()) {
      test.await(lookup.load().thenApply(_ -> true));
    }
    return outcome;
  }

  private static Change put(VertexId vertex) {
    return new Change.PutVertex(vertex, PropertyMap.EMPTY);
  }
}
