package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;

/** A flush begins just before an outage of the bucket, and its upload ends just after it. */
final class OutgrownFlushTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1, NodeSettings.withMemory(1L << 30));
  private final TestClient client = cluster.newClient();

  @Test
  void itGivesWayToOneThatTakesTheWritesOfTheOutageToo() {
    client.submit(new SessionCommand.MakeTokens(List.of("A", "B"), List.of(), List.of("p")));
    crowd(1);
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
    cluster.runFor(4_000);
    long last = LongStream.range(2, 6).map(this::crowd).max().orElseThrow();
    cluster.runFor(11_000);
    cluster.machines.forEach(machine -> machine.blobsReachable = true);

    cluster.simulation.runUntil(() -> !manifest().segments().isEmpty(), SimCluster.PATIENCE);

    assertThat(manifest().version()).isGreaterThanOrEqualTo(last);
    cluster.runFor(45_000);
    assertThat(cluster.objects()).containsExactlyInAnyOrderElementsOf(manifest().objectNames());
  }

  /** So many changes of one vertex make a flush due. */
  private long crowd(long key) {
    List<Change> changes =
        LongStream.range(0, 4_000)
            .<Change>mapToObj(value ->
                new Change.PutVertex(VertexId.of(1, key), PropertyMap.EMPTY.with(0, value)))
            .toList();
    return client.await(client.write(Map.of(0, changes)));
  }

  private Manifest manifest() {
    return cluster.primaryOf(0).node.replicas().get(0).heldCopy().data().manifest();
  }
}
