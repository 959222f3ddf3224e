package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.ForwardingBlobStore;
import keystone.node.SimCluster.Machine;
import org.junit.jupiter.api.Test;

/** A bucket that will not delete, as under an object lock, keeps data that should be erased. */
final class RefusedDeletesTest {
  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private boolean refuses = true;

  @Test
  void theyAreReportedUntilTheObjectsHaveGone() {
    for (Machine machine : cluster.machines) {
      machine.blobLayers =
          (store, _) ->
              new ForwardingBlobStore(store) {
                @Override
                public CompletableFuture<Void> delete(String name) {
                  return refuses
                      ? CompletableFuture.failedFuture(
                          new BlobException(BlobException.Kind.REJECTED, "403 AccessDenied"))
                      : super.delete(name);
                }
              };
      machine.restart();
    }
    cluster.settle();
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(2);
    cluster.runFor(30_000);
    ledger.stopWriting();

    assertThat(trouble(ledger)).get().asString().contains("deletion of garbage", "AccessDenied");

    refuses = false;
    cluster.runFor(60_000);
    assertThat(trouble(ledger)).isEmpty();
    ledger.checkAll();
  }

  private Optional<String> trouble(Ledger ledger) {
    return ledger.client.await(cluster.primaryOf(0).node.status()).work().trouble();
  }
}
