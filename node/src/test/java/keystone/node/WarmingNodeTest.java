package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.node.SimCluster.Machine;
import keystone.wire.directory.AdminCommand;
import org.junit.jupiter.api.Test;

/** Proxies pass over a whole node while any of its copies is cold (P8a). */
final class WarmingNodeTest {
  private final SimCluster cluster = new SimCluster(3, 4, 2);
  private final Ledger ledger = new Ledger(cluster);

  @Test
  void itTakesNoLeadByAMoveEvenOfAPartitionThatIsWarm() {
    ledger.write(120);
    cluster.runFor(2_000);
    Machine returning =
        cluster.machines.stream()
            .filter(machine -> holds(machine, 0) && !holds(machine, 1))
            .findFirst()
            .orElseThrow();
    List<String> slow = returning.node.replicas().get(0).heldCopy().data().manifest().objectNames();
    assertThat(slow).isNotEmpty();
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    returning.blobLayers =
        (store, _) ->
            new ForwardingBlobStore(store) {
              @Override
              public CompletableFuture<byte[]> get(
                  String name, long at, int length, Urgency urgency) {
                return slow.contains(name)
                    ? arrival.thenCompose(_ -> super.get(name, at, length, urgency))
                    : super.get(name, at, length, urgency);
              }
            };
    returning.restart();
    cluster.runFor(2_000);

    Machine primary = cluster.primaryOf(1);
    cluster.admin(new AdminCommand.Move(1, primary.name, returning.name));
    cluster.runFor(5_000);
    assertThat(cluster.primaryOf(1)).isSameAs(primary);

    arrival.complete(null);
    cluster.runFor(5_000);
    assertThat(cluster.primaryOf(1)).isSameAs(returning);
    ledger.checkAll();
  }

  private static boolean holds(Machine machine, int partition) {
    return machine.node.replicas().get(partition).copy() != null;
  }
}
