package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A purge whose upload takes as long as the test likes must hold up no other kind of job. */
final class LongPurgeTest {
  /** It makes the first segment too large for a flush to absorb. */
  private static final String PADDING = "x".repeat(400);

  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final TestClient client = cluster.newClient();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private boolean holdsNext;
  private long nextKey;
  private String oldest = "";

  @BeforeEach
  void startAPurge() {
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> new HoldingOneUpload(store);
      machine.restart();
    }
    cluster.settle();
    client.submit(new SessionCommand.MakeTokens(List.of("A", "B"), List.of(), List.of("p", "q")));
    put(20);
    cluster.runFor(3_000);
    oldest = manifest().segments().getFirst().name();
    holdsNext = true;
    write(LongStream.range(0, 3_000), key -> new Change.DeleteVertex(VertexId.of(1, key)));
    cluster.simulation.runUntil(() -> !holdsNext, SimCluster.PATIENCE);
  }

  @Test
  void anIndexIsBuiltMeanwhileAndThenCoversItsOutput() {
    client.submit(new IndexCommand.CreateIndex("i", false, 1, List.of(0)));
    cluster.runFor(5_000);
    assertThat(cluster.image().catalog().indexes().getFirst().ready()).isTrue();

    endThePurge();

    assertThat(manifest().segments())
        .allMatch(segment -> segment.isIndexedBy(cluster.image().catalog().indexes().getFirst()));
  }

  @Test
  void flushesAreMergedMeanwhile() {
    long before = merges();
    put(30);
    assertThat(merges()).isGreaterThan(before);

    endThePurge();
  }

  private void endThePurge() {
    assertThat(manifest().objectNames()).contains(oldest);
    released.complete(null);
    cluster.runFor(20_000);
    assertThat(manifest().objectNames()).doesNotContain(oldest);
    assertThat(cluster.objects()).containsExactlyInAnyOrderElementsOf(manifest().objectNames());
  }

  private long merges() {
    return client.await(cluster.primaryOf(0).node.status()).work().merges();
  }

  private Manifest manifest() {
    return cluster.primaryOf(0).node.replicas().get(0).heldCopy().data().manifest();
  }

  private void put(int batches) {
    for (int i = 0; i < batches; i++) {
      write(
          LongStream.range(nextKey, nextKey + 200),
          key ->
              new Change.PutVertex(
                  VertexId.of(1, key), PropertyMap.EMPTY.with(0, key).with(1, PADDING)));
      nextKey += 200;
      cluster.runFor(300);
    }
  }

  private void write(LongStream keys, LongFunction<Change> change) {
    assertThat(client.await(client.write(Map.of(0, keys.mapToObj(change).toList())))).isPositive();
  }

  private final class HoldingOneUpload extends Origin {
    HoldingOneUpload(BlobStore store) {
      super(store);
    }

    @Override
    public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
      if (!holdsNext || priority != Priority.BACKGROUND || !name.endsWith(".seg")) {
        return super.put(name, content, priority);
      }
      holdsNext = false;
      return released.thenCompose(_ -> super.put(name, content, priority));
    }
  }
}
