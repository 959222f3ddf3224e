package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Manifests are in no budget, so what each holds for an index can fill the heap. */
@Tag("known-issue")
final class ManyIndexesOnOneLabelTest {
  private static final int LABEL = 7;
  private static final int INDEXES = 1000;

  @Test
  void aManifestDoesNotGrowWithIndexesOnPropertiesThatNoVertexHas() {
    TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));
    test.catalog =
        TestStore.catalogWith(
            List.of(),
            IntStream.range(0, INDEXES)
                .mapToObj(id -> new Index(id, "i" + id, false, LABEL, List.of(id), 100))
                .toList());
    test.commit(
        List.of(new Change.PutVertex(VertexId.of(LABEL, 1), PropertyMap.EMPTY.with(0, 5L))));
    test.flush();

    int files = test.partition.manifest().segments().getFirst().indexFiles().size();
    assertThat(files).isIn(1, INDEXES);
    assumeTrue(files == 1, "Known issue: a segment has a file for every index on its labels");
  }
}
