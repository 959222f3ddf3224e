package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** A delete loses to every edge that is added while it runs, until it closes the vertex (I3). */
final class BusyVertexTest {
  private static final String SHOP = "MATCH (s:Shop {id: 1}) ";
  private static final String PAY = SHOP + "CREATE (:Debt)-[:OWES]->(s)";

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(64 << 20));

  @Test
  void itIsDeletedThoughEdgesKeepArrivingThroughAnotherProxy() {
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS UNIQUE");
    cluster.run(0, "CREATE (:Shop {id: 1})");
    cluster.run(1, PAY);
    cluster.delayMessages(Duration.ofMillis(2));

    CompletableFuture<String> delete = start(0, SHOP + "DETACH DELETE s");
    for (int i = 0; i < 1_000 && !delete.isDone(); i++) {
      var _ = start(1, PAY);
      cluster.simulation.runFor(Duration.ofMillis(4));
    }

    assertThat(delete).isCompleted();
    assertThat(cluster.run(1, "MATCH (:Debt)-[e]->() RETURN count(e)")).isEqualTo("[0]");
    cluster.runUntil(() -> cluster.catalog().locks().isEmpty());
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return cluster.start(
        proxy, transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }
}
