package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** The verdict of {@code status} and the alerts rest on what nodes say of their bucket. */
final class RefusedArchiveTest {
  private final SimCluster cluster =
      new SimCluster(
          1,
          3,
          1,
          NodeSettings.withMemory(64 << 20).with(HistorySettings.within(Duration.ofDays(7), null)));
  private boolean isFull;
  private int refusals;

  @Test
  void aNodeSaysSoWhileNoFlushIsDue() {
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> new FillingStore(store);
      machine.restart();
    }
    cluster.settle();
    cluster.runFor(10_000);
    Ledger ledger = new Ledger(cluster);
    isFull = true;

    for (int second = 0; second < 30; second++) {
      ledger.write(1);
      cluster.runFor(1_000);
    }

    assertThat(refusals).isPositive();
    assertThat(cluster.machines)
        .anyMatch(each -> cluster.bucketOf(each.node).trouble().isPresent());

    isFull = false;
    cluster.runFor(15_000);
    assertThat(cluster.machines).allMatch(each -> cluster.bucketOf(each.node).trouble().isEmpty());
  }

  private final class FillingStore extends ForwardingBlobStore {
    FillingStore(BlobStore below) {
      super(below);
    }

    /** A full bucket refuses trial uploads too. */
    @Override
    public BlobStore origin() {
      return new FillingStore(super.origin());
    }

    @Override
    public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
      if (!isFull) {
        return super.put(name, content, priority);
      }
      refusals++;
      return CompletableFuture.failedFuture(
          new BlobException(BlobException.Kind.UNAVAILABLE, "full"));
    }
  }
}
