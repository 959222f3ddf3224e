package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** A blind write of many keys, of which an update always has one pending (I4). */
final class BlindBatchTest {
  private static final int ROWS = 100;

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(64 << 20));

  @Test
  void itCommits() {
    String each = "UNWIND range(1, " + ROWS + ") AS i ";
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, each + "CREATE (:A {id: i, n: 0, score: 0})");
    cluster.delayMessages(Duration.ofMillis(10));

    CompletableFuture<String> batch = null;
    for (int i = 0; i < 1_000 && (batch == null || !batch.isDone()); i++) {
      var _ = start(1, "MATCH (a:A {id: " + (1 + i % ROWS) + "}) SET a.n = a.n + 1");
      cluster.simulation.runFor(Duration.ofMillis(5));
      if (i == ROWS) {
        batch = start(0, each + "MATCH (a:A {id: i}) SET a.score = 1");
      }
    }

    assertThat(batch).isCompleted();
    assertThat(cluster.run(1, "MATCH (a:A) RETURN sum(a.score)")).isEqualTo("[" + ROWS + "]");
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return cluster.start(
        proxy, transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }
}
