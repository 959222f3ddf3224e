package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.Placement;
import org.junit.jupiter.api.Test;

/** Missing copies are counted, and made again in time. */
final class RepairTest {
  @Test
  void aNodeThatKeepsRestartingLosesItsCopiesUntilItStaysUp() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(16, 4);
    for (int start = 0; start < 10; start++) {
      cluster.process("n3").kill();
      cluster.runMillis(2_000);
      cluster.startNode("n3", "");
      cluster.runMillis(1_000);
    }
    assertThat(cluster.status().copiesOn(cluster.id("n3"))).isZero();

    cluster.await(status -> status.copiesOn(cluster.id("n3")) > 8);
  }

  @Test
  void aRetiredNodeDoesNotMakeItsSuccessorsDeathAZonesOutage() {
    SimulatedCluster cluster = new SimulatedCluster(1, 16, "a", "a", "b", "c", "d");
    cluster.call(new AdminCommand.Drain("n0", true));
    cluster.await(status -> status.copiesOn(cluster.id("n0")) == 0);
    cluster.process("n0").kill();
    cluster.runMillis(5_000);

    cluster.process("n1").kill();
    cluster.runMillis(20_000);

    assertThat(cluster.status().underReplicated()).isZero();
  }

  @Test
  void electionsDoNotPutOffTheRepairOfALostZone() {
    SimulatedCluster cluster = new SimulatedCluster(1, 16, "a", "a", "b", "c", "d");
    cluster.process("n0").kill();
    cluster.process("n1").kill();

    for (int election = 0; election < 3; election++) {
      cluster.runMillis(90_000);
      int leader = cluster.group.leader();
      cluster.process("d" + leader).pause();
      cluster.runMillis(3_000);
      cluster.process("d" + leader).resume();
      assertThat(cluster.group.leader()).isNotEqualTo(leader);
    }
    assertThat(cluster.status().underReplicated()).isPositive();

    cluster.runMillis(45_000);
    assertThat(cluster.status().underReplicated()).isZero();
  }

  @Test
  void theCopiesThatOutliveANodeKeepTheirOrder() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(64, 4);
    int lost = cluster.id("n3");
    List<Placement> before = cluster.image().placements();
    Set<Integer> unrepaired =
        before.stream()
            .filter(placement -> placement.targets().contains(lost))
            .map(Placement::partition)
            .collect(Collectors.toCollection(HashSet::new));

    cluster.process("n3").kill();
    for (int millis = 0; millis < 30_000 && !unrepaired.isEmpty(); millis += 5) {
      cluster.runMillis(5);
      for (Placement placement : cluster.image().placements()) {
        if (!placement.targets().contains(lost) && unrepaired.remove(placement.partition())) {
          List<Integer> survivors = new ArrayList<>(before.get(placement.partition()).targets());
          survivors.remove(Integer.valueOf(lost));
          assertThat(placement.targets().subList(0, 2)).isEqualTo(survivors);
        }
      }
    }

    assertThat(unrepaired).isEmpty();
  }

  @Test
  void aClusterThatWasFoundedOnOneNodeIsUnderReplicated() {
    assertThat(SimulatedCluster.ofNodes(4, 1).status().underReplicated()).isEqualTo(4);
  }
}
