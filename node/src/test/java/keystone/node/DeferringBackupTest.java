package keystone.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import keystone.directory.client.ReadVersion;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Rows;
import keystone.node.SimCluster.Machine;
import keystone.node.log.PartitionLog;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeSettings;
import keystone.node.replica.Replicas;
import keystone.wire.Address;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.storage.Append;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply.Status;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** A backup that nobody reads logs records at once, and applies them in bulk (P18). */
final class DeferringBackupTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1, NodeSettings.withMemory(64 << 20));
  private final Ledger ledger = new Ledger(cluster);
  private final TestClient client = ledger.client;
  private final CopyId backupId = cluster.image().placement(0).inSync().getLast();
  private final Machine backup = cluster.machineOf(backupId);

  @Test
  void aReadOnEitherLoopSeesWhatWasDeferred() {
    write(1);
    assertThat(backupCopy().commitVersion()).isZero();
    assertThat(edgesOfWrite(0, NodeInfo::readAddress)).isOne();

    int next = 1 + writeUntilDeferred();
    assertThat(edgesOfWrite(next - 1, NodeInfo::coreAddress)).isOne();
  }

  @Test
  void aCopyThatIsBeingReadDefersNothing() {
    write(1);
    for (int number = 0; number < 200; number++) {
      ledger.check();
      write(1);
      assertThat(backupCopy().commitVersion()).isEqualTo(newestCommit());
    }
  }

  @Test
  void onlyALittleIsEverDeferred() {
    write(300);
    long before = backupCopy().data().view().memory().end();
    replicas().get(0).catchUp();
    long after = backupCopy().data().view().memory().end();
    assertThat(after).isGreaterThan(before).isLessThan(before * 3 / 2);
  }

  @Test
  void whatIsDeferredTakesRoomAndShowsTheNodesVersion() {
    write(30);
    assertThat(backupCopy().commitVersion()).isZero();
    assertThat(replicas().newestVersion()).isEqualTo(newestCommit());
    assertThat(replicas().logBytes()).isEqualTo(backupCopy().log().sizeBytes());
    assertThat(replicas().memoryBytes()).isGreaterThan(2 * replicas().logBytes());
  }

  @Test
  void aNewPrimaryChecksWritesAgainstWhatItHadDeferred() {
    ReadVersion start = client.await(client.version());
    client.holdSnapshot(start.version());
    write(1);
    cluster.primaryOf(0).process.kill();

    Prepare rival = prepareOf(0, client, start);
    assertThat(client.await(client.prepare(rival))).isEqualTo(Status.CONFLICT);
    assertThat(ledger.check()).isZero();
  }

  @Test
  void aNewPrimaryKnowsTheRepeatOfACommitThatItHadDeferred() {
    ReadVersion start = client.await(client.version());
    client.holdSnapshot(start.version());
    Prepare prepare = prepareOf(0, client, start);
    assertThat(client.await(client.prepare(prepare))).isEqualTo(Status.PREPARED);
    long version = client.await(ledger.track(client.commit(prepare.id())));
    client.await(client.outcome(new Outcome(0, prepare.id(), version)));
    cluster.primaryOf(0).process.kill();

    assertThat(client.await(client.prepare(prepare))).isEqualTo(Status.PREPARED);
    assertThat(ledger.check()).isZero();
  }

  @Test
  void truncationKeepsWhatWasDeferredBeforeIt() {
    write(3);
    Machine successor = cluster.machineOf(requireNonNull(cluster.image().placement(0).successor()));
    Machine other = cluster.backupOf(0, successor.equals(cluster.backupOf(0, 0)) ? 1 : 0);
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> !(to.equals(successor.name) && sent instanceof Append));
    PartitionLog log = other.node.replicas().get(0).heldCopy().log();
    long sharedIndex = log.lastIndex();
    TestClient lost = cluster.newClient();
    var _ = lost.prepare(prepareOf(1000, lost, lost.await(lost.version())));
    cluster.simulation.runUntil(() -> log.lastIndex() > sharedIndex, SimCluster.PATIENCE);
    lost.process.kill();
    cluster.primaryOf(0).process.kill();
    cluster.runFor(5);
    cluster.simulation.network().setTap((_, _, _) -> true);

    write(1);
    assertThat(log.termAt(sharedIndex + 1)).isGreaterThan(log.termAt(sharedIndex));
    assertThat(ledger.check()).isZero();
  }

  @Test
  void theArchiveAndLocatorsAreGivenACopyThatHasCaughtUp() {
    write(3);
    assertThat(replicas().get(0).served(backupId.serial())).isNotNull();
    assertThat(backupCopy().commitVersion()).isEqualTo(newestCommit());
  }

  private static Prepare prepareOf(int number, TestClient writer, ReadVersion at) {
    List<Change> changes = Ledger.changes(number, 1).getOrDefault(0, List.of());
    return new Prepare(0, writer.newId(at), at.version(), changes);
  }

  private void write(int count) {
    ledger.write(count);
    cluster.runFor(50);
  }

  /** Returns how many writes that took. */
  private int writeUntilDeferred() {
    for (int count = 1; count < 1000; count++) {
      write(1);
      if (backupCopy().commitVersion() < newestCommit()) {
        return count;
      }
    }
    throw new AssertionError("a copy that is no longer read goes on applying each record");
  }

  private long edgesOfWrite(int number, Function<NodeInfo, Address> address) {
    ReadVersion at = client.await(client.version());
    VertexId vertex = Ledger.changes(number, 1).getOrDefault(0, List.of()).getFirst().vertex();
    ReadReply reply =
        client.await(ledger.read(at, backupId, address, VertexColumn.of(vertex), Map.of()));
    assertThat(reply.refused()).isEmpty();
    Rows rows = reply.rows();
    return rows.groupCount() == 0 ? 0 : rows.end(0) - rows.start(0);
  }

  private long newestCommit() {
    return cluster.primaryOf(0).node.replicas().get(0).heldCopy().commitVersion();
  }

  private Replicas replicas() {
    return backup.node.replicas();
  }

  private Copy backupCopy() {
    return replicas().get(0).heldCopy();
  }
}
