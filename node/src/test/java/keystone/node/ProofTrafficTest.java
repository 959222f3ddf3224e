package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Message;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.UploadBarrier;
import org.junit.jupiter.api.Test;

/** What proofs of the bucket cost the leader does not grow with nodes times endpoints (B8, B12). */
final class ProofTrafficTest {
  private static final int NODES = 12;

  /** The messages are those of the nodes that are no lease renewers. The rest is of all. */
  private static final class Traffic {
    long heartbeats;
    long heartbeatBytes;
    long updates;
    long updateBytes;
    long barrierRequests;
    long barriers;
    long uploads;
    long entries;
    long entryBytes;

    long bytesAHeartbeat() {
      return heartbeatBytes / heartbeats;
    }

    long bytesAnUpdate() {
      return updateBytes / updates;
    }
  }

  private record Run(Traffic loaded, Traffic idle) {}

  @Test
  void fortyTwoEndpointsCostAboutAsMuchAsOne() {
    Run one = run(1);
    Run many = run(42);

    assertThat(many.loaded.uploads).isGreaterThan(2 * 42);
    assertThat(many.loaded.bytesAHeartbeat()).isLessThan(2 * one.loaded.bytesAHeartbeat());
    assertThat(many.loaded.bytesAnUpdate()).isLessThan(2 * one.loaded.bytesAnUpdate());
    assertThat(many.idle.bytesAHeartbeat()).isLessThan(2 * one.idle.bytesAHeartbeat());
    assertThat(many.idle.bytesAnUpdate()).isLessThan(2 * one.idle.bytesAnUpdate());
    assertThat(many.loaded.entries).isLessThan(one.loaded.entries * 5 / 4);
    assertThat(many.loaded.entryBytes).isLessThan(one.loaded.entryBytes * 5 / 4);
    for (Run each : List.of(one, many)) {
      Traffic loaded = each.loaded;
      assertThat(loaded.barriers).isLessThanOrEqualTo(loaded.uploads);
      // One to ask and one for each barrier written, and a few that are repeated.
      assertThat(loaded.barrierRequests).isLessThan((loaded.uploads + loaded.barriers) * 11 / 10);
      assertThat(each.idle.barrierRequests).isZero();
      assertThat(each.idle.entries).isLessThan(10);
    }
  }

  private static Run run(int endpoints) {
    SimCluster cluster = ManyEndpoints.start(1, NODES, 48, endpoints);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(6);
    cluster.runFor(4_000);
    Traffic loaded = inFiveSeconds(cluster);
    ledger.stopWriting();
    cluster.runFor(8_000);
    return new Run(loaded, inFiveSeconds(cluster));
  }

  private static Traffic inFiveSeconds(SimCluster cluster) {
    List<String> renewers =
        cluster.image().placement(0).targets().stream()
            .map(node -> cluster.image().node(node).name())
            .toList();
    Traffic traffic = new Traffic();
    cluster
        .simulation
        .network()
        .setTap((from, to, sent) -> {
          if (sent instanceof BarrierRequest) {
            traffic.barrierRequests++;
          } else if (sent instanceof Heartbeat && !renewers.contains(from)) {
            traffic.heartbeats++;
            traffic.heartbeatBytes += sizeOf(sent);
          } else if (sent instanceof NodeUpdate && !renewers.contains(to)) {
            traffic.updates++;
            traffic.updateBytes += sizeOf(sent);
          }
          return true;
        });
    List<String> objects = cluster.objects();
    long barriers = barriersSoFar(cluster);
    long logged = cluster.loggedBytes();
    long version = cluster.directoryVersion();
    cluster.runFor(5_000);
    cluster.simulation.network().setTap((_, _, _) -> true);
    traffic.uploads = cluster.objects().stream().filter(name -> !objects.contains(name)).count();
    traffic.barriers = barriersSoFar(cluster) - barriers;
    traffic.entries = cluster.directoryVersion() - version;
    traffic.entryBytes = cluster.loggedBytes() - logged;
    return traffic;
  }

  private static long barriersSoFar(SimCluster cluster) {
    return cluster.barriers().stream().mapToLong(UploadBarrier::number).sum();
  }

  private static int sizeOf(Message message) {
    ByteWriter out = new ByteWriter();
    out.setLevel(Level.NEWEST);
    message.write(out);
    return out.size();
  }
}
