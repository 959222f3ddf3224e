package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One proxy's clients are lined up at a counter when something that they write is closed. */
final class TurnBehindFenceTest {
  private static final String SHOP = "MATCH (s:Shop {id: 1}) ";
  private static final String COUNT = SHOP + "SET s.n = s.n + 1 ";

  private final CalmCluster cluster = new CalmCluster(16, NodeSettings.withMemory(1 << 20));

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS UNIQUE");
    cluster.run(0, "CREATE (:Shop {id: 1, n: 0}), (:Sale)");
  }

  @Test
  void thoseWhoWaitForAnImportHoldNobodyElseUp() {
    var _ = lineUp(COUNT + "CREATE (:Sale)");
    int[] labels = {cluster.catalog().labels().token("Sale")};
    cluster.administer(administration -> administration.closeNames(labels, new int[0]));

    CompletableFuture<String> bystander = start(COUNT);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    assertThat(bystander).isCompleted();
  }

  @Test
  void aSupernodesDeleteDoesNotDeadlockWithThem() {
    cluster.run(0, "CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 20) AS i CREATE (:Client {id: '" + "x".repeat(900) + "' + i})");
    for (int made = 0; made < 600; made += 20) {
      cluster.run(0, SHOP + "MATCH (c:Client) CREATE (c)-[:PAID]->(s)");
    }
    List<CompletableFuture<String>> updates = lineUp(COUNT);
    CompletableFuture<String> delete = start(SHOP + "DETACH DELETE s");
    while (cluster.catalog().locks().isEmpty() && !delete.isDone()) {
      updates.add(start(COUNT));
      cluster.simulation.runFor(Duration.ofMillis(10));
    }
    assertThat(cluster.catalog().locks()).isNotEmpty();

    cluster.await(delete);
    updates.forEach(cluster::await);
    assertThat(cluster.run(1, SHOP + "RETURN s.n")).isEmpty();
  }

  private List<CompletableFuture<String>> lineUp(String statement) {
    cluster.delayMessages(Duration.ofMillis(2));
    List<CompletableFuture<String>> line = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      line.add(start(statement));
    }
    cluster.simulation.runFor(Duration.ofMillis(50));
    return line;
  }

  private CompletableFuture<String> start(String statement) {
    return cluster.start(
        0, transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }
}
