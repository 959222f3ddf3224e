package keystone.store.testing;

import static java.util.Objects.requireNonNull;
import static keystone.blob.cache.CachingBlobStore.PAGE_BYTES;
import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.DiskCache;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.StoreSettings;
import keystone.store.column.Shapes;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.Page;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadLimits;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
