package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;
import org.junit.jupiter.api.Test;

/** The bucket throttles every other look for an object, of which a proof needs several (B2). */
final class ThrottledProofTest {
  @Test
  void flushesGoOn() {
    SimCluster cluster = new SimCluster(1, 3, 4);
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> new Throttling(store);
      machine.restart();
    }
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(4);
    cluster.runFor(10_000);
    long committed = ledger.committed();
    cluster.runFor(5_000);

    assertThat(ledger.committed() - committed).isGreaterThan(100);
  }

  private static final class Throttling extends Origin {
    private int looks;

    Throttling(BlobStore store) {
      super(store);
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
      return length == 1 && ++looks % 2 == 0
          ? CompletableFuture.failedFuture(
              new BlobException(BlobException.Kind.THROTTLED, "slow down"))
          : super.get(name, offset, length, urgency);
    }
  }
}
