package keystone.acceptance.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;
import org.neo4j.driver.Value;
import org.neo4j.driver.Values;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.summary.Plan;

/**
 * Indexes on a real cluster. Each lookup is compared, in one transaction, with the same question
 * asked in a way that no index can serve.
 */
@Timeout(600)
final class IndexesTest {
  private static final int CARDS = 20_000;
  private static final int SCORES = 500;
  private static final String SCORE_INDEX = "CREATE INDEX scores FOR (c:Card) ON (c.score)";
  private static final String AMOUNT_INDEX =
      "CREATE INDEX amounts FOR ()-[p:PAID]-() ON (p.amount)";

  /** In each, {@code %1$s} is where a function can hide a property from the planner. */
  private static final List<String> QUESTIONS =
      List.of(
          "MATCH (c:Card) WHERE %1$s(c.score) = $x RETURN c.id ORDER BY c.id",
          "MATCH (c:Card) WHERE %1$s(c.score) IN [$x + 0.0, 'high', null] RETURN c.id ORDER BY c.id",
          "MATCH (c:Card) WHERE $x <= %1$s(c.score) < $x + 3 RETURN c.id ORDER BY c.id",
          "MATCH (c:Card) WHERE %1$s(c.score) STARTS WITH 'hi' RETURN c.id ORDER BY c.id",
          "MATCH (c:Card) WHERE %1$s(c.score) < $x RETURN c.id ORDER BY %1$s(c.score) DESC, c.id LIMIT 5",
          "MATCH (c:Card) WHERE %1$s(c.score) >= $x RETURN c.id ORDER BY %1$s(c.score), c.id LIMIT 50",
          "MATCH (c:Card) RETURN c.id ORDER BY %1$s(c.score) DESC, c.id LIMIT 60",
          "MATCH (a)-[p:PAID]->() WHERE %1$s(p.amount) > $x RETURN a.id ORDER BY %1$s(p.amount), a.id LIMIT 50",
          "MATCH (a)-[p:PAID]->(b) WHERE %1$s(p.amount) = $x RETURN a.id, b.id ORDER BY a.id, b.id");

  private static final List<String> WRITES =
      List.of(
          "MATCH (c:Card {id: $id}) SET c.score = $x",
          "MATCH (c:Card {id: $id}) SET c.score = CASE $x % 3 WHEN 0 THEN 'high' WHEN 1 THEN $x + 0.0 END",
          "MATCH (c:Card {id: $id}) DETACH DELETE c",
          "MERGE (c:Card {id: $id}) ON CREATE SET c.score = $x",
          "MATCH (a:Card {id: $id}), (b:Card {id: $x}) CREATE (a)-[:PAID {amount: $x}]->(b)",
          "MATCH (:Card {id: $id})-[p:PAID]->() SET p.amount = $x");

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(32);

  private final Random random = new Random(1);

  @BeforeAll
  static void importCards(@TempDir Path folder) throws IOException {
    Path cards = folder.resolve("cards.csv");
    Path payments = folder.resolve("payments.csv");
    Files.write(cards, lines("id,score", id -> id + "," + id % SCORES));
    Files.write(
        payments, lines("from,to,amount", id -> id + "," + id * 7 % CARDS + "," + id % SCORES));
    CLUSTER
        .run("import", "--nodes", "Card=" + cards, "--edges", "PAID:Card:Card=" + payments)
        .succeeded();
  }

  @AfterEach
  void dropIndexes() {
    CLUSTER.query("DROP INDEX scores IF EXISTS");
    CLUSTER.query("DROP INDEX amounts IF EXISTS");
    CLUSTER.query("DROP INDEX serials IF EXISTS");
  }

  @Test
  void anIndexIsListedPlannedAndDropped() {
    String lookup = "EXPLAIN MATCH (c:Card {score: 7}) RETURN c.id";
    assertThat(operators(lookup)).contains("NodeByLabelScan");

    CLUSTER.query(SCORE_INDEX);
    CLUSTER.query(AMOUNT_INDEX);
    CLUSTER.query("CREATE INDEX IF NOT EXISTS FOR (c:Card) ON (c.score)");
    CLUSTER.query("CALL db.awaitIndexes()");

    assertThat(
            rows(
                CLUSTER.query(
                    "SHOW INDEXES YIELD * WHERE owningConstraint IS NULL"
                        + " RETURN name, state, populationPercent, entityType ORDER BY name")))
        .containsExactly(
            List.of("amounts", "ONLINE", 100.0, "RELATIONSHIP"),
            List.of("scores", "ONLINE", 100.0, "NODE"));
    assertThat(operators(lookup)).contains("NodeIndexSeek");
    assertThat(operators("EXPLAIN MATCH (:Card)-[p:PAID]->() WHERE p.amount > 7 RETURN count(*)"))
        .contains("RelationshipIndexSeek");
    assertFails(SCORE_INDEX, "EquivalentSchemaRuleAlreadyExists");

    CLUSTER.query("DROP INDEX scores");

    assertThat(operators(lookup)).contains("NodeByLabelScan");
    assertFails("DROP INDEX scores", "IndexDropFailed");
    assertFails("CALL db.awaitIndex('scores')", "IndexNotFound");
  }

