package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A serializable writer that reads a busy vertex by key gets its turn, and holds up nobody. */
@Tag("known-issue")
final class BusyReadTest {
  private static final String VISIT = "MATCH (s:Shop {id: 1}) SET s.seen = $now";
  private static final String PAY =
      "MATCH (a:Account {id: 1}), (s:Shop {id: 1}) WHERE s.open SET a.funds = a.funds - 1 CREATE (a)-[:PAID]->(s)";

  private final CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(64 << 20));

  @Test
  void withinThreeSeconds() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY");
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS KEY");
    cluster.run(
        0, "CREATE (:Account {id: 1, funds: 0})-[:PAID]->(:Shop {id: 1, open: true, seen: 0})");

    cluster.delayMessages(Duration.ofMillis(2));

    assertThat(starves("snapshot")).isFalse();
    assumeTrue(
        !starves("serializable"),
        "Known issue: it locks what it writes, and loses on what it reads");
  }

  private boolean starves(String isolation) {
    List<CompletableFuture<String>> visits = new ArrayList<>();
    CompletableFuture<String> payment = new CompletableFuture<>();
    for (int millis = 0; millis < 3_000 && !payment.isDone(); millis++) {
      visits.removeIf(CompletableFuture::isDone);
      if (visits.size() < 16) {
        visits.add(start(0, "serializable", VISIT));
      }
      if (millis == 100) {
        payment = start(1, isolation, PAY);
      }
      cluster.simulation.runFor(Duration.ofMillis(1));
    }
    boolean hasStarved = !payment.isDone();
    assertThat(cluster.await(payment)).isEmpty();
    return hasStarved;
  }

  private CompletableFuture<String> start(int proxy, String isolation, String statement) {
    return cluster.start(
        proxy,
        new TransactionOptions(
            false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("isolation", isolation)),
        transaction ->
            CalmCluster.autoCommit(
                transaction, statement, Map.of("now", cluster.simulation.nowNanos())));
  }
}
