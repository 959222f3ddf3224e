package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.summary.SummaryCounters;

/** DETACH DELETE of a vertex with more edges than one transaction takes. */
@Timeout(600)
class StagedDeleteTest {
  private static final int PAYERS = 1000;
  private static final int EDGES = 150 * PAYERS;
  private static final String DELETE = "MATCH (m:Merchant {id: $id}) DETACH DELETE m";
  private static final String PAY =
      "MATCH (m:Merchant {id: $id}), (p:Payer {id: 1}) CREATE (p)-[:PAID]->(m) RETURN count(*)";

  @AutoClose private static final TestCluster cluster = TestCluster.start(16);

  @BeforeAll
  static void createPayers() {
    cluster.query("CREATE CONSTRAINT FOR (m:Merchant) REQUIRE m.id IS UNIQUE");
    cluster.query("CREATE CONSTRAINT tills FOR (m:Merchant) REQUIRE m.till IS UNIQUE");
    cluster.query("CREATE CONSTRAINT FOR (p:Payer) REQUIRE p.id IS UNIQUE");
    cluster.query("UNWIND range(1, $n) AS id CREATE (:Payer {id: id})", Map.of("n", PAYERS));
  }

  @Test
  void itEndsAlthoughNewEdgesKeepArriving() {
    Map<String, Object> id = createMerchant(1);
    AtomicBoolean deleted = new AtomicBoolean();
    CompletableFuture<Long> added =
        CompletableFuture.supplyAsync(() -> {
          long edges = 0;
          while (!deleted.get()) {
            edges += cluster.query(PAY, id).getFirst().get(0).asLong();
          }
          return edges;
        });
    SummaryCounters counters;
    try (Session session = cluster.driver().session()) {
      assertThatThrownBy(() -> session.executeWrite(tx -> tx.run(DELETE, id).consume()))
          .hasMessageContaining("auto-commit");
      counters = session.run(DELETE, id).consume().counters();
    } finally {
      deleted.set(true);
    }
    assertThat(counters.nodesDeleted()).isOne();
    assertThat((long) counters.relationshipsDeleted()).isEqualTo(EDGES + 1 + added.join());
    assertNothingIsLeft();
  }

  @Test
  void theNextProxyCompletesItWhenTheFirstDies() {
    Map<String, Object> id = createMerchant(2);
    ProcessHandle proxy = ProcessHandle.of(proxyPid()).orElseThrow();
    try (Driver doomed = GraphDatabase.driver("bolt://127.0.0.1:" + cluster.port())) {
      CompletableFuture<?> delete =
          CompletableFuture.runAsync(() -> doomed.session().run(DELETE, id).consume());
      while (count("MATCH (:Merchant {id: 2})<-[e]-() RETURN count(e)") > EDGES) {
        assertThat(delete).isNotCompletedExceptionally();
      }
      proxy.destroyForcibly();
      assertThatThrownBy(delete::join).as("the delete, which was under way").isNotNull();
    }
    proxy.onExit().join();
    cluster.run("up").succeeded();
    while (count("MATCH (m:Merchant) RETURN count(m)") > 0) {
      assertThat(count("MATCH (p:Payer) RETURN count(p)")).isEqualTo(PAYERS);
    }
    assertNothingIsLeft();
  }

  private static Map<String, Object> createMerchant(int key) {
    Map<String, Object> id = Map.of("id", key);
    cluster.query("CREATE (m:Merchant {id: $id, till: $id})-[:OWNS]->(m)", id);
    for (int batch = 0; batch < EDGES / PAYERS / 25; batch++) {
      cluster.query(
          "MATCH (m:Merchant {id: $id}), (p:Payer) UNWIND range(1, 25) AS i CREATE (p)-[:PAID]->(m)",
          id);
    }
    return id;
  }

  private static void assertNothingIsLeft() {
    assertThat(count("MATCH (m:Merchant) RETURN count(m)")).isZero();
    assertThat(count("MATCH (:Payer)-[e]->() RETURN count(e)")).isZero();
    assertThat(count("CALL keystone.checkConstraint('tills') YIELD entries RETURN entries"))
        .isZero();
  }

  /** A managed transaction, so that it survives the proxy's restart. */
  private static long count(String query) {
    return cluster.driver().executableQuery(query).execute().records().getFirst().get(0).asLong();
  }

  private static long proxyPid() {
    JsonNode proxy =
        cluster
            .status()
            .get("processes")
            .valueStream()
            .filter(process -> process.get("role").asText().equals("proxy"))
            .findFirst()
            .orElseThrow();
    return proxy.get("pid").asLong();
  }
}
