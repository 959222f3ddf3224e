package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.directory.client.ReadVersion;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import keystone.store.StoreSettings;
import keystone.wire.storage.NodeStatus;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply.Status;
import org.junit.jupiter.api.Test;

/**
 * What a node could never flush is refused, and a job that fails all the same harms nothing else.
 */
class FailingJobTest {
  @Test
  void aFlushThatCannotRunIsSetAsideAndReportedWhileItsPartitionServes() {
    SimCluster cluster = new SimCluster(1, 3, 1);
    cluster.storeSettings = StoreSettings.defaults().withWorkingBytes(1);
    cluster.machines.forEach(Machine::restart);
    cluster.settle();
    Ledger ledger = new Ledger(cluster);

    ledger.keepWriting(2);
    cluster.runFor(20_000);

    NodeStatus.Work work = ledger.client.await(cluster.primaryOf(0).node.status()).work();
    assertThat(work.trouble()).get().asString().contains("the flush of partition 0", "raise -Xmx");
    assertThat(work.flushes()).as("attempts, at doubling intervals").isBetween(2L, 5L);
    assertThat(cluster.machines).allMatch(machine -> machine.failure == null);
    assertThat(ledger.committed()).isPositive();
    assertThat(ledger.check()).isZero();

    long accepted = ledger.committed();
    cluster.storeSettings = StoreSettings.defaults();
    cluster.machines.forEach(Machine::restart);
    cluster.runFor(10_000);
    ledger.stopWriting();

    assertThat(ledger.committed()).isGreaterThan(accepted);
    assertThat(ledger.client.await(cluster.primaryOf(0).node.status()).work().trouble()).isEmpty();
    ledger.checkAll();
  }

  @Test
  void aRowIsRefusedOncePatchesHaveFilledItAndSoIsAPrepareThatTheNodeCannotHold() {
    SimCluster cluster = new SimCluster(2, 3, 1, NodeSettings.withMemory(8 << 20));
    TestClient client = cluster.newClient();
    VertexId vertex = VertexId.of(1, 1);
    assertThat(
            client.await(
                client.write(Map.of(0, List.of(new Change.PutVertex(vertex, PropertyMap.EMPTY))))))
        .isPositive();
    for (int token = 0; token < 15; token++) {
      assertThat(client.await(client.write(Map.of(0, List.of(patch(vertex, token)))))).isPositive();
    }

    assertThat(prepare(client, List.of(patch(vertex, 15)))).isEqualTo(Status.ROW_TOO_LARGE);
    assertThat(
            prepare(
                client,
                IntStream.range(0, 18).mapToObj(key -> patch(VertexId.of(2, key), 0)).toList()))
        .isEqualTo(Status.FILLS_NODE);
    assertThat(prepare(client, List.of(patch(vertex, 0)))).isEqualTo(Status.PREPARED);
  }

  private static Change patch(VertexId vertex, int token) {
    return new Change.PatchVertex(vertex, PropertyMap.EMPTY.with(token, new byte[1 << 20]), true);
  }

  private static Status prepare(TestClient client, List<Change> changes) {
    ReadVersion at = client.await(client.version());
    client.holdSnapshot(at.version());
    return client.await(client.prepare(new Prepare(0, client.newId(at), at.version(), changes)));
  }
}
