package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.directory.client.HistoryClient;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.store.StoreSettings;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.ReadChanges;
import org.junit.jupiter.api.Test;

/** The change feed reads a whole row for each small change of it, but holds only a few at once. */
final class FeedOfLargeRowsTest {
  private static final int ROW_BYTES = 2 << 20;
  private static final int UPDATES = 24;
  private static final VertexId VERTEX = VertexId.of(1, 1);

  private final SimCluster cluster =
      new SimCluster(
          1,
          3,
          1,
          NodeSettings.withMemory(1 << 20).with(HistorySettings.within(Duration.ofDays(7), null)));
  private final TestClient client = cluster.newClient();
  private final HistoryClient directory =
      new HistoryClient(client.process, client.process, SimCluster.DIRECTORY, () -> 0);
  private final CompletableFuture<Boolean> uploadsEnd = new CompletableFuture<>();
  private long fetchedBytes;

  @Test
  void itFetchesNoFurtherAheadOfItsUploadsThanAWindow() {
    write(new Change.PutVertex(VERTEX, row(0, "x".repeat(ROW_BYTES))));
    cluster.runFor(5_000);
    client.await(directory.apply(new HistoryCommand.Take("flushed", 3600)));
    cluster.runFor(5_000);
    cluster.storeSettings = StoreSettings.withMemory(1 << 20).withWorkingBytes(384 << 20);
    for (Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> watched(store);
      machine.restart();
    }
    cluster.settle();
    cluster.runFor(40_000);

    cluster.simulation.network().setTap((_, _, message) -> !(message instanceof ReadChanges));
    for (long update = 0; update < UPDATES; update++) {
      write(
          new Change.Capture(VERTEX, new byte[100]),
          new Change.PatchVertex(VERTEX, row(1, update), false));
    }
    fetchedBytes = 0;
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.runFor(5_000);

    assertThat(fetchedBytes).isBetween((long) ROW_BYTES, 6L * ROW_BYTES);
    uploadsEnd.complete(true);
    cluster.runFor(10_000);
    HistoryReply now = client.await(directory.look());
    assertThat(now.archiveLacks(now.version())).isFalse();
    assertThat(fetchedBytes).isGreaterThan((long) UPDATES / 2 * ROW_BYTES);
  }

  private static PropertyMap row(int token, Object value) {
    return new PropertyMap(new int[] {token}, new Object[] {value});
  }

  private void write(Change... changes) {
    assertThat(client.await(client.write(Map.of(0, List.of(changes))))).isPositive();
  }

  private BlobStore watched(BlobStore store) {
    return new ForwardingBlobStore(store) {
      @Override
      public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
        fetchedBytes += name.endsWith(".seg") ? length : 0;
        return super.get(name, offset, length, urgency);
      }

      @Override
      public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
        return name.contains("/changes/")
            ? uploadsEnd.thenCompose(_ -> super.put(name, content, priority))
            : super.put(name, content, priority);
      }
    };
  }
}
