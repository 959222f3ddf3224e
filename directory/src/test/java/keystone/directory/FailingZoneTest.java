package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import keystone.directory.client.NodeAgent;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node's word is enough in a failing zone, and a large zone always has a few benched (P10). */
final class FailingZoneTest {
  @ParameterizedTest
  @CsvSource({
    "16, 2, true, true",
    "32, 2, true, false",
    "32, 4, true, true",
    "16, 2, false, true",
    "32, 2, false, false",
    "32, 4, false, true"
  })
  void aZoneFailsByTheShareOfItsNodesThatAreBenched(
      int nodes, int slowDisks, boolean inTurn, boolean failing) {
    SimulatedCluster cluster =
        new SimulatedCluster(1, nodes, Collections.nCopies(nodes, "zone").toArray(String[]::new));
    cluster.runMillis(1_000);
    // A second complaint shows that a lapse has outlasted the least patience. Slow disks stay slow.
    for (int slow = inTurn ? 1 : slowDisks; slow <= slowDisks; slow++) {
      for (int round = 0; round < 2; round++) {
        for (int i = 0; i < slow; i++) {
          complain(cluster, "n" + i, "n" + i, Slowness.DISK);
        }
        cluster.runMillis(30);
      }
      assertThat(cluster.image().node(cluster.id("n" + (slow - 1))).isBenched()).isTrue();
    }
    for (int round = 0; round < 2; round++) {
      complain(cluster, "n10", "n11", Slowness.LATE);
      cluster.runMillis(30);
    }

    assertThat(cluster.image().node(cluster.id("n11")).isBenched()).isEqualTo(failing);
  }

  private static void complain(
      SimulatedCluster cluster, String witness, String about, Slowness slowness) {
    NodeAgent agent = cluster.node(witness).agent;
    agent.complain(cluster.image().node(cluster.id(about)), slowness);
    agent.beatSoon();
  }
}
