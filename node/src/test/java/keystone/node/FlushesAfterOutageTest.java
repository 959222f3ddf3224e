package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every answer of the bucket is held for 15 s, on nodes with ample memory. */
final class FlushesAfterOutageTest {
  private static final int PARTITIONS = 12;

  private final SimCluster cluster =
      new SimCluster(1, 3, PARTITIONS, NodeSettings.withMemory(1L << 30));
  private final TestClient client = cluster.newClient();

  @BeforeEach
  void makeTokens() {
    client.submit(new SessionCommand.MakeTokens(List.of("A", "B"), List.of(), List.of("p")));
  }

  @Test
  void oneThatHungGivesWayToOneThatTakesTheWritesOfTheOutageToo() {
    crowd(0);
    setReachable(false);
    cluster.runFor(4_000);
    long last = IntStream.range(0, 4).mapToLong(_ -> crowd(0)).max().orElseThrow();
    cluster.runFor(11_000);
    setReachable(true);

    cluster.simulation.runUntil(() -> flushed() > 0, SimCluster.PATIENCE);

    assertThat(manifest(0).version()).isGreaterThanOrEqualTo(last);
    cluster.runFor(45_000);
    assertThat(cluster.objects()).containsExactlyInAnyOrderElementsOf(manifest(0).objectNames());
  }

  @Test
  void thoseThatFallDueJustAfterItTakeTurnsToo() {
    setReachable(false);
    cluster.runFor(15_000);
    setReachable(true);
    cluster.runFor(2_000);

    IntStream.range(0, PARTITIONS).forEach(this::crowd);

    cluster.runFor(1_500);
    assertThat(flushed()).isLessThanOrEqualTo(PARTITIONS / 2);
    cluster.runFor(8_000);
    assertThat(flushed()).isEqualTo(PARTITIONS);
  }

  private void setReachable(boolean reachable) {
    cluster.machines.forEach(machine -> machine.blobsReachable = reachable);
  }

  /** So many changes of one vertex make a flush due. */
  private long crowd(int partition) {
    VertexId vertex =
        LongStream.iterate(0, key -> key + 1)
            .mapToObj(key -> VertexId.of(1, key))
            .filter(id -> id.partition(PARTITIONS) == partition)
            .findFirst()
            .orElseThrow();
    List<Change> changes =
        LongStream.range(0, 4_000)
            .<Change>mapToObj(
                value -> new Change.PutVertex(vertex, PropertyMap.EMPTY.with(0, value)))
            .toList();
    return client.await(client.write(Map.of(partition, changes)));
  }

  private long flushed() {
    return IntStream.range(0, PARTITIONS).filter(at -> !manifest(at).segments().isEmpty()).count();
  }

  private Manifest manifest(int partition) {
    return cluster.primaryOf(partition).node.replicas().get(partition).heldCopy().data().manifest();
  }
}
