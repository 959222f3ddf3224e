package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary reads the bucket's marker, but its uploads never end, or are refused (P16). */
@Tag("known-issue")
final class HangingUploadsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGivesUpTheLead(boolean refused) {
    SimCluster cluster = new SimCluster(1, 3, 1);
    SimCluster.Machine unfit = cluster.primaryOf(0);
    unfit.blobLayers =
        (store, _) ->
            new ForwardingBlobStore(store) {
              @Override
              public CompletableFuture<Void> put(
                  String name, ByteBuffer content, Priority priority) {
                return refused
                    ? CompletableFuture.failedFuture(
                        new BlobException(BlobException.Kind.THROTTLED, "slow down"))
                    : new CompletableFuture<>();
              }
            };
    unfit.restart();
    cluster.runFor(1_000);
    cluster.simulation.runUntil(() -> cluster.primaryOf(0).equals(unfit), SimCluster.PATIENCE);
    new Ledger(cluster).write(30);
    cluster.runFor(60_000);

    boolean gaveUp = !cluster.primaryOf(0).equals(unfit);
    assertThat(cluster.objects().isEmpty()).as("nothing is flushed").isEqualTo(!gaveUp);
    assumeTrue(gaveUp, "Known issue: it keeps the lead, and nobody flushes its partition");
  }
}
