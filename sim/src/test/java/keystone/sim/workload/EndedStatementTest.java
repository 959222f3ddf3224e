package keystone.sim.workload;

import static keystone.proxy.access.Identity.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.query.PreparedStatement;
import keystone.sim.cluster.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement's batches, commands and releases share its termination and its deadline (W19). */
final class EndedStatementTest {
  private static final Map<String, String> SERIALIZABLE = Map.of("isolation", "serializable");
  private static final String ADD = "MATCH (a:A {id: 1}) SET a.n = a.n + 1";
  private static final String BATCHES =
      "UNWIND range(1, 3) AS i CALL (i) { " + ADD + " } IN TRANSACTIONS OF 1 ROW";
  private static final String RELEASE = "MATCH (a:A {id: 2}) SET a.id = -2";
  private static final String BUILD = "CREATE CONSTRAINT u FOR (a:A) REQUIRE a.u IS UNIQUE";
  private static final String CUTOFF = "CALL keystone.expireBefore('E', 'at', 1700000000)";
  private static final String NEW_KEY = "CREATE CONSTRAINT b FOR (b:B) REQUIRE b.id IS KEY";

  /** Less than a round trip, so that every wait is met. */
  private static final Duration STEP = Duration.ofNanos(400_000);

  private final List<Transaction> running = new ArrayList<>();
  private CalmCluster cluster = load();

