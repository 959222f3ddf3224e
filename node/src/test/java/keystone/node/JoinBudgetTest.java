package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.Placement;
import org.junit.jupiter.api.Test;

/** A primary's joins share one bound on bytes, which a join that only waits must not use up. */
final class JoinBudgetTest {
  private static final int PARTITIONS = 24;

  private final SimCluster cluster =
      new SimCluster(1, 4, PARTITIONS, NodeSettings.withMemory(32L << 30));

  @Test
  void aLongLogThatCannotBeSentHoldsUpNoOtherJoin() {
    Placement stuck = cluster.image().placement(0);
    SimCluster.Machine deaf = cluster.backupOf(0, 0);
    Placement other =
        cluster.image().placements().stream()
            .filter(at ->
                at.primary().equals(stuck.primary()) && !at.involves(stuck.inSync().get(1).node()))
            .findFirst()
            .orElseThrow();
    fillLog(0);
    cluster
        .simulation
        .network()
        .setTap((from, to, _) -> !to.equals(deaf.name) || !from.startsWith("storage"));
    deaf.restart();
    cluster.runFor(10_000);

    // It is not in the first partition, whose joins would otherwise come to it in turn.
    other.inSync().stream()
        .filter(copy -> !stuck.involves(copy.node()))
        .forEach(copy -> cluster.machineOf(copy).restart());
    cluster.runFor(5_000);

    assertThat(cluster.image().liveCopies(cluster.image().placement(other.partition())))
        .isEqualTo(3);
  }

  @Test
  void norDoesAMoveOfOneThatWaitsForItsCaches() {
    Placement moved = cluster.image().placement(0);
    Placement other =
        cluster.image().placements().stream()
            .filter(at -> at.primary().equals(moved.primary()) && at.partition() != 0)
            .findFirst()
            .orElseThrow();
    fillLog(0);
    cluster.simulation.runUntil(() -> !cluster.objects().isEmpty(), Duration.ofMinutes(20));
    cluster.runFor(1_000);
    fillLog(0);
    cluster.machines.stream()
        .filter(machine -> machine.node.replicas().get(0).copy() == null)
        .forEach(spare -> spare.blobsReachable = false);
    SimCluster.Machine spare = cluster.movePrimaryToASpare(0);
    cluster.runFor(2_000);

    other.inSync().stream()
        .skip(1)
        .map(cluster::machineOf)
        .filter(machine -> !machine.equals(spare))
        .limit(1)
        .forEach(SimCluster.Machine::restart);
    cluster.runFor(2_500);

    assertThat(cluster.image().liveCopies(cluster.image().placement(other.partition())))
        .isEqualTo(3);
  }

  private void fillLog(int partition) {
    TestClient client = cluster.newClient();
    PropertyMap row = PropertyMap.EMPTY.with(0, new byte[1 << 20]);
    LongStream.iterate(0, key -> key + 1)
        .mapToObj(key -> VertexId.of(1, key))
        .filter(vertex -> vertex.partition(PARTITIONS) == partition)
        .limit(17)
        .map(vertex -> List.<Change>of(new Change.PutVertex(vertex, row)))
        .forEach(changes ->
            assertThat(client.await(client.write(Map.of(partition, changes)))).isPositive());
  }
}
