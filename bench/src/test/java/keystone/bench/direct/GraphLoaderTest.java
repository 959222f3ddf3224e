package keystone.bench.direct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.bulk.ImportTarget;
import keystone.bulk.Progress;
import keystone.bulk.crew.Crew;
import keystone.bulk.crew.Share;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Tokens;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class GraphLoaderTest {
  private final OnePartition cluster = new OnePartition();
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);

  @Test
  void itAttachesWhatItHasUploaded() {
    load(bucket);

    assertThat(cluster.attached).isNotEmpty().hasSameSizeAs(bucket.names());
  }

  @Test
  void itAttachesNothingIfItsLastUploadFails() {
    BlobStore down =
        new ForwardingBlobStore(bucket) {
          @Override
          public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
            return CompletableFuture.failedFuture(
                new BlobException(BlobException.Kind.UNAVAILABLE, "it is down"));
          }
        };

    assertThatThrownBy(() -> load(down)).hasMessageContaining("it is down");
    assertThat(cluster.attached).isEmpty();
  }

  private void load(BlobStore blobs) {
    try (Crew crew = Crew.join(Share.WHOLE, cluster, blobs, Progress.SILENT)) {
      FraudGraph graph = new FraudGraph(new GraphSpec(0.001, 1, false, 1));
      new GraphLoader(graph, cluster, blobs, crew, Progress.SILENT).load(1);
    }
  }

  /** An empty cluster, which notes what is attached. */
  private static final class OnePartition implements ImportTarget {
    final List<Change> attached = new ArrayList<>();
    private Catalog catalog = Catalog.EMPTY;

    @Override
    public int partitionCount() {
      return 1;
    }

    @Override
    public Catalog catalog() {
      return catalog;
    }

    @Override
    public String objectPrefix(int partition) {
      return "import/";
    }

    @Override
    public String objectPrefix(long session, int partition) {
      return objectPrefix(partition);
    }

    @Override
    public long enlist() {
      return 1;
    }

    @Override
    public void withdraw() {}

    @Override
    public Set<Long> enlisted() {
      return Set.of();
    }

    @Override
    public Catalog defineNames(List<String> labels, List<String> types, List<String> properties) {
      catalog =
          Catalog.ofSchema(
              1,
              catalog.labels().with(labels),
              new Tokens(types),
              new Tokens(properties),
              List.of(),
              List.of(),
              List.of(),
              List.of());
      return catalog;
    }

    @Override
    public long leaseIds(long count) {
      return 1;
    }

    @Override
    public @Nullable VertexId anyVertex(int label) {
      return null;
    }

    @Override
    public void scan(ReadSpec scan, Consumer<Rows> sink) {}

    @Override
    public Map<VertexId, VertexId> ownersOf(List<VertexId> entries) {
      throw new UnsupportedOperationException();
    }

    @Override
    public BitSet existing(VertexColumn vertices) {
      return new BitSet();
    }

    @Override
    public Catalog fence(int[] labels, int[] types) {
      return catalog;
    }

    @Override
    public void unfence() {}

    @Override
    public void declareKey(int label, int property) {}

    @Override
    public void attach(List<Change> attachments, List<Long> uploaders) {
      attached.addAll(attachments);
    }
  }
}
