package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.directory.client.ReadVersion;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.wire.Address;
import keystone.wire.directory.CopyId;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** Only the proxies of release 0.3 send reads through a relay, and they do so during an upgrade. */
final class RelayedReadTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final Ledger ledger = new Ledger(cluster);
  private final TestClient client = ledger.client;

  @Test
  void everyCopyAnswersThroughEveryOtherNode() {
    ledger.write(1);
    cluster.runFor(50);
    VertexId vertex = Ledger.changes(0, 1).getOrDefault(0, List.of()).getFirst().vertex();
    ReadVersion at = client.await(client.version());
    List<CopyId> copies = at.image().placement(0).inSync();
    assertThat(copies).hasSize(3);

    for (CopyId copy : copies) {
      for (CopyId other : copies.stream().filter(each -> !each.equals(copy)).toList()) {
        Address relay = at.image().node(other.node()).coreAddress();
        ReadReply reply =
            client.await(
                client.readThrough(
                    relay,
                    copy.node(),
                    Ledger.degreesOf(at, copy, VertexColumn.of(vertex), Map.of())));

        assertThat(reply.refused()).isEmpty();
        assertThat(reply.rows().end(0) - reply.rows().start(0)).isOne();
      }
    }
  }
}
