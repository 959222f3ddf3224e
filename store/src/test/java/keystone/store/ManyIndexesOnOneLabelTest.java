package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.manifest.Manifest;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An index takes no memory where it has no entries, and elsewhere takes it from the budget. */
final class ManyIndexesOnOneLabelTest {
  private static final int LABEL = 7;
  private static final int INDEXES = 1000;

  private TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));

  @BeforeEach
  void declare() {
    test.catalog =
        TestStore.catalogWith(
            List.of(),
            IntStream.range(0, INDEXES)
                .mapToObj(id -> new Index(id, "i" + id, false, LABEL, List.of(id), 100))
                .toList());
  }

  @Test
  void aManifestDoesNotGrowWithIndexesOnPropertiesThatNoVertexHas() {
    put(1, PropertyMap.EMPTY.with(0, 5L));
    test.flush();

    ByteWriter encoded = new ByteWriter();
    test.partition.manifest().write(encoded);
    assertThat(encoded.size()).isLessThan(500);
    assertThat(Manifest.read(new ByteReader(encoded.toArray())))
        .isEqualTo(test.partition.manifest());
    assertThat(test.partition.manifest().segments().getFirst().indexFiles()).hasSize(1);
    assertThat(test.store.wantsMerge(test.partition, test.catalog)).isFalse();
    assertThat(count(0, Comparison.EQUAL, 5L)).isOne();
    assertThat(count(9, Comparison.EQUAL, 5L)).isZero();
    assertThat(count(9, Comparison.IS_NULL, null)).isOne();
  }

  @Test
  void aSegmentWithoutThePropertyStillHidesOlderRowsThatHaveIt() {
    test.commit(
        LongStream.range(0, 20_000)
            .<Change>mapToObj(key ->
                new Change.PutVertex(VertexId.of(LABEL, key), PropertyMap.EMPTY.with(9, key % 2)))
            .toList());
    test.flush();
    put(1, PropertyMap.EMPTY.with(0, 5L));
    test.commit(List.of(new Change.DeleteVertex(VertexId.of(LABEL, 3))));
    test.flush();

    assertThat(test.partition.manifest().segments()).hasSize(2);
    assertThat(count(9, Comparison.EQUAL, 1L)).isEqualTo(9_998);
    assertThat(count(9, Comparison.IS_NOT_NULL, null)).isEqualTo(19_998);
  }

  @Test
  void theFilesThatAreNeededComeOutOfTheBudget() {
    long before = test.store.status().budgetBytes();
    put(1, withEveryProperty());
    test.flush();
    maintain();
    assertThat(before - test.store.status().budgetBytes()).isGreaterThan(500L * INDEXES);

    test.partition.close();
    maintain();
    assertThat(test.store.status().budgetBytes()).isEqualTo(before);
  }

  @Test
  void pastWhatTheNodeCanSpareNoneIsBuiltAndTheBackfillSaysSo() {
    Catalog all = test.catalog;
    test = new TestStore(StoreSettings.withMemory(0).withWorkingBytes(1 << 20));
    test.catalog = all;
    put(1, withEveryProperty());
    test.flush();
    maintain();

    assertThat(test.partition.manifest().segments().getFirst().indexMemoryBytes())
        .isBetween(1L, 300_000L);
    assertThat(count(INDEXES - 1, Comparison.EQUAL, INDEXES - 1L)).isOne();
    assertThatThrownBy(test::mergeWhileDue).hasMessageContaining("drop indexes");

    test.catalog = TestStore.catalogWith(List.of(), all.indexes().subList(900, INDEXES));
    test.install(test.startMerge());
    maintain();
    test.mergeWhileDue();
    assertThat(test.partition.manifest().segments().getFirst().indexFiles()).hasSize(100);
  }

  private static PropertyMap withEveryProperty() {
    return new PropertyMap(
        IntStream.range(0, INDEXES).toArray(), LongStream.range(0, INDEXES).boxed().toArray());
  }

  private void maintain() {
    test.store.maintain();
    test.settle();
  }

  private void put(long key, PropertyMap row) {
    test.commit(List.of(new Change.PutVertex(VertexId.of(LABEL, key), row)));
  }

  private long count(int property, Comparison comparison, @Nullable Object operand) {
    List<Filter> filters = List.of(new Filter(property, comparison, operand));
    return Reads.count(
        test.read(new ReadSpec.Scan(LABEL, filters, Limit.NONE, Projection.COUNT), ReadInput.NONE));
  }
}
