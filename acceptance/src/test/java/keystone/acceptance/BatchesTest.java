package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.NotificationSeverity;
import org.neo4j.driver.Result;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.summary.GqlStatusObject;

/** {@code CALL { } IN TRANSACTIONS}, and warnings of unknown names, through the Java driver. */
class BatchesTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(8);

  @Test
  void batchesBesideEachOtherLoseNoUpdate() {
    CLUSTER.query("UNWIND range(1, 20) AS i CREATE (:Counter {n: 0})");
    IntStream.range(0, 4)
        .parallel()
        .forEach(_ ->
            CLUSTER.query(
                "UNWIND range(1, 10) AS round MATCH (c:Counter) CALL (c) { SET c.n = c.n + 1 } IN TRANSACTIONS OF 7 ROWS"));
    assertThat(CLUSTER.query("MATCH (c:Counter) RETURN DISTINCT c.n"))
        .extracting(row -> row.get(0).asInt())
        .containsExactly(40);
  }

  @Test
  void aVertexThatAnotherClientDeletesGetsNoEdge() {
    CLUSTER.query("UNWIND range(1, 200) AS i CREATE (:Doomed {i: i})");
    CompletableFuture<?> deletes =
        CompletableFuture.runAsync(() ->
            CLUSTER.query(
                "MATCH (d:Doomed) WITH d ORDER BY d.i DESC CALL (d) { DETACH DELETE d } IN TRANSACTIONS OF 5 ROWS"));
    CLUSTER.query(
        "MATCH (d:Doomed) WITH d ORDER BY d.i CALL (d) { CREATE (:Note)-[:ON]->(d) } IN TRANSACTIONS OF 5 ROWS ON ERROR CONTINUE");
    deletes.join();
    assertThat(CLUSTER.query("MATCH (:Note)-[e:ON]->() RETURN e")).isEmpty();
  }

  @Test
  void aFailureSaysHowManyBatchesStay() {
    assertThatThrownBy(() ->
            CLUSTER.query(
                "UNWIND [4, 2, 0, 1] AS i CALL (i) { CREATE (:Part {n: 4 / i}) } IN TRANSACTIONS OF 1 ROW"))
        .hasMessageStartingWith("Transactions committed: 2.");
    assertThat(CLUSTER.query("MATCH (p:Part) RETURN p")).hasSize(2);
  }

  @Test
  void countersCoverEveryBatchAndLaterClausesSeeThem() {
    try (Session session = CLUSTER.driver().session()) {
      Result result =
          session.run(
              "UNWIND range(1, 2500) AS i CALL (i) { CREATE (:Row {i: i}) } IN TRANSACTIONS WITH count(*) AS rows MATCH (r:Row) RETURN count(r)");
      assertThat(result.single().get(0).asInt()).isEqualTo(2500);
      assertThat(result.consume().counters().nodesCreated()).isEqualTo(2500);
    }
  }

  @Test
  void anExplicitTransactionIsRefused() {
    try (Session session = CLUSTER.driver().session();
        Transaction transaction = session.beginTransaction()) {
      assertThatExceptionOfType(Neo4jException.class)
          .isThrownBy(
              () -> transaction.run("CALL () { CREATE (:Never) } IN TRANSACTIONS").consume())
          .withMessageContaining("auto-commit");
    }
    assertThat(CLUSTER.query("MATCH (n:Never) RETURN n")).isEmpty();
  }

  @Test
  void namesThatNothingHasAreWarnedOf() {
    CLUSTER.query("CREATE (:Known:Second {real: 1})-[:LINK]->(:Known)");
    String typos = "MATCH (a:Knwon)-[:LNIK]->(b:Known) WHERE b.rael = 1 RETURN a.real";
    SessionConfig usual = SessionConfig.defaultConfig();
    assertThat(warnings(typos, usual)).containsExactlyInAnyOrder("01N50", "01N51", "01N52");
    assertThat(
            warnings("WITH {any: 1} AS m MATCH (a:Second)-[:LINK]->() RETURN a.real, m.any", usual))
        .isEmpty();
    assertThat(
            warnings(
                "MERGE (a:Made {made: 1}) SET a:Added, a += {later: 2} RETURN a.later, a:Added",
                usual))
        .isEmpty();
    assertThat(
            warnings(
                typos,
                SessionConfig.builder()
                    .withMinimumNotificationSeverity(NotificationSeverity.OFF)
                    .build()))
        .isEmpty();
  }

  private static List<String> warnings(String statement, SessionConfig config) {
    try (Session session = CLUSTER.driver().session(config)) {
      return session.run(statement).consume().gqlStatusObjects().stream()
          .map(GqlStatusObject::gqlStatus)
          .filter(status -> status.startsWith("01"))
          .toList();
    }
  }
}
