package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.node.replica.NodeSettings;
import keystone.store.partition.Partition;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.Test;

/** A partition that nothing changes is not looked at, and still gets what falls due. */
final class QuietPartitionsTest {
  private static final long MINUTE = 60_000;

  @Test
  void aLoneWriteAfterALongSleepIsFlushedWithinFiveMinutesAndNotAtOnce() {
    SimCluster cluster = new SimCluster(1, 3, 1, NodeSettings.withMemory(64 << 20));
    cluster.runFor(7 * MINUTE);
    long version = write(cluster.newClient(), 0, 1, QuietPartitionsTest::put);
    cluster.runFor(MINUTE);
    assertThat(data(cluster).manifest().version()).isLessThan(version);
    cluster.runFor(4 * MINUTE);
    assertThat(data(cluster).manifest().version()).isGreaterThanOrEqualTo(version);
  }

  @Test
  void readsOfDeletedRowsAloneBringAPurge() {
    SimCluster cluster = new SimCluster(2, 3, 1);
    TestClient client = cluster.newClient();
    for (int first = 0; first < 1000; first += 100) {
      write(client, first, 100, QuietPartitionsTest::put);
      cluster.runFor(500);
    }
    write(client, 0, 50, key -> new Change.DeleteVertex(VertexId.of(1, key)));
    cluster.runFor(MINUTE);
    assertThat(storedRows(cluster)).isEqualTo(1000);

    data(cluster).noteHiddenRows(1_000_000);
    cluster.runFor(10_000);

    assertThat(storedRows(cluster)).isEqualTo(950);
  }

  @Test
  void quietPartitionsTakeTurnsToReportTheirLoad() {
    SimCluster cluster = new SimCluster(3, 3, 270, NodeSettings.withMemory(64 << 20));
    Ledger ledger = new Ledger(cluster);
    ledger.write(1000);
    cluster.runFor(MINUTE);
    List<PartitionRequest.ReportLoad> reports =
        tap(cluster, PartitionRequest.ReportLoad.class, true);

    cluster.runFor(12_000);

    assertThat(reports).as("one a tick from each node").hasSizeLessThan(3 * 140);
    assertThat(reports.stream().map(PartitionRequest::partition).distinct()).hasSize(270);
  }

  @Test
  void lostReportsOfAnIndexAreRepeatedLessAndLessOften() {
    SimCluster cluster = new SimCluster(4, 3, 1);
    TestClient client = cluster.newClient();
    client.submit(new SessionCommand.MakeTokens(List.of("A"), List.of(), List.of("p")));
    write(client, 0, 100, QuietPartitionsTest::put);
    List<PartitionRequest.IndexBuilt> lost = tap(cluster, PartitionRequest.IndexBuilt.class, false);
    client.submit(new IndexCommand.CreateIndex("i", false, 1, List.of(0)));
    cluster.runFor(20_000);
    assertThat(lost).hasSizeBetween(4, 8);
    assertThat(cluster.image().catalog().indexes()).noneMatch(Index::ready);

    tap(cluster, PartitionRequest.IndexBuilt.class, true);
    cluster.runFor(21_000);

    assertThat(cluster.image().catalog().indexes()).singleElement().matches(Index::ready);
  }

  /** Gathers the requests of a kind, and either lets their heartbeats pass or loses them. */
  private static <T> List<T> tap(SimCluster cluster, Class<T> kind, boolean pass) {
    List<T> all = new ArrayList<>();
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) ->
            !(sent instanceof Heartbeat heartbeat)
                || !all.addAll(
                    heartbeat.requests().stream().filter(kind::isInstance).map(kind::cast).toList())
                || pass);
    return all;
  }

  private static long write(TestClient client, long first, int count, LongFunction<Change> change) {
    List<Change> changes = LongStream.range(first, first + count).mapToObj(change).toList();
    long version = client.await(client.write(Map.of(0, changes)));
    assertThat(version).isPositive();
    return version;
  }

  private static Change put(long key) {
    return new Change.PutVertex(
        VertexId.of(1, key), PropertyMap.EMPTY.with(0, key + "x".repeat(400)));
  }

  private static Partition data(SimCluster cluster) {
    return cluster.primaryOf(0).node.replicas().get(0).heldCopy().data();
  }

  private static long storedRows(SimCluster cluster) {
    return data(cluster).manifest().segments().stream()
        .mapToLong(ref -> ref.contents().rows())
        .sum();
  }
}
