package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An earlier release let a cluster be founded on one node. */
final class LoneCopyTest {
  @Test
  void noWriteIsAcknowledgedUntilASecondNodeHasACopy() {
    SimCluster cluster = new SimCluster(1, 1, 1);
    Ledger ledger = new Ledger(cluster);
    assertThat(ledger.client.await(ledger.startWrite())).isZero();
    assertThat(ledger.check()).as("reads that were refused").isZero();

    cluster.addMachine();
    cluster.simulation.runUntil(
        () -> cluster.image().placement(0).inSync().size() == 2, SimCluster.PATIENCE);
    cluster.runFor(100);
    ledger.write(5);
    assertThat(ledger.check()).isZero();
  }
}
