package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import keystone.node.replica.NodeSettings;
import keystone.wire.storage.NodeStatus;
import org.junit.jupiter.api.Test;

/** What steady writes cost in flushes, and in the room that they take while they wait. */
final class FlushSizeTest {
  private static final int NODES = 4;
  private static final int PARTITIONS = 32;
  private static final long ROOM_BYTES = 1 << 20;

  @Test
  void flushesAreLargeAndKeepWithinWhatIsNotLentToTheStore() {
    SimCluster cluster = new SimCluster(1, NODES, PARTITIONS, NodeSettings.withMemory(ROOM_BYTES));
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(8);
    cluster.runFor(45_000);
    long writesBefore = ledger.committed();
    long flushesBefore = flushes(cluster);

    LongSummaryStatistics used = new LongSummaryStatistics();
    for (int reading = 0; reading < 100; reading++) {
      cluster.runFor(300);
      cluster.machines.forEach(
          each -> used.accept(status(cluster, each).memory().unflushedBytes()));
    }

    long writesPerFlush = (ledger.committed() - writesBefore) / (flushes(cluster) - flushesBefore);
    assertThat(writesPerFlush).isGreaterThanOrEqualTo(54);
    assertThat(used.getMax()).isLessThan(ROOM_BYTES / 16 * 7);
    assertThat(ledger.client.overloadedReplies).isZero();
    ledger.stopWriting();
    ledger.checkAll();
  }

  private static long flushes(SimCluster cluster) {
    return cluster.machines.stream()
        .mapToLong(each -> status(cluster, each).work().flushes())
        .sum();
  }

  private static NodeStatus status(SimCluster cluster, SimCluster.Machine machine) {
    return cluster.simulation.await(machine.node.status(), SimCluster.PATIENCE);
  }
}
