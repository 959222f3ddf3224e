package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.directory.client.ReadVersion;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply.Status;
import org.junit.jupiter.api.Test;

/** A transaction that is larger than a node's room for unflushed writes. */
class LargeTransactionTest {
  private static final int PARTITIONS = 16;

  @Test
  void isRefusedForGoodWithinSecondsAndThenOthersWriteAgain() {
    SimCluster cluster = new SimCluster(1, 3, PARTITIONS, NodeSettings.withMemory(1 << 20));
    Ledger ledger = new Ledger(cluster);
    TestClient client = cluster.newClient();
    ReadVersion at = client.await(client.version());
    TransactionId id = client.newId(at);
    long startNanos = cluster.simulation.nowNanos();

    int prepared = 0;
    Status status;
    do {
      status =
          client.await(
              client.prepare(new Prepare(prepared, id, at.version(), share(prepared, 4_000))));
    } while (status == Status.PREPARED && ++prepared < PARTITIONS);

    assertThat(status).isEqualTo(Status.FILLS_NODE);
    assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
        .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(4));
    for (int partition = 0; partition < prepared; partition++) {
      client.await(client.outcome(new Outcome(partition, id, Outcome.ABORTED)));
    }
    ledger.write(20);
    assertThat(ledger.committed()).isEqualTo(20);
    ledger.checkAll();
  }

  @Test
  void inManySmallSharesIsRefusedBeforeItHasKeptAnyoneWaiting() {
    SimCluster cluster = new SimCluster(1, 3, PARTITIONS, NodeSettings.withMemory(1 << 20));
    Ledger ledger = new Ledger(cluster);
    TestClient client = cluster.newClient();
    ReadVersion at = client.await(client.version());
    TransactionId id = client.newId(at);

    List<CompletableFuture<Status>> votes =
        IntStream.range(0, PARTITIONS)
            .mapToObj(each -> client.prepare(new Prepare(each, id, at.version(), share(each, 600))))
            .toList();
    cluster.runFor(100);

    assertThat(votes)
        .allMatch(CompletableFuture::isDone)
        .anyMatch(vote -> vote.join() == Status.FILLS_NODE);
    ledger.write(20);
    assertThat(ledger.client.overloadedReplies + client.overloadedReplies).isZero();
  }

  private static List<Change> share(int partition, long rows) {
    return LongStream.range(0, rows * PARTITIONS)
        .mapToObj(key -> VertexId.of(2, key << 40))
        .filter(vertex -> vertex.partition(PARTITIONS) == partition)
        .<Change>map(vertex -> new Change.PutVertex(vertex, PropertyMap.EMPTY))
        .toList();
  }
}
