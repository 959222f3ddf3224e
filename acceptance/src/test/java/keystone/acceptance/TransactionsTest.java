package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.Neo4jException;

/** What the proxy adds to plain transactions: keys, idempotency and termination. */
class TransactionsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(16, "--proxies", 2);

  @Test
  void racingRepeatsOfOnePaymentApplyOnce() throws Exception {
    List<String> outcomes = race(32, i -> write("CREATE (:Payment)", "race-" + i % 4));
    assertThat(outcomes).containsOnly("applied", "AlreadyApplied");
    assertThat(outcomes).filteredOn("applied"::equals).hasSize(4);
    assertThat(count("MATCH (p:Payment) RETURN count(p)")).isEqualTo(4);
    assertThat(count("MATCH (n) WHERE size(labels(n)) = 0 RETURN count(n)")).isZero();
  }

  @Test
  void aKeyIsNotUsedUpByATransactionThatFails() {
    assertThat(write("CREATE (:Refund {share: 1 / 0})", "refund")).isEqualTo("ArithmeticError");
    assertThat(write("CREATE (:Refund)", "refund")).isEqualTo("applied");
  }

  @Test
  void aKeyIsDeclaredOnlyOnAnEmptyLabelHoweverWritesRaceIt() throws Exception {
    for (int round = 0; round < 10; round++) {
      String label = "Raced" + round;
      String declare = "CREATE CONSTRAINT FOR (n:" + label + ") REQUIRE n.id IS KEY";
      List<String> outcomes =
          race(4, i -> write(i == 0 ? declare : "CREATE (:" + label + " {id: 1})", label + i));
      long vertices = count("MATCH (n:" + label + ") RETURN count(n)");
      assertThat(vertices)
          .as("%s", outcomes)
          .isEqualTo(outcomes.getFirst().equals("applied") ? 1 : 3);
      assertThat(count("MATCH (n:" + label + " {id: 1}) RETURN count(n)")).isEqualTo(vertices);
    }
  }

  @Test
  void aUniqueConstraintIsMadeOnlyWithoutDuplicatesHoweverWritesRaceIt() throws Exception {
    for (int round = 0; round < 10; round++) {
      String label = "Built" + round;
      String declare = "CREATE CONSTRAINT FOR (n:" + label + ") REQUIRE n.id IS UNIQUE";
      List<String> outcomes =
          race(4, i -> write(i == 0 ? declare : "CREATE (:" + label + " {id: 1})", label + i));
      long vertices = count("MATCH (n:" + label + ") RETURN count(n)");
      assertThat(outcomes.subList(1, 4))
          .isSubsetOf("applied", "ConstraintValidationFailed")
          .filteredOn("applied"::equals)
          .hasSize((int) vertices);
      assertThat(vertices).as("%s", outcomes).isIn(1L, 3L);
      assertThat(outcomes.getFirst())
          .isEqualTo(vertices == 1 ? "applied" : "ConstraintCreationFailed");
      assertThat(count("MATCH (n:" + label + " {id: 1}) RETURN count(n)")).isEqualTo(vertices);
    }
  }

  @Test
  void aTransactionPastTheSizeLimitIsRefusedForGood() {
    assertThatThrownBy(() ->
            cluster.query(
                "UNWIND range(1, 300) AS i CREATE (:Large {text: $text})",
                Map.of("text", "x".repeat(1 << 20))))
        .hasMessageContaining("at most 96 MiB");
    for (String thenRead : List.of("", "WITH DISTINCT n MATCH (n)-[e]->() RETURN count(e)")) {
      String fat =
          "CREATE (n:Large) WITH n UNWIND range(1, 50) AS i CREATE (n)-[:E {text: $text}]->(n) ";
      assertThatThrownBy(() -> cluster.query(fat + thenRead, Map.of("text", "€".repeat(1 << 20))))
          .isInstanceOfSatisfying(
              Neo4jException.class, e -> assertThat(e.code()).endsWith("LimitExceeded"));
    }
    assertThat(count("MATCH (n:Large) RETURN count(n)")).isZero();
  }

  @Test
  void aTransactionCanBeFoundAndTerminated() {
    TransactionConfig tagged = TransactionConfig.builder().withMetadata(Map.of("job", 7)).build();
    try (Driver oneProxy = GraphDatabase.driver("bolt://127.0.0.1:" + cluster.port());
        Session victim = oneProxy.session();
        Session operator = oneProxy.session()) {
      Transaction open = victim.beginTransaction(tagged);
      open.run("CREATE (:Doomed)").consume();
      Map<String, Object> shown =
          operator.run("SHOW TRANSACTIONS WHERE metaData.job = 7").single().asMap();
      assertThat(shown).containsEntry("currentQuery", "CREATE (:Doomed)");
      assertThat(operator.run("TERMINATE TRANSACTIONS $transactionId", shown).single().asMap())
          .containsEntry("message", "Transaction terminated.");
      assertThatThrownBy(open::commit).hasMessageContaining("terminated");
    }
    assertThat(count("MATCH (d:Doomed) RETURN count(d)")).isZero();
  }

  private static long count(String query) {
    return cluster.query(query).getFirst().get(0).asLong();
  }

  /** Returns "applied", or the last word of the error's code. */
  private static String write(String query, String key) {
    TransactionConfig config =
        TransactionConfig.builder().withMetadata(Map.of("idempotencyKey", key)).build();
    try (Session session = cluster.driver().session()) {
      session.run(query, config).consume();
      return "applied";
    } catch (Neo4jException e) {
      return e.code().substring(e.code().lastIndexOf('.') + 1);
    }
  }

  private static List<String> race(int count, IntFunction<String> client) throws Exception {
    List<String> outcomes = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(count)) {
      List<Callable<String>> clients =
          IntStream.range(0, count).<Callable<String>>mapToObj(i -> () -> client.apply(i)).toList();
      for (Future<String> outcome : threads.invokeAll(clients)) {
        outcomes.add(outcome.get());
      }
    }
    return outcomes;
  }
}
