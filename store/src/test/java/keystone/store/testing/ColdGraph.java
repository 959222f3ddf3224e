package keystone.store.testing;

import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.expand;

import java.util.List;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.read.Limit;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.StoreSettings;
import keystone.store.segment.VertexKey;

/** A partition of some megabytes, for a store whose memory may not hold it. */
public final class ColdGraph {
  public static final int VERTICES = 20_000;
  public static final int DEGREE = 40;
  public static final int TIME = 0;
  public static final long PLENTY_BYTES = 1 << 30;
  public static final ReadSpec ALL_EDGES = expand(IDS, Limit.NONE);

  private ColdGraph() {}

  public static TestStore loaded(long memoryBytes) {
    return loaded(memoryBytes, VERTICES);
  }

  public static TestStore loaded(long memoryBytes, int vertices) {
    TestStore test = new TestStore(StoreSettings.withMemory(memoryBytes));
    importVertices(test, 0, vertices);
    maintain(test);
    return test;
  }

  public static void importVertices(TestStore test, int from, int to) {
    List<VertexId> sorted =
        LongStream.range(from, to)
            .mapToObj(key -> VertexId.of(0, key))
            .sorted(VertexKey.ORDER)
            .toList();
    test.importSegment(writer -> {
      for (VertexId vertex : sorted) {
        writer.vertex(0, vertex.key(), null);
        writer.row();
        for (int edge = 0; edge < DEGREE; edge++) {
          long id = vertex.key() * DEGREE + edge;
          writer.edge(Direction.OUT, 0, 0, VertexId.of(0, id).hash(), null, id);
          writer.putLong(TIME, edge);
        }
      }
    });
  }

  public static void maintain(TestStore test) {
    for (int round = 0; round < 3; round++) {
      test.store.maintain();
      test.settle();
    }
  }

  public static ReadInput vertices(long from, long to) {
    return Reads.of(
        LongStream.range(from, to).mapToObj(key -> VertexId.of(0, key)).toArray(VertexId[]::new));
  }
}
