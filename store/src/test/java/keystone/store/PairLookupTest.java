package keystone.store;

import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.TimeProperty;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.ReadInput;
import keystone.store.segment.VertexKey;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** Looking for an edge between two vertices, in history that is not in memory. */
class PairLookupTest {
  private static final int VERTICES = 3000;
  private static final int HUB_EDGES = 5000;
  private static final int COMMON_EDGES = 200;
  private static final int TIME = 0;

  private final TestStore test = new TestStore(StoreSettings.withMemory(200_000));

  @Test
  void aPairThatWasNeverJoinedIsRarelyFetchedAndOneThatWasIsAlwaysFound() {
    loadHistory();

    long coldReads = test.store.status().coldReads();
    assertThat(edgesTo(VERTICES, key -> key, key -> farEnd(key + 1))).isZero();
    assertThat(test.store.status().coldReads() - coldReads).isLessThan(VERTICES / 10);

    assertThat(edgesTo(VERTICES, key -> key, PairLookupTest::farEnd)).isEqualTo(VERTICES);
    assertThat(edgesTo(HUB_EDGES, _ -> 0, edge -> VertexId.of(0, -1 - edge))).isEqualTo(HUB_EDGES);
  }

  private long edgesTo(int lookups, LongUnaryOperator from, LongFunction<VertexId> to) {
    VertexId[] vertices =
        LongStream.range(0, lookups)
            .map(from)
            .mapToObj(key -> VertexId.of(0, key))
            .toArray(VertexId[]::new);
    VertexId[] partners = LongStream.range(0, lookups).mapToObj(to).toArray(VertexId[]::new);
    return count(
        test.read(
            expand(IDS, Limit.NONE),
            new ReadInput(VertexColumn.of(vertices), null, VertexColumn.of(partners))));
  }

  /** Each vertex has one edge of a rare type, and many of a common one. Vertex 0 is a hub too. */
  private void loadHistory() {
    List<VertexId> sorted =
        LongStream.range(0, VERTICES)
            .mapToObj(key -> VertexId.of(0, key))
            .sorted(VertexKey.ORDER)
            .toList();
    test.importSegment(writer -> {
      long id = 0;
      for (VertexId vertex : sorted) {
        writer.vertex(0, vertex.key(), null);
        writer.row();
        VertexId far = farEnd(vertex.key());
        writer.edge(Direction.OUT, 0, 0, far.key(), far.text(), id++);
        for (int edge = 0; vertex.key() == 0 && edge < HUB_EDGES; edge++) {
          writer.edge(Direction.OUT, 0, 0, -1 - edge, null, id++);
        }
        for (int edge = 0; edge < COMMON_EDGES; edge++) {
          writer.edge(Direction.OUT, 1, 0, VertexId.of(0, id).hash(), null, id++);
          writer.putLong(TIME, edge);
        }
      }
    });
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(1, TIME, 1)), List.of());
    test.mergeWhileDue();
    for (int round = 0; round < 5; round++) {
      test.store.maintain();
      test.settle();
    }
  }

  private static VertexId farEnd(long key) {
    return key % 2 == 0 ? VertexId.of(0, 1_000_000 + key) : VertexId.of(0, "device " + key);
  }
}
