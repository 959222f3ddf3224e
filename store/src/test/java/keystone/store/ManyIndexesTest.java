package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

final class ManyIndexesTest {
  @Test
  void aManifestDoesNotGrowWithIndexesOnOtherLabels() {
    TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));
    test.catalog =
        TestStore.catalogWith(
            List.of(),
            IntStream.range(0, 1000)
                .mapToObj(id -> new Index(id, "i" + id, id % 2 == 0, id / 2, List.of(0), 100))
                .toList());
    test.commit(List.of(new Change.PutVertex(VertexId.of(7, 1), PropertyMap.EMPTY.with(0, 5L))));
    test.flush();

    ByteWriter manifest = new ByteWriter();
    test.partition.manifest().write(manifest);
    assertThat(manifest.size()).isLessThan(500);
    assertThat(test.store.wantsMerge(test.partition, test.catalog)).isFalse();
    for (int label : new int[] {7, 8}) {
      List<Filter> five = List.of(new Filter(0, Comparison.EQUAL, 5L));
      ReadSpec scan = new ReadSpec.Scan(label, five, Limit.NONE, Projection.COUNT);
      assertThat(Reads.count(test.read(scan, ReadInput.NONE))).isEqualTo(label == 7 ? 1 : 0);
    }
  }
}