  /** No entry is missing, and none outlives its vertex, though a host fails during the build. */
  @Test
  void lookupsEqualScansWhileABuildRacesWritesAndANodeDies() {
    AtomicBoolean writing = new AtomicBoolean(true);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> write(writing), work -> Thread.ofPlatform().start(work));
    try {
      CLUSTER.query(SCORE_INDEX);
      CLUSTER.query(AMOUNT_INDEX);
      kill("storage-1");
      compare(2);
      CLUSTER.query("CALL db.awaitIndexes()");
      compare(4);
      CLUSTER.run("up").succeeded();
      compare(4);
    } finally {
      writing.set(false);
    }
    writer.join();
    compare(4);
  }

  @Test
  void importedValuesAreFoundAtOnceAndSoonLocated(@TempDir Path folder) throws IOException {
    CLUSTER.query("CREATE CONSTRAINT FOR (t:Till) REQUIRE t.id IS UNIQUE");
    CLUSTER.query("CREATE INDEX serials FOR (t:Till) ON (t.serial)");
    CLUSTER.query("CALL db.awaitIndexes()");
    String lookup = "MATCH (t:Till {serial: 's7'}) RETURN t.id";
    assertThat(CLUSTER.query(lookup)).isEmpty();

    Path tills = Files.write(folder.resolve("tills.csv"), lines("id,serial", id -> id + ",s" + id));
    CLUSTER.run("import", "--nodes", "Till=" + tills).succeeded();
    do {
      assertThat(rows(CLUSTER.query(lookup))).containsExactly(List.of(7L));
    } while (requestsOf(lookup) > 2);
  }

  @Test
  void aBuildThatIsDroppedHoldsUpNeitherItsWaitersNorTheNext() {
    CLUSTER.query(SCORE_INDEX);
    CompletableFuture<?> waiter =
        CompletableFuture.runAsync(() -> CLUSTER.query("CALL db.awaitIndexes()"));
    CLUSTER.query("DROP INDEX scores");
    waiter.join();

    CLUSTER.query(SCORE_INDEX);
    CLUSTER.query("CALL db.awaitIndex('scores')");

    compare(1);
  }

  private static void write(AtomicBoolean writing) {
    Random random = new Random(2);
    try (Session session = CLUSTER.driver().session()) {
      while (writing.get()) {
        String write = WRITES.get(random.nextInt(WRITES.size()));
        // Few ids, so that deleted keys are soon created again.
        Map<String, Object> parameters = Map.of("id", random.nextInt(40), "x", random.nextInt(40));
        session.executeWrite(transaction -> transaction.run(write, parameters).consume());
      }
    }
  }

  private void compare(int rounds) {
    try (Session session = CLUSTER.driver().session()) {
      for (int round = 0; round < rounds; round++) {
        Map<String, Object> parameters = Map.of("x", 1 + random.nextInt(39));
        for (String question : QUESTIONS) {
          List<List<List<Object>>> answers =
              session.executeRead(transaction ->
                  Stream.of("", "coalesce")
                      .map(hiding ->
                          rows(transaction.run(question.formatted(hiding), parameters).list()))
                      .toList());
          assertThat(answers.getFirst())
              .as("%s with %s", question, parameters)
              .isEqualTo(answers.getLast());
          assertThat(question.contains("STARTS") || !answers.getFirst().isEmpty())
              .as("%s finds something", question)
              .isTrue();
        }
      }
    }
  }

  private static void kill(String name) {
    JsonNode process =
        CLUSTER
            .status()
            .path("processes")
            .valueStream()
            .filter(each -> each.path("name").asText().equals(name))
            .findAny()
            .orElseThrow();
    ProcessHandle handle = ProcessHandle.of(process.path("pid").asLong()).orElseThrow();
    handle.destroyForcibly();
    handle.onExit().join();
  }

  private static long requestsOf(String statement) {
    try (Session session = CLUSTER.driver().session()) {
      return requestsOf(session.run("PROFILE " + statement).consume().profile());
    }
  }

  private static long requestsOf(Plan plan) {
    return plan.arguments().getOrDefault("NodesAsked", Values.value(0)).asLong()
        + plan.children().stream().mapToLong(IndexesTest::requestsOf).sum();
  }

  private static List<String> operators(String explain) {
    try (Session session = CLUSTER.driver().session()) {
      return operators(session.run(explain).consume().plan()).toList();
    }
  }

  private static Stream<String> operators(Plan plan) {
    return Stream.concat(
        Stream.of(plan.operatorType()), plan.children().stream().flatMap(IndexesTest::operators));
  }

  private static List<List<Object>> rows(List<Record> records) {
    return records.stream()
        .map(record -> record.values().stream().map(Value::asObject).toList())
        .toList();
  }

  private static List<String> lines(String header, IntFunction<String> row) {
    return Stream.concat(Stream.of(header), IntStream.range(0, CARDS).mapToObj(row)).toList();
  }

  private static void assertFails(String statement, String code) {
    assertThatThrownBy(() -> CLUSTER.query(statement))
        .isInstanceOfSatisfying(Neo4jException.class, e -> assertThat(e.code()).endsWith(code));
  }
}
