package keystone.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.random.RandomGenerator;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork.Uplink;
import keystone.wire.directory.NodeInfo;
import org.junit.jupiter.api.Test;

/** A cluster that is slow everywhere has no slow node (P10c). */
final class BusyCoresTest {
  private static final int NODES = 24;

  private final SimCluster cluster =
      new SimCluster(3, NODES, 48, NodeSettings.withMemory(16 << 20));
  private final Ledger ledger = new Ledger(cluster);
  private final RandomGenerator random = cluster.simulation.random();

  @Test
  void nodesThatLackACoreInTurnAreLeftAloneButOneThatStaysSlowIsNot() {
    ledger.keepWriting(8);
    starveInTurn(20);

    int out = starveInTurn(60);
    assertThat(out).as("the turns with a node benched").isLessThan(6);

    SimCluster.Machine slow = cluster.primaryOf(0);
    cluster.simulation.network().setUplink(slow.name, new Uplink(MILLISECONDS.toNanos(60), 0));
    starveInTurn(8);
    assertThat(requireNonNull(cluster.image().nodeNamed(slow.name)).isBenched()).isTrue();
  }

  /** In each turn of half a second, one node stands still for up to 300 ms. */
  private int starveInTurn(int turns) {
    int withOneOut = 0;
    for (int turn = 0; turn < turns; turn++) {
      SimCluster.Machine starved = cluster.machines.get(random.nextInt(NODES));
      long millis = random.nextLong(50, 300);
      starved.process.pause();
      cluster.runFor(millis);
      starved.process.resume();
      withOneOut += cluster.image().nodes().stream().anyMatch(NodeInfo::isBenched) ? 1 : 0;
      cluster.runFor(500 - millis);
    }
    return withOneOut;
  }
}
