package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.value.IntegerRange;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** Building and searching by a property claim the memory that they take, and no more. */
final class IndexMemoryTest {
  @Test
  void aBackfillClaimsRoomForOneSegmentAtATime() {
    TestStore test = new TestStore(StoreSettings.withMemory(1 << 30).withWorkingBytes(48 << 20));
    String large = "x".repeat(1 << 20);
    for (int first = 0; first < 2; first++) {
      List<VertexId> vertices =
          Stream.of(first, first + 2, first + 4, first + 6)
              .map(key -> VertexId.of(0, key))
              .sorted(VertexKey.ORDER)
              .toList();
      test.importSegment(writer -> {
        for (VertexId vertex : vertices) {
          writer.vertex(0, vertex.key(), null);
          writer.row();
          writer.putLong(0, 5);
          writer.put(1, large);
        }
      });
    }
    Index index = new Index(1, "i", false, 0, List.of(0), 100);
    test.catalog = TestStore.catalogWith(List.of(), List.of(index));

    test.mergeWhileDue();

    assertThat(test.partition.manifest().segments())
        .hasSize(2)
        .allMatch(segment -> segment.isIndexedBy(index));
  }

  @Test
  void sortedUnflushedValuesComeOutOfTheBudgetUntilTheFlush() {
    TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));
    long before = budgetOf(test);
    test.commit(
        LongStream.range(0, 10_000)
            .<Change>mapToObj(
                key -> new Change.PutVertex(VertexId.of(0, key), PropertyMap.EMPTY.with(0, key)))
            .toList());
    List<Filter> five = List.of(new Filter(0, Comparison.EQUAL, 5L));
    ReadSpec scan = new ReadSpec.Scan(0, five, Limit.NONE, Projection.COUNT);
    assertThat(Reads.count(test.read(scan, ReadInput.NONE))).isOne();

    assertThat(before - budgetOf(test)).isBetween(12 * 10_000L, 16 * 10_000L);
    test.flush();
    assertThat(budgetOf(test)).isEqualTo(before);
  }

  @Test
  void aListLongerThanTheUnflushedValuesFindsThemAll() {
    TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));
    test.commit(
        LongStream.range(-50, 50)
            .<Change>mapToObj(
                key -> new Change.PutVertex(VertexId.of(0, key), PropertyMap.EMPTY.with(0, key)))
            .toList());
    List<Filter> even = List.of(new Filter(0, Comparison.IN, new IntegerRange(-1000, 2, 1000)));
    ReadSpec scan = new ReadSpec.Scan(0, even, Limit.NONE, Projection.COUNT);

    assertThat(Reads.count(test.read(scan, ReadInput.NONE))).isEqualTo(50);
  }

  private static long budgetOf(TestStore test) {
    test.store.maintain();
    test.settle();
    return test.store.status().budgetBytes();
  }
}
