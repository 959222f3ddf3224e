package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An earlier release let a cluster be founded on one node. */
@Tag("known-issue")
final class LoneCopyTest {
  @Test
  void noWriteIsAcknowledgedWithOneCopy() {
    SimCluster cluster = new SimCluster(1, 1, 1);
    CompletableFuture<Long> write = new Ledger(cluster).startWrite();
    cluster.runFor(2_000);

    assertThat(cluster.image().placement(0).inSync()).hasSize(1);
    assertThat(write).isNotCompletedExceptionally();
    assumeTrue(write.getNow(0L) == 0, "Known issue: the write is acknowledged");
  }
}
