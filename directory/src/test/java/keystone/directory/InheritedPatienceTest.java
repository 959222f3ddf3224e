package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.directory.client.NodeAgent;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.Test;

/** An election does not make the directory forget that short lapses are usual (P10e). */
final class InheritedPatienceTest {
  private static final int NODES = 12;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(NODES, NODES);

  @Test
  void aNewLeaderWaitsOutWhatTheLastOneDidUntilThatHasFaded() {
    cluster.runMillis(1_000);
    assertThat(isBenchedForAShortLapse(0)).isTrue();
    for (int node = 1; node < 9; node++) {
      isBenchedForAShortLapse(node);
    }
    assertThat(isBenchedForAShortLapse(9)).isFalse();

    cluster.process("d" + cluster.group.leader()).kill();
    cluster.runMillis(3_000);
    assertThat(isBenchedForAShortLapse(10)).isFalse();

    cluster.runMillis(90_000);
    assertThat(isBenchedForAShortLapse(11)).isTrue();
  }

  private boolean isBenchedForAShortLapse(int node) {
    int id = cluster.id("n" + node);
    NodeAgent agent = cluster.node("n" + node).agent;
    for (int complaint = 0; complaint < 3; complaint++) {
      agent.complain(cluster.image().node(id), Slowness.DISK);
      agent.beatSoon();
      cluster.runMillis(30);
    }
    boolean benched = cluster.image().node(id).isBenched();
    cluster.runMillis(1_000);
    return benched;
  }
}
