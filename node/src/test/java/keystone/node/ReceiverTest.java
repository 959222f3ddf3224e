package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.directory.client.ReadVersion;
import keystone.node.replica.Copy;
import keystone.node.upkeep.ErasurePoll;
import keystone.runtime.Fiber;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.storage.ErasureReport;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;
import org.junit.jupiter.api.Test;

/** A write changes only the process that it names, and none that is down is sent one (W15). */
final class ReceiverTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final TestClient client = cluster.newClient();

  @Test
  void aPrepareForAnotherProcessIsNotLogged() {
    ReadVersion at = client.await(client.version());
    Prepare prepare = prepare(at);

    deliver(prepare.addressedTo(primaryProcess() + 1));
    assertThat(copy().pending()).isEmpty();
    deliver(prepare.addressedTo(primaryProcess()));
    assertThat(copy().pending()).containsKey(prepare.id());
  }

  @Test
  void anOutcomeForAnotherProcessDecidesNothing() {
    Prepare prepare = prepare(client.await(client.version()));
    client.await(client.prepare(prepare));

    deliver(new Outcome(0, prepare.id(), Outcome.ABORTED).addressedTo(primaryProcess() + 1));

    assertThat(copy().pending()).containsKey(prepare.id());
  }

  @Test
  void aPrimarySendsNoRecordToAMemberThatIsDown() {
    cluster.runFor(5_000);
    cluster.backupOf(0, 1).process.kill();
    cluster.runFor(2_000);
    SimCluster.Machine suspect = cluster.backupOf(0, 0);
    cluster.simulation.network().cut(suspect.name, "directory");
    cluster.runFor(2_000);
    Prepare prepare = prepare(client.await(client.version()));

    CompletableFuture<PrepareReply.Status> answer = client.prepare(prepare);
    cluster.runFor(1_000);
    assertThat(suspect.node.replicas().get(0).heldCopy().pending()).isEmpty();

    cluster.simulation.network().healCuts();
    assertThat(client.await(answer)).isEqualTo(PrepareReply.Status.PREPARED);
  }

  @Test
  void anErasureAsksNoNodeThatIsDown() {
    cluster.runFor(5_000);
    SimCluster.Machine suspect = cluster.backupOf(0, 0);
    cluster.simulation.network().cut(suspect.name, "directory");
    cluster.runFor(2_000);
    Set<String> asked = new HashSet<>();
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> {
          if (sent instanceof ErasureReport.Request) {
            asked.add(to);
          }
          return true;
        });

    ErasurePoll poll = new ErasurePoll(client.process, cluster::image, 1, Set.of());
    var _ =
        Fiber.submit(
            client.process,
            () -> {
              poll.run(_ -> {});
              return true;
            });
    cluster.runFor(1_000);

    assertThat(asked).hasSize(2).doesNotContain(suspect.name);
  }

  private Prepare prepare(ReadVersion at) {
    return new Prepare(
        0, client.newId(at), at.version(), Ledger.changes(0, 1).getOrDefault(0, List.of()));
  }

  private long primaryProcess() {
    return cluster.image().process(cluster.image().placement(0).primary());
  }

  private Copy copy() {
    return cluster.primaryOf(0).node.replicas().get(0).heldCopy();
  }

  private void deliver(Message message) {
    Address address = new Address(cluster.primaryOf(0).name, 1);
    client.process.connect(address, (_, _, _) -> {}).send(message);
    cluster.runFor(100);
  }
}
