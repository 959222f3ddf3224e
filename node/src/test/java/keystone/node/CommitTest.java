package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.directory.client.ReadVersion;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.node.SimCluster.Machine;
import keystone.wire.directory.CopyId;
import keystone.wire.storage.Append;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply.Status;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** The write and read rules, a step at a time, on one partition. */
final class CommitTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final Ledger ledger = new Ledger(cluster);
  private final TestClient writer = cluster.newClient();
  private final ReadVersion start = writer.await(writer.version());
  private final TransactionId id = writer.newId(start);
  private final List<Change> changes = Ledger.changes(0, 1).getOrDefault(0, List.of());
  private final Prepare prepare = new Prepare(0, id, start.version(), changes);
  private final CompletableFuture<Long> version = ledger.track(new CompletableFuture<>());

  @Test
  void aPrepareIsAnsweredOnlyOnceEveryReplicaHasIt() {
    String backup = cluster.backupOf(0, 0).name;
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) ->
            !(to.equals(backup) && sent instanceof Append) && !SimCluster.complains(sent));
    CompletableFuture<Status> vote = writer.prepare(prepare);
    cluster.runFor(400);
    assertThat(vote).as("the first delivery and its duplicates").isNotDone();

    cluster.simulation.network().setTap((_, _, _) -> true);
    assertThat(writer.await(vote)).isEqualTo(Status.PREPARED);
    assertThat(cluster.image().placement(0).epoch()).isEqualTo(1);
  }

  /** P2 stands under P10b: a complaint ends the wait only by taking the replica out of the set. */
  @Test
  void aPrepareThatAReplicaLacksIsAnsweredOnlyOnceThatHasLeftTheSet() {
    Machine backup = cluster.backupOf(0, 0);
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> !(to.equals(backup.name) && sent instanceof Append));

    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.PREPARED);

    assertThat(cluster.image().placement(0).inSync().stream().map(cluster::machineOf))
        .hasSize(2)
        .doesNotContain(backup);
  }

  @Test
  void aReplicaListsWhatIsPendingAndAppliesAVerdict() {
    prepareAndCommit();
    ReadVersion after = writer.await(writer.version());
    assertThat(readFirstVertex(after, backup()).pending()).containsExactly(id);
    assertThat(ledger.check()).isZero();
  }

  @Test
  void aDuplicateAfterTheOutcomeAppliesNothingEvenUnderANewPrimary() {
    prepareAndCommit();
    writer.await(writer.outcome(new Outcome(0, id, version.join())));
    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.PREPARED);
    cluster.primaryOf(0).restart();
    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.PREPARED);
    writer.await(writer.outcome(new Outcome(0, id, version.join())));
    ledger.checkAll();
  }

  @Test
  void aDuplicateAfterAFlushIsTooOld() {
    prepareAndCommit();
    writer.await(writer.outcome(new Outcome(0, id, version.join())));
    ledger.write(40);
    cluster.runFor(2_000);
    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.TOO_OLD);
    assertThat(readFirstVertex(start, backup()).refused())
        .containsExactly(new ReadReply.Refusal(0, ReadReply.Reason.TOO_OLD));
    ledger.checkAll();
  }

  @Test
  void aSecondWriterOfAVertexConflicts() {
    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.PREPARED);
    Prepare rival = new Prepare(0, writer.newId(start), start.version(), changes);
    assertThat(writer.await(writer.prepare(rival))).isEqualTo(Status.CONFLICT);
  }

  @Test
  void aDeadProxysCommitIsAppliedAndItsSessionForgotten() {
    prepareAndCommit();
    writer.process.kill();
    cluster.simulation.runUntil(
        () -> !cluster.image().expiredSessions().isEmpty(), SimCluster.PATIENCE);
    cluster.simulation.runUntil(
        () -> cluster.image().expiredSessions().isEmpty(), Duration.ofSeconds(2));
    ledger.checkAll();
  }

  @Test
  void aDeadProxysUndecidedWriteStopsBlockingWithinTwoSeconds() {
    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.PREPARED);
    writer.process.kill();
    cluster.runFor(2_000);
    version.complete(ledger.client.await(ledger.client.write(Map.of(0, changes))));
    assertThat(version.join()).isPositive();
    ledger.checkAll();
  }

  @Test
  void aStuckTransactionHoldsBackFlushesUntilItIsAborted() {
    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.PREPARED);
    ledger.write(40);
    cluster.runFor(1_000);
    assertThat(cluster.objects()).isEmpty();
    cluster.runFor(5_000);
    assertThat(cluster.objects()).isNotEmpty();
    assertThat(writer.await(writer.commit(id))).isZero();
    ledger.checkAll();
  }

  @Test
  void aWrongCopyIdIsRefusedAndNeverAnsweredAsEmpty() {
    CopyId held = backup();
    for (CopyId wrong :
        List.of(
            new CopyId(held.node(), held.incarnation(), held.serial() + 1),
            new CopyId(held.node(), held.incarnation() + 1, held.serial()))) {
      assertThat(readFirstVertex(start, wrong).refused())
          .containsExactly(new ReadReply.Refusal(0, ReadReply.Reason.WRONG_COPY));
    }
  }

  private void prepareAndCommit() {
    assertThat(writer.await(writer.prepare(prepare))).isEqualTo(Status.PREPARED);
    version.complete(writer.await(writer.commit(id)));
    assertThat(version.join()).isPositive();
  }

  private CopyId backup() {
    return cluster.image().placement(0).inSync().getLast();
  }

  private ReadReply readFirstVertex(ReadVersion at, CopyId copy) {
    VertexId vertex = changes.getFirst().vertex();
    return writer.await(ledger.read(at, copy, VertexColumn.of(vertex), Map.of()));
  }
}
