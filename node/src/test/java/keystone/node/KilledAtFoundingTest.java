package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes that die before they have made a copy are not taken for an earlier release's (P7). */
final class KilledAtFoundingTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theClusterServesOnceTheyAreBack(long seed) {
    SimCluster cluster = new SimCluster(seed, 3, 2, NodeSettings.tiny(), _ -> {});
    cluster.simulation.runUntil(() -> cluster.image().partitionCount() > 0, SimCluster.PATIENCE);
    cluster.machines.forEach(SimCluster.Machine::losePower);
    cluster.machines.forEach(SimCluster.Machine::restart);

    Ledger ledger = new Ledger(cluster);
    ledger.write(2);
    cluster.settle();
    assertThat(ledger.check()).isZero();
  }
}
