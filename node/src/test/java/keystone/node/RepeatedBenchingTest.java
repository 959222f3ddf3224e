package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** On busy cores, one node lacks a core for a moment every second (P12, P13). */
final class RepeatedBenchingTest {
  @Test
  void itsPartitionsReturnToThreeCopies() {
    SimCluster cluster = new SimCluster(3, 5, 10, NodeSettings.withMemory(64 << 20));
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(2);
    SimCluster.Machine starved = cluster.primaryOf(0);
    boolean whole = false;
    for (int turn = 0; turn < 120; turn++) {
      starved.process.pause();
      cluster.runFor(150);
      starved.process.resume();
      cluster.runFor(850);
      whole |=
          turn >= 90
              && cluster.image().placements().stream()
                  .allMatch(at -> cluster.image().liveCopies(at) >= 3);
    }

    assertThat(cluster.image().placements()).allMatch(at -> cluster.image().liveCopies(at) >= 2);
    assertThat(whole).as("three copies within two minutes").isTrue();
    assertThat(cluster.image().placements()).allMatch(at -> cluster.image().liveCopies(at) >= 3);
  }
}
