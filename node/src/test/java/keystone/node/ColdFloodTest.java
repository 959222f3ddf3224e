package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keystone.model.VertexId;
import keystone.model.catalog.Team;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.CopyId;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** More reads wait for the blob store than a read loop has room for. */
class ColdFloodTest {
  private static final Team QUIET = Team.withDefaults(1, "quiet");
  private static final Team FLOOD = Team.withDefaults(2, "flood");

  private final SimCluster cluster = new SimCluster(1, 3, 1, NodeSettings.tiny());
  private final TestClient client = cluster.newClient();
  private long version;

  @Test
  void oneTeamsSmallReadsLeaveRoomForAnothers() {
    new Ledger(cluster).write(60);
    cluster.runFor(2_000);
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.runFor(2_000);
    version = client.await(client.version()).version();

    CompletableFuture<ReadReply> before = read(QUIET);
    List<CompletableFuture<ReadReply>> flood =
        Stream.generate(() -> read(FLOOD)).limit(9_000).toList();
    cluster.runFor(20);
    CompletableFuture<ReadReply> after = read(QUIET);
    cluster.runFor(20);
    assertThat(before).isNotDone();
    assertThat(flood).anyMatch(reply -> reply.isDone() && !reply.join().refused().isEmpty());

    cluster.machines.forEach(machine -> machine.blobsReachable = true);
    assertThat(client.await(after).refused()).isEmpty();
    assertThat(after.join().rows().size()).isOne();
  }

  private CompletableFuture<ReadReply> read(Team team) {
    CopyId copy = cluster.image().placement(0).primary();
    return client.read(
        cluster.image().node(copy.node()).readAddress(),
        id ->
            new Read(
                id,
                version,
                team.badge(),
                10_000,
                false,
                new ReadSpec.Fetch(List.of(), Projection.EVERYTHING),
                ReadInput.of(VertexColumn.of(VertexId.of(1, 0))),
                new int[0],
                cluster.image().process(copy),
                new int[] {copy.serial()},
                Map.of(),
                List.of(),
                ReadCursor.START));
  }
}
