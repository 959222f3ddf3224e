package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keystone.directory.client.ReadVersion;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Team;
import keystone.model.change.Change;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeSettings;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Prepare.Part;
import keystone.wire.storage.PrepareReply.Status;
import org.junit.jupiter.api.Test;

/** Large writes, and the room that they leave for everyone else's. */
class LargeTransactionTest {
  private static final int PARTITIONS = 16;
  private static final int ROOM_BYTES = 1 << 20;
  private static final int HEAVY = Team.withDefaults(1, "heavy").badge();

  private final SimCluster cluster =
      new SimCluster(1, 3, PARTITIONS, NodeSettings.withMemory(ROOM_BYTES));
  private final Ledger ledger = new Ledger(cluster);
  private final TestClient client = cluster.newClient();
  private final ReadVersion at = client.await(client.version());

  @Test
  void oneThatCouldNeverFitIsRefusedAtOnceAndKeepsNobodyWaiting() {
    CompletableFuture<Status> vote =
        send(0, client.newId(at), new Part(0, 0, ROOM_BYTES, true), List.of());
    cluster.runFor(100);
    assertThat(vote).isCompletedWithValue(Status.FILLS_NODE);

    ledger.write(20);
    assertThat(ledger.committed()).isEqualTo(20);
    assertThat(ledger.client.overloadedReplies + client.overloadedReplies).isZero();
    ledger.checkAll();
  }

  /** Its transactions stay pending, so no flush can help. */
  @Test
  void aTeamThatTakesAllTheRoomThatItMayLeavesEnoughForOthers() {
    client.holdSnapshot(at.version());
    List<Change> rows = share(0, 12_000);
    int sent = 0;
    for (; client.overloadedReplies == 0; sent += 200) {
      var _ = send(0, client.newId(at), Part.WHOLE, rows.subList(sent, sent + 200));
      cluster.runFor(30);
    }
    assertThat(cluster.primaryOf(0).node.replicas().memoryBytes())
        .isBetween(ROOM_BYTES * 3L / 4, ROOM_BYTES * 15L / 16);

    ledger.write(20);
    assertThat(ledger.committed()).isEqualTo(20);
    assertThat(ledger.client.overloadedReplies).isZero();
  }

  @Test
  void roomIsReservedForAllOfItsPartsUntilItEnds() {
    Part first = new Part(0, 0, ROOM_BYTES / 2, true);
    TransactionId id = client.newId(at);
    assertThat(client.await(send(0, id, first, List.of()))).isEqualTo(Status.PREPARED);
    CompletableFuture<Status> rival = send(0, client.newId(at), first, List.of());
    cluster.runFor(1000);
    assertThat(rival).isNotDone();

    client.await(client.outcome(new Outcome(0, id, Outcome.ABORTED)));
    cluster.runFor(100);
    assertThat(rival).isCompletedWithValue(Status.PREPARED);
  }

  @Test
  void aPartIsLoggedOnceAndOnlyAfterTheOneBefore() {
    TransactionId id = client.newId(at);
    List<Change> rows = share(0, 100);
    for (int number : new int[] {0, 1, 0, 1}) {
      assertThat(
              client.await(
                  send(0, id, new Part(number, 0, 1, true), rows.subList(number, number + 1))))
          .isEqualTo(Status.PREPARED);
    }
    assertThat(cluster.primaryOf(0).node.replicas().get(0).heldCopy().pending().values())
        .extracting(Copy.Pending::parts)
        .containsExactly(2);

    client.await(client.outcome(new Outcome(0, id, Outcome.ABORTED)));
    assertThat(client.await(send(0, id, new Part(2, 0, 1, true), rows.subList(2, 3))))
        .isEqualTo(Status.TOO_OLD);
  }

  private CompletableFuture<Status> send(
      int partition, TransactionId id, Part part, List<Change> changes) {
    return client.prepare(
        new Prepare(partition, HEAVY, part, List.of(), id, at.version(), changes));
  }

  private static List<Change> share(int partition, long rows) {
    return LongStream.range(0, rows * PARTITIONS)
        .mapToObj(key -> VertexId.of(2, key << 40))
        .filter(vertex -> vertex.partition(PARTITIONS) == partition)
        .<Change>map(vertex -> new Change.PutVertex(vertex, PropertyMap.EMPTY))
        .toList();
  }
}
