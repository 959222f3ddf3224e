package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.Placement;
import org.junit.jupiter.api.Test;

/** A zone in maintenance leads nothing, and is not repaired (V7). */
final class MaintenanceTest {
  private static final int NODES = 12;
  private static final List<String> ZONE_A = List.of("n0", "n3", "n6", "n9");

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          96,
          IntStream.range(0, NODES)
              .mapToObj(i -> "" + (char) ('a' + i % 3))
              .toArray(String[]::new));

  @Test
  void primariesLeaveOnlyForWarmCopiesAndComeBackAtTheEnd() {
    cluster.nodes().forEach(node -> node.warm = false);
    cluster.call(new AdminCommand.Maintain("a"));
    cluster.runMillis(10_000);
    assertThat(cluster.status().dependingOnMaintained()).isEqualTo(32);

    cluster.nodes().forEach(node -> node.warm = true);
    ClusterStatus ready = cluster.await(status -> status.dependingOnMaintained() == 0);
    assertThat(ZONE_A).allMatch(name -> ready.primariesOn(cluster.id(name)) == 0);

    cluster.call(new AdminCommand.Maintain(""));
    ClusterStatus after = cluster.await(ClusterStatus::balanced);
    assertThat(after.maintainedZone()).isEmpty();
    assertThat(ZONE_A).allMatch(name -> after.primariesOn(cluster.id(name)) >= 7);
  }

  @Test
  void severalNodesStayDownForLongAndNothingMoves() {
    maintain("a");
    List<Set<Integer>> before = targets();
    List<String> batch = ZONE_A.subList(0, 3);
    batch.forEach(name -> cluster.node(name).agent.setPhase(Heartbeat.Phase.LEAVING));
    cluster.runMillis(1000);
    assertThat(batch).noneMatch(name -> cluster.image().node(cluster.id(name)).alive());
    batch.forEach(name -> cluster.process(name).kill());
    cluster.startMember(cluster.status().leader());
    cluster.runMillis(400_000);
    assertThat(cluster.status().isServing()).isTrue();
    for (int start = 0; start < 6; start++) {
      batch.forEach(name -> cluster.startNode(name, "a"));
      cluster.runMillis(3000);
    }
    cluster.await(status -> status.underReplicated() == 0);
    assertThat(cluster.status().dependingOnMaintained()).isZero();

    maintain("b");
    assertThat(cluster.status().maintainedZone()).contains("b");
    assertThat(targets()).isEqualTo(before);
  }

  @Test
  void aNodeThatIsStillDownAtTheEndIsRepaired() {
    maintain("a");
    cluster.process("n0").kill();
    cluster.runMillis(60_000);
    assertThat(cluster.status().underReplicated()).isPositive();
    cluster.call(new AdminCommand.Maintain(""));
    assertThat(cluster.await(status -> status.underReplicated() == 0).copiesOn(cluster.id("n0")))
        .isZero();
  }

  @Test
  void aFailureElsewhereIsRepairedAndWritesResume() {
    maintain("a");
    ZONE_A.forEach(name -> cluster.process(name).kill());
    cluster.runMillis(2000);
    cluster.process("n1").kill();
    cluster.runMillis(2000);
    cluster.await(status -> status.isServing() && status.copiesOn(cluster.id("n1")) == 0);

    assertThat(targets())
        .allSatisfy(nodes ->
            assertThat(nodes)
                .map(node -> cluster.image().node(node).profile().zone())
                .containsExactlyInAnyOrder("a", "b", "c"));
  }

  @Test
  void aZoneThatIsUnknownOrHoldsTwoCopiesIsRefused() {
    assertThatThrownBy(() -> maintain("n0")).hasMessageContaining("there is no zone 'n0'");
    SimulatedCluster twoZones = new SimulatedCluster(1, 4, "a", "a", "b");
    assertThatThrownBy(() -> twoZones.call(new AdminCommand.Maintain("a")))
        .hasMessageContaining("4 partitions have several copies in a");
  }

  private void maintain(String zone) {
    cluster.call(new AdminCommand.Maintain(zone));
    cluster.await(status -> status.dependingOnMaintained() == 0);
  }

  private List<Set<Integer>> targets() {
    return cluster.image().placements().stream().map(Placement::targets).map(Set::copyOf).toList();
  }
}
