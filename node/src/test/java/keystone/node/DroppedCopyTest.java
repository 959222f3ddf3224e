package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.directory.client.HistoryClient;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.AdminCommand;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import org.junit.jupiter.api.Test;

/** The change feed may still be reading a copy when that moves away, and its swap space goes. */
final class DroppedCopyTest {
  private static final int VERTICES = 3_000;

  private final SimCluster cluster =
      new SimCluster(
          1,
          4,
          1,
          NodeSettings.withMemory(256 << 10)
              .withSwap(64 << 20)
              .with(HistorySettings.within(Duration.ofDays(7), null)));
  private final TestClient client = cluster.newClient();
  private final HistoryClient directory =
      new HistoryClient(client.process, client.process, SimCluster.DIRECTORY, () -> 0);
  private final CompletableFuture<Boolean> segmentsAnswer = new CompletableFuture<>();

  @Test
  void theNodeGoesOnAndAnotherCopyIsRead() {
    write(LongStream.range(0, VERTICES).mapToObj(DroppedCopyTest::put).toList());
    cluster.runFor(5_000);
    client.await(directory.apply(new HistoryCommand.Take("flushed", 3600)));
    cluster.runFor(5_000);
    for (Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> holdingSegments(store);
      machine.restart();
    }
    cluster.settle();
    cluster.runFor(40_000);
    Machine reader = cluster.primaryOf(0);
    for (int key = 0; key < VERTICES; key++) {
      write(List.of(new Change.Capture(put(key).vertex(), new byte[100]), put(key)));
    }
    assertThat(reader.node.replicas().swappedBytes()).isPositive();
    assertThat(cluster.primaryOf(0)).isSameAs(reader);
    assertThat(archiveIsBehind()).isTrue();

    cluster.admin(new AdminCommand.Drain(reader.name, true));
    cluster.simulation.runUntil(
        () -> reader.node.replicas().get(0).copy() == null, SimCluster.PATIENCE);
    cluster.runFor(5_000);
    segmentsAnswer.complete(true);
    cluster.runFor(30_000);

    assertThat(reader.process.isAlive()).isTrue();
    assertThat(archiveIsBehind()).isFalse();
  }

  private boolean archiveIsBehind() {
    HistoryReply now = client.await(directory.look());
    return now.archiveLacks(now.version());
  }

  private static Change put(long key) {
    return new Change.PutVertex(VertexId.of(1, key), PropertyMap.EMPTY);
  }

  private void write(List<Change> changes) {
    assertThat(client.await(client.write(Map.of(0, changes)))).isPositive();
  }

  private BlobStore holdingSegments(BlobStore store) {
    return new ForwardingBlobStore(store) {
      @Override
      public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
        return name.endsWith(".seg")
            ? segmentsAnswer.thenCompose(_ -> super.get(name, offset, length, urgency))
            : super.get(name, offset, length, urgency);
      }
    };
  }
}
