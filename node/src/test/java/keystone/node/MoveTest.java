package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.directory.client.ReadVersion;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.node.SimCluster.Machine;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.CopyId;
import keystone.wire.storage.Append;
import keystone.wire.storage.ImageChunk;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** Moves and repairs, with the ways in which other stores' have gone wrong. */
final class MoveTest {
  private final SimCluster cluster = new SimCluster(3, 4, 1);
  private final Ledger ledger = new Ledger(cluster);
  private final Machine first = cluster.primaryOf(0);
  private final Machine spare =
      cluster.machines.stream()
          .filter(machine -> machine.node.replicas().get(0).copy() == null)
          .findFirst()
          .orElseThrow();

  /** Dgraph 4538 and 8581: moves lost inserts, and a shard moved away and back was unreadable. */
  @Test
  void aPartitionMovedAwayAndBackUnderWritesLosesNothing() {
    ledger.keepWriting(4);
    for (int round = 0; round < 3; round++) {
      move(first, spare);
      ledger.check();
      move(spare, first);
      ledger.check();
    }
    ledger.stopWriting();
    ledger.checkAll();
  }

  /** Dgraph 4496: the old owner answered after it had deleted the data. */
  @Test
  void theOldOwnerRefusesOnceItHasDroppedItsCopy() {
    ledger.write(3);
    ReadVersion before = ledger.client.await(ledger.client.version());
    CopyId old = before.image().placement(0).primary();
    move(first, spare);
    assertThat(first.node.replicas().get(0).copy()).isNull();
    move(spare, first);
    ReadReply reply =
        ledger.client.await(ledger.read(before, old, VertexColumn.of(VertexId.of(1, 0)), Map.of()));
    assertThat(reply.refused())
        .containsExactly(new ReadReply.Refusal(0, ReadReply.Reason.WRONG_COPY));
  }

  @Test
  void aMoveWaitsForWarmCachesWhileWritesCarryOn() {
    ledger.write(60);
    cluster.runFor(2_000);
    spare.blobsReachable = false;
    cluster.admin(new AdminCommand.Move(0, first.name, spare.name));
    cluster.runFor(2_000);
    ledger.write(3);
    assertThat(holds(spare)).isFalse();
    spare.blobsReachable = true;
    cluster.runFor(1_000);
    assertThat(holds(spare)).isTrue();
    ledger.checkAll();
  }

  @Test
  void itAlsoWaitsOutAnOutageOfTheBucket() {
    ledger.write(60);
    cluster.runFor(2_000);
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
    cluster.admin(new AdminCommand.Move(0, first.name, spare.name));
    cluster.runFor(60_000);
    assertThat(cluster.primaryOf(0)).isEqualTo(first);
    cluster.machines.forEach(machine -> machine.blobsReachable = true);
    cluster.runFor(5_000);
    assertThat(holds(spare)).isTrue();
    ledger.checkAll();
  }

  /** Kafka KIP-903: a late request admitted a replica whose disk had since been wiped. */
  @Test
  void aJoinerThatLosesItsDiskMidwayIsNotAdmittedEmpty() {
    ledger.write(10);
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> {
          if (to.equals(spare.name) && sent instanceof Append) {
            cluster.simulation.network().cut(first.name, "directory");
          }
          return true;
        });
    cluster.admin(new AdminCommand.Move(0, cluster.backupOf(0, 0).name, spare.name));
    cluster.runFor(200);
    assertThat(spare.node.replicas().get(0).copy()).isNotNull();
    spare.disk = cluster.simulation.newDisk();
    spare.restart();
    cluster.runFor(50);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.simulation.network().healCuts();
    for (int i = 0; i < 20; i++) {
      cluster.runFor(50);
      ledger.check();
    }
    ledger.write(3);
    ledger.checkAll();
  }

  @Test
  void aRestartedReplicaIsSentOnlyWhatItMissed() {
    ledger.write(3);
    cluster.settle();
    Machine backup = cluster.backupOf(0, 0);
    backup.process.kill();
    ledger.write(3);
    List<ImageChunk> chunks = cluster.gather(ImageChunk.class);
    backup.restart();
    ledger.checkAll();
    assertThat(holds(backup)).isTrue();
    assertThat(chunks).isEmpty();
  }

  @Test
  void aRestartedReplicaRejoinsAtOnceButSaysThatItIsWarming() {
    ledger.write(60);
    cluster.runFor(2_000);
    Machine backup = cluster.backupOf(0, 0);
    backup.blobsReachable = false;
    backup.restart();
    cluster.runFor(2_000);
    assertThat(cluster.image().isSettled(cluster.image().placement(0))).isTrue();
    assertThat(warmingNoticesFrom(backup)).isPositive();
    backup.blobsReachable = true;
    cluster.runFor(1_000);
    assertThat(warmingNoticesFrom(backup)).isZero();
    ledger.checkAll();
  }

  @Test
  void aReturningNodeLeadsAgainAsSoonAsItIsWarmAndNoSooner() {
    ledger.write(20);
    first.process.pause();
    cluster.runFor(1_000);
    ledger.write(60);
    cluster.runFor(2_000);
    first.blobsReachable = false;
    first.process.resume();
    cluster.runFor(15_000);
    assertThat(holds(first)).isTrue();
    assertThat(cluster.primaryOf(0)).isNotSameAs(first);
    first.blobsReachable = true;
    cluster.runFor(1_500);
    assertThat(cluster.primaryOf(0)).isSameAs(first);
    ledger.checkAll();
  }

  @Test
  void aNodeThatStaysDeadIsReplaced() {
    ledger.write(60);
    first.process.kill();
    ledger.write(3);
    ledger.checkAll();
    assertThat(holds(spare)).isTrue();
  }

  private int warmingNoticesFrom(Machine machine) {
    ReadVersion at = ledger.client.await(ledger.client.version());
    CopyId copy =
        at.image().placement(0).inSync().stream()
            .filter(id -> cluster.machineOf(id).equals(machine))
            .findFirst()
            .orElseThrow();
    ledger.client.warmingNotices = 0;
    ledger.client.await(ledger.read(at, copy, new VertexColumn(0), Map.of()));
    return ledger.client.warmingNotices;
  }

  private void move(Machine from, Machine to) {
    cluster.admin(new AdminCommand.Move(0, from.name, to.name));
    cluster.simulation.runUntil(() -> holds(to) && !holds(from), SimCluster.PATIENCE);
    cluster.runFor(300);
  }

  private boolean holds(Machine machine) {
    return cluster.image().placement(0).inSync().stream()
        .anyMatch(copy -> cluster.machineOf(copy).equals(machine));
  }
}
