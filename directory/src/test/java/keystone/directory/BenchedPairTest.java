package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.Test;

/** Two nodes of one partition are benched together (P12a). */
final class BenchedPairTest {
  private static final int STEP_MILLIS = 25;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(64, 16);
  private final List<Integer> targets = cluster.image().placement(0).targets();
  private final List<Integer> pair = targets.subList(1, 3);

  @Test
  void nothingIsCopiedWhileTheyOnlySitOutTheirRelapses() {
    long benchedNanos = 0;
    for (int relapse = 0; relapse < 4; relapse++) {
      setJoins(false);
      for (int step = 0; step < 80 && !bothAreBenched(); step++) {
        complain();
      }
      assertThat(bothAreBenched()).isTrue();
      long sinceNanos = cluster.simulation.nowNanos();
      cluster.await(status -> status.image().nodes().stream().noneMatch(NodeInfo::isBenched));
      benchedNanos = cluster.simulation.nowNanos() - sinceNanos;
      assertThat(cluster.image().placement(0).targets()).hasSameElementsAs(targets);

      setJoins(true);
      cluster.await(status -> status.underReplicated() == 0);
    }
    assertThat(benchedNanos).isGreaterThan(3_000_000_000L);
    assertThat(cluster.await(ClusterStatus::balanced).movesCompleted()).isZero();
  }

  @Test
  void aCopyIsMadeWhileTheyAreLate() {
    setJoins(false);
    for (int step = 0; step < 1_000 / STEP_MILLIS; step++) {
      complain();
    }
    assertThat(bothAreBenched()).isTrue();
    assertThat(cluster.image().placement(0).targets()).anyMatch(node -> !targets.contains(node));
  }

  private boolean bothAreBenched() {
    return pair.stream().map(cluster.image()::node).allMatch(NodeInfo::isBenched);
  }

  private void setJoins(boolean joins) {
    cluster.nodes().forEach(node -> node.joins = joins);
  }

  private void complain() {
    cluster.nodes().stream()
        .map(node -> node.agent)
        .filter(agent -> !pair.contains(agent.node()))
        .limit(2)
        .forEach(agent -> {
          pair.forEach(late -> agent.complain(cluster.image().node(late), Slowness.LATE));
          agent.beatSoon();
        });
    cluster.runMillis(STEP_MILLIS);
  }
}
