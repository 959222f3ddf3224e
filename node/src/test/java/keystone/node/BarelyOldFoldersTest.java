package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import keystone.simkit.SimDisk;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.Tick;
import keystone.wire.storage.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two folders lack only what their nodes wrote in the last moment before they stopped (P7). */
final class BarelyOldFoldersTest {
  private final SimCluster cluster = new SimCluster(3, 3, 1);
  private final Ledger ledger = new Ledger(cluster);

  @BeforeEach
  void warmUp() {
    ledger.write(2);
    cluster.runFor(1_000);
  }

  @Test
  void anAcknowledgedWriteIsNotLost() {
    List<SimDisk> old = copyDisks();
    ledger.write(1);

    assertNothingIsLostWith(old);
  }

  @Test
  void norIsOneWhoseDecisionTheDirectoryHasForgotten() {
    AtomicBoolean finished = new AtomicBoolean();
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          if (message instanceof Tick tick && !tick.work().finished().isEmpty()) {
            finished.set(true);
          }
          return !(message instanceof Heartbeat);
        });
    ledger.write(1);
    List<SimDisk> old = copyDisks();
    cluster.simulation.runUntil(finished::get, SimCluster.PATIENCE);

    assertNothingIsLostWith(old);
  }

  @Test
  void norOneWhoseSessionHasBeenRetired() {
    // Only the primary's requests tell the directory how far the backups have come.
    String primary = cluster.primaryOf(0).name;
    cluster.simulation.network().setTap((_, _, message) -> !(message instanceof Outcome));
    ledger.write(1);
    List<SimDisk> old = copyDisks();
    cluster
        .simulation
        .network()
        .setTap((from, _, message) ->
            !(message instanceof Outcome)
                && (from.equals(primary) || !(message instanceof Heartbeat)));
    ledger.client.close();
    cluster.simulation.runUntil(
        () -> !cluster.image().expiredSessions().isEmpty(), SimCluster.PATIENCE);
    cluster.simulation.runUntil(
        () -> cluster.image().expiredSessions().isEmpty(), SimCluster.PATIENCE);
    assertThat(cluster.image().placement(0).inSync()).hasSize(3);

    assertThirdIsAwaited(old);
  }

  @Test
  void twoWholeFoldersStillNeedNoThirdAfterAPowerLossUnderLoad() {
    ledger.keepWriting(16);
    cluster.runFor(555);
    cluster.machines.forEach(SimCluster.Machine::losePower);
    cluster.machines.subList(0, 2).forEach(SimCluster.Machine::restart);

    ledger.stopWriting();
    ledger.write(5);
    assertThat(ledger.check()).isZero();
  }

  private List<SimDisk> copyDisks() {
    return List.of(cluster.backupOf(0, 0).disk.copy(), cluster.backupOf(0, 1).disk.copy());
  }

  private void assertNothingIsLostWith(List<SimDisk> old) {
    SimCluster.Machine third = cluster.primaryOf(0);
    assertThirdIsAwaited(old);
    third.restart();
    ledger.checkAll();
  }

  private void assertThirdIsAwaited(List<SimDisk> old) {
    List<SimCluster.Machine> backups = List.of(cluster.backupOf(0, 0), cluster.backupOf(0, 1));
    cluster.machines.forEach(SimCluster.Machine::losePower);
    cluster.simulation.network().setTap((_, _, _) -> true);
    for (int i = 0; i < 2; i++) {
      backups.get(i).disk = old.get(i);
    }
    cluster.runFor(1_000);
    backups.forEach(SimCluster.Machine::restart);
    cluster.runFor(5_000);
    assertThat(cluster.image().liveCopies(cluster.image().placement(0))).isZero();
  }
}
