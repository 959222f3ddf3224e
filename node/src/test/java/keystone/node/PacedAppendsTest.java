package keystone.node;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.ReadVersion;
import keystone.model.TransactionId;
import keystone.node.replica.NodeSettings;
import keystone.runtime.Pacer;
import keystone.wire.storage.Append;
import keystone.wire.storage.AppendReply;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.Test;

/** How often a paced primary sends records to a backup (P19). */
final class PacedAppendsTest {
  private static final int PERIODS = 20;
  private static final int PARTITIONS = 24;

  private final SimCluster cluster = takingTurns();
  private final TestClient client = cluster.newClient();
  private final ReadVersion start = client.await(client.version());
  private final List<Long> sentAtNanos = new ArrayList<>();
  private long prepared;

  @Test
  void aBusyBackupGetsOneBatchForEachOfItsSyncs() {
    pace();
    watch(true);
    keepPreparing();
    assertThat(sentAtNanos).hasSizeBetween(PERIODS - 1, PERIODS * 5 / 4);
  }

  @Test
  void aBackupThatDoesNotAnswerStillGetsItsRecords() {
    pace();
    watch(false);
    keepPreparing();
    assertThat(sentAtNanos).hasSizeBetween(PERIODS / 2, PERIODS * 5 / 4);
  }

  @Test
  void anUnpacedPrimaryHoldsNothing() {
    watch(false);
    keepPreparing();
    assertThat(sentAtNanos).hasSizeGreaterThan(2 * PERIODS);
  }

  private static SimCluster takingTurns() {
    SimCluster cluster = new SimCluster(1, 3, PARTITIONS, NodeSettings.withMemory(64 << 20));
    cluster.simulation.setMaxTurnNanos(MICROSECONDS.toNanos(50));
    for (SimCluster.Machine machine : cluster.machines) {
      machine.restart();
      cluster.settle();
    }
    return cluster;
  }

  private void pace() {
    cluster.machines.forEach(machine -> machine.process.imagineCrowd(MILLISECONDS.toNanos(100)));
    cluster.runFor(2_000);
  }

  private void watch(boolean answers) {
    String primary = cluster.primaryOf(0).name;
    String backup = cluster.backupOf(0, 0).name;
    cluster
        .simulation
        .network()
        .setTap((from, to, message) -> {
          if (from.equals(primary)
              && to.equals(backup)
              && message instanceof Append append
              && append.urgent()) {
            sentAtNanos.add(cluster.simulation.nowNanos());
          }
          return !SimCluster.complains(message)
              && (answers || !from.equals(backup) || !(message instanceof AppendReply));
        });
  }

  private void keepPreparing() {
    long gapNanos = MICROSECONDS.toNanos(100);
    for (long at = 0; at < PERIODS * Pacer.MAX_PERIOD_NANOS; at += gapNanos) {
      client.process.schedule(at, this::prepareNext);
    }
    cluster.runFor(PERIODS * Pacer.MAX_PERIOD_NANOS / MILLISECONDS.toNanos(1));
  }

  private void prepareNext() {
    TransactionId id = client.newId(start);
    Ledger.changes(prepared++, PARTITIONS)
        .forEach((partition, share) -> {
          var _ = client.prepare(new Prepare(partition, id, start.version(), share));
        });
  }
}
