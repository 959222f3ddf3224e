package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.store.manifest.ManifestEdit;
import keystone.store.segment.VertexKey;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** An index job claims memory by what it reads, so those that read little wait side by side. */
final class IndexJobOverlapTest {
  private static final int JOBS = 12;
  private static final int PROPERTY = 0;

  private final TestStore test = new TestStore(StoreSettings.withMemory(0));
  private final List<String> uploading = new ArrayList<>();
  private final CompletableFuture<Boolean> answered = new CompletableFuture<>();

  IndexJobOverlapTest() {
    SplittableRandom random = new SplittableRandom(1);
    List<VertexId> vertices =
        IntStream.range(0, 10_000)
            .mapToObj(key -> VertexId.of(0, key))
            .sorted(VertexKey.ORDER)
            .toList();
    test.importSegment(writer -> {
      long id = 0;
      for (VertexId vertex : vertices) {
        writer.vertex(vertex.label(), vertex.key(), null);
        writer.row();
        writer.putLong(PROPERTY, random.nextInt(1000));
        for (int edge = 0; edge < 70; edge++) {
          writer.edge(Direction.OUT, 0, 0, random.nextLong(), null, ++id);
        }
      }
    });
    test.restart(
        new ForwardingBlobStore(test.blobs) {
          @Override
          public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
            uploading.add(name);
            return answered.thenCompose(_ -> super.put(name, content, priority));
          }
        },
        _ -> {});
  }

  @Test
  void jobsThatReadColumnCopiesUploadTogether() {
    assertThat(uploadsAtOnceFor(new Index(0, "i", false, 0, List.of(PROPERTY), 0))).isEqualTo(JOBS);
  }

  @Test
  void jobsThatMustReadTheRecordsTakeTurns() {
    Index onVertices = new Index(0, "i", false, 0, List.of(PROPERTY), 0);
    Index onEdges = new Index(1, "e", true, 0, List.of(PROPERTY), 0);

    assertThat(uploadsAtOnceFor(onVertices, onEdges)).isOne();
  }

  private int uploadsAtOnceFor(Index... indexes) {
    Catalog catalog = TestStore.catalogWith(List.of(), List.of(indexes));
    List<CompletableFuture<ManifestEdit>> jobs =
        IntStream.range(0, JOBS)
            .mapToObj(job -> test.store.merge(test.partition, "job" + job, catalog))
            .toList();
    test.settle();
    int atOnce = uploading.size();
    answered.complete(true);
    jobs.forEach(job -> assertThat(test.await(job).objectNames()).hasSize(1));
    return atOnce;
  }
}
