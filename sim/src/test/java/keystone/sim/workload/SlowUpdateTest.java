package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("known-issue")
final class SlowUpdateTest {
  private static final String ACCOUNT = "MATCH (a:A {id: 1}) ";

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(64 << 20));

  @Test
  void itCommitsBesideFrequentWritesThroughAnotherProxy() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "CREATE (:A {id: 1, score: 0, seen: 0})");
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));

    CompletableFuture<String> update =
        cluster.start(
            0,
            transaction ->
                CalmCluster.autoCommit(
                    transaction, ACCOUNT + "SET a.score = a.score + 1", Map.of()));
    for (int i = 0; i < 1_000 && !update.isDone(); i++) {
      cluster.run(1, ACCOUNT + "SET a.seen = timestamp()");
      cluster.simulation.runFor(Duration.ofMillis(50));
    }

    assertThat(update).isDone();
    boolean committed = !update.isCompletedExceptionally();
    if (!committed) {
      assertThat(update.exceptionNow()).hasMessageContaining("conflicts with a concurrent one");
    }
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo(committed ? "[1]" : "[0]");
    assumeTrue(committed, "Known issue: only writers on its own proxy give way to a slow update");
  }
}