  @Test
  void aTerminationDuringACommitThatIsThenRefusedCounts() {
    OpenTransaction open = new OpenTransaction(cluster, 1, ANONYMOUS, options(0, SERIALIZABLE));
    open.run("RETURN 1");
    open.run("MATCH (a:A {id: 1}), (b:A {id: 2}) SET b.n = a.n + 1");
    cluster.await(start(0, 0, SERIALIZABLE, ADD));
    running.clear();
    cluster.losesTicks = true;
    CompletableFuture<String> outcome =
        open.start(transaction -> {
          running.add(transaction);
          transaction.commit();
          return "ok";
        });
    cluster.simulation.runFor(Duration.ofMillis(100));
    terminate();
    cluster.losesTicks = false;

    assertThat(cluster.await(outcome)).startsWith("TERMINATED");
    assertThat(cluster.run(0, "MATCH (b:A {id: 2}) RETURN b.n")).isEqualTo("[0]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        ADD + " | MATCH (a:A {id: 1}) RETURN a.n",
        BATCHES + " | MATCH (a:A {id: 1}) RETURN a.n",
        RELEASE + " | MATCH (a:A) WHERE a.id + 0 < 0 RETURN count(a)",
        BUILD + " | SHOW CONSTRAINTS YIELD name WHERE name = 'u' RETURN count(*)",
        NEW_KEY + " | SHOW CONSTRAINTS YIELD name WHERE name = 'b' RETURN count(*)",
        CUTOFF + " | RETURN 1 - COUNT { ()-[:E]->() }"
      })
  void atAnyMomentItsErrorIsTrueAndNothingStaysLocked(String statement, String effects) {
    boolean hasEndedFirst = false;
    // The later waits of a build repeat the earlier ones, so the steps grow.
    for (int steps = 0; !hasEndedFirst; steps += 1 + steps / 8) {
      cluster = load();
      CompletableFuture<String> outcome = start(1, 0, Map.of(), statement);
      cluster.simulation.runFor(STEP.multipliedBy(steps));
      hasEndedFirst = outcome.isDone();
      terminate();
      String answer = cluster.await(outcome);
      cluster.runUntil(() -> isAtRest(cluster.catalog()));

      assertThat(cluster.run(0, effects))
          .as("after %d steps, %s", steps, answer)
          .matches(effectsToldBy(answer, statement.equals(BATCHES) ? 3 : 1));
      if (cluster.catalog().formerKeys().size() > 0 && !answer.isEmpty()) {
        assertThat(answer).contains("stops being the key");
      }
      cluster.run(0, ADD + " CREATE (a)-[:E {at: 1800000000}]->(:B {id: 1})");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {BATCHES, RELEASE, BUILD, NEW_KEY, CUTOFF})
  void whileStorageIsPausedItEndsAtItsDeadline(String statement) {
    for (int steps = 0; steps < 60; steps += 4) {
      cluster = load();
      CompletableFuture<String> outcome = start(1, 1_000, Map.of(), statement);
      cluster.simulation.runFor(STEP.multipliedBy(steps));
      cluster.cluster.storage().forEach(Machine::pause);
      cluster.simulation.runFor(Duration.ofMillis(1_050));

      assertThat(outcome).as("after %d steps", steps).isDone();
    }
  }

  @Test
  void aLaterBatchHasOnlyTheTimeThatIsLeft() {
    Runnable afterBatch = () -> cluster.losesPrepares = _ -> true;
    cluster.cluster.storage().forEach(Machine::pause);
    CompletableFuture<String> outcome =
        cluster.start(
            1,
            options(1_000, Map.of()),
            transaction -> {
              PreparedStatement batches = transaction.prepare(BATCHES);
              transaction.runAndCommit(
                  AlteredStatement.afterEachBatch(batches, afterBatch), Map.of(), _ -> {});
              return "ok";
            });
    cluster.simulation.runFor(Duration.ofMillis(300));
    cluster.cluster.storage().forEach(Machine::resume);
    cluster.simulation.runFor(Duration.ofMillis(750));

    assertThat(outcome)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("committed: 1")
        .withMessageContaining("timeout")
        .withMessageNotContaining("rolled back");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBuildThatOutlastsItsTimeoutIsNotSaidToBeRolledBack(boolean hasKey) {
    Map<String, String> metadata = hasKey ? Map.of("idempotencyKey", "once") : Map.of();
    int builtLater = 0;
    for (int steps = 0; steps < 60; steps += 4) {
      cluster = load();
      CompletableFuture<String> outcome = start(1, 1_000, metadata, BUILD);
      cluster.simulation.runFor(STEP.multipliedBy(steps));
      cluster.cluster.storage().forEach(Machine::pause);
      String answer = cluster.await(outcome);
      cluster.cluster.storage().forEach(Machine::resume);
      cluster.runUntil(() -> isAtRest(cluster.catalog()));

      if (!answer.isEmpty() && cluster.catalog().unique("u") != null) {
        builtLater++;
        assertThat(answer).contains("still being built", "timeout").doesNotContain("rolled back");
      }
    }
    assertThat(builtLater).isPositive();
  }

  /** A pattern for how many of the statement's effects its answer says that there are. */
  private static String effectsToldBy(String answer, int all) {
    if (answer.isEmpty()) {
      return "\\[" + all + "]";
    }
    if (answer.startsWith("OUTCOME_UNKNOWN")) {
      return "\\[[01]]";
    }
    assertThat(answer).startsWith("TERMINATED");
    return answer.contains("committed: ")
        ? "\\[" + answer.replaceAll(".*committed: (\\d).*", "$1") + "]"
        : "\\[0]";
  }

  private static boolean isAtRest(Catalog catalog) {
    return catalog.fences().isEmpty()
        && catalog.locks().isEmpty()
        && catalog.uniques().stream().allMatch(Unique::isReady);
  }

  private static CalmCluster load() {
    CalmCluster fresh = new CalmCluster(2, NodeSettings.withMemory(16 << 20));
    fresh.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    fresh.run(0, "UNWIND range(1, 5) AS id CREATE (:A {id: id, n: 0, u: id})");
    fresh.run(0, "MATCH (a:A {id: 1}) CREATE (a)-[:E {at: 1600000000}]->(a)");
    fresh.run(1, "RETURN 1");
    return fresh;
  }

  /** Gives the statement's rows, or else its failure's code and message. */
  private CompletableFuture<String> start(
      int proxy, long timeoutMillis, Map<String, String> metadata, String statement) {
    running.clear();
    CompletableFuture<String> outcome =
        cluster.start(
            proxy,
            options(timeoutMillis, metadata),
            transaction -> {
              running.add(transaction);
              try {
                return CalmCluster.autoCommit(transaction, statement, Map.of());
              } catch (KeystoneException e) {
                return e.code() + ": " + e.getMessage();
              }
            });
    cluster.runUntil(() -> !running.isEmpty());
    return outcome;
  }

  private void terminate() {
    Transaction transaction = running.getFirst();
    cluster
        .proxy(1)
        .loop()
        .execute(() -> transaction.terminate(new KeystoneException(ErrorCode.TERMINATED, "ended")));
    cluster.simulation.runFor(Duration.ofNanos(1));
  }

  private static TransactionOptions options(long timeoutMillis, Map<String, String> metadata) {
    return new TransactionOptions(false, timeoutMillis, metadata);
  }
}
