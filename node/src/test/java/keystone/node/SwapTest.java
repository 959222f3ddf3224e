package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that cannot reach the bucket keep unflushed writes on their own disks (F8). */
final class SwapTest {
  private static final int ROOM_BYTES = 256 << 10;
  private static final int WRITES = 3_000;

  private final SimCluster cluster =
      new SimCluster(1, 3, 4, NodeSettings.withMemory(ROOM_BYTES).withSwap(64 << 20));
  private final Ledger ledger = new Ledger(cluster);
  private final Machine first = cluster.machines.getFirst();

  @BeforeEach
  void loseTheBucket() {
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
  }

  @Test
  void everyCopyAnswersFromThemUntilTheyAreFlushed() {
    ledger.write(WRITES);
    ledger.checkAll();
    cluster.machines.forEach(SwapTest::assertSwapped);

    cluster.machines.forEach(machine -> machine.blobsReachable = true);
    cluster.runFor(5_000);

    assertThat(cluster.machines).allMatch(machine -> machine.node.replicas().swappedBytes() == 0);
    ledger.checkAll();
  }

  @Test
  void theyOutliveALossOfPowerEverywhere() {
    ledger.write(WRITES);

    cluster.machines.forEach(Machine::losePower);
    cluster.machines.forEach(Machine::restart);

    assertThat(first.node.replicas().swappedBytes()).as("before it has run").isPositive();
    ledger.write(10);
    ledger.checkAll();
    cluster.machines.forEach(SwapTest::assertSwapped);
  }

  @Test
  void aNodeWithAnEmptyDiskIsSentThem() {
    ledger.write(WRITES);

    first.disk = cluster.simulation.newDisk();
    first.restart();
    cluster.settle();

    ledger.write(10);
    ledger.checkAll();
    assertSwapped(first);
  }

  private static void assertSwapped(Machine machine) {
    assertThat(machine.node.replicas().memoryBytes()).isLessThan(ROOM_BYTES);
    assertThat(machine.node.replicas().swappedBytes()).isGreaterThan(2 * ROOM_BYTES);
  }
}
