package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.wire.directory.AdminCommand;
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
  void aClusterThatWasFoundedOnOneNodeIsUnderReplicated() {
    assertThat(SimulatedCluster.ofNodes(4, 1).status().underReplicated()).isEqualTo(4);
  }
}
