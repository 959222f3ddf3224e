package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static keystone.sim.workload.CalmCluster.step;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import keystone.proxy.transaction.Transaction;
import keystone.runtime.Fiber;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T7. Proxy 0 writes, and proxy 1 reads. */
final class EarlyReadTest {
  private static final String PAYEE =
      "MATCH (:Account {id: 1})-[e:PAID]->(b:Account) RETURN e.n, b.n";
  private static final String SET_PAYEE = "MATCH (b:Account {id: 5}) SET b.n = 1";
  private static final Duration A_WHILE = Duration.ofMillis(100);

  private final CalmCluster cluster = new CalmCluster(16);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (:Account {id: 1, n: 0})-[:PAID {n: 0}]->(:Account {id: 5, n: 0})");
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.run(1, "RETURN 1");
    cluster.messages.clear();
  }

  @Test
  void everyHopLeavesBeforeTheVersionComesButNoRowDoes() {
    List<Object> rows = new ArrayList<>();
    CompletableFuture<?> done =
        startWithoutVersion(transaction ->
            transaction.runAndCommit(transaction.prepare(PAYEE), Map.of(), rows::add));
    assertThat(reads()).hasSize(2);
    assertThat(rows).isEmpty();
    finish(done);
    assertThat(rows).hasSize(1);
    assertThat(reads()).hasSize(2);
  }

  @Test
  void anExplicitTransactionStartsEarlyOnceItsStatementHasComeAlone() {
    CompletableFuture<String> first = startWithoutVersion(EarlyReadTest::alone);
    assertThat(reads()).isEmpty();
    finish(first);
    cluster.messages.clear();
    CompletableFuture<String> second = startWithoutVersion(EarlyReadTest::alone);
    assertThat(reads()).hasSize(2);
    assertThat(finish(second)).isEqualTo("[0, 0]");
    assertThat(reads()).hasSize(2);
  }

  @Test
  void itSeesWhatAnotherProxyHasJustCommittedAtAnyHop() {
    cluster.runUnheard("MATCH (:Account {id: 1})-[e:PAID]->() SET e.n = 1");
    assertThat(cluster.run(1, PAYEE)).isEqualTo("[1, 0]");
    cluster.runUnheard(SET_PAYEE);
    assertThat(cluster.run(1, PAYEE)).isEqualTo("[1, 1]");
  }

  @Test
  void itSeesACommitThatWasPendingAndIsForgottenBeforeTheVersionComes() {
    cluster.losesOutcomes = true;
    cluster.runUnheard(SET_PAYEE);
    CompletableFuture<String> read = startWithoutVersion(EarlyReadTest::payee);
    cluster.losesOutcomes = false;
    cluster.simulation.runFor(Duration.ofMillis(700));
    assertThat(finish(read)).isEqualTo("[0, 1]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15})
  void aWriteBetweenAnEarlyHopAndTheVersionIsSeenWhole(int secondsOfFlushing) {
    cluster.runUnheard(SET_PAYEE);
    CompletableFuture<String> read = startWithoutVersion(EarlyReadTest::payee);
    cluster.run(0, "MATCH (:Account {id: 1})-[e:PAID]->(b) SET e.n = 2, b.n = 2");
    keepFlushing(secondsOfFlushing);
    assertThat(finish(read)).isEqualTo("[2, 2]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aCopyThatHasLeftItsSetIsNotBelieved(int node) {
    cluster.losesTicks = true;
    cluster.strand(node);
    cluster.run(0, "MATCH (:Account {id: 1})-[e:PAID]->(b) SET e.n = 2, b.n = 2");
    List<CompletableFuture<String>> reads = new ArrayList<>();
    // Enough at once that they are spread over every replica.
    for (int i = 0; i < 100; i++) {
      reads.add(cluster.start(1, EarlyReadTest::payee));
    }
    cluster.simulation.runFor(A_WHILE);
    assertThat(reads.stream().map(this::finish)).containsOnly("[2, 2]");
  }

  @Test
  void aSecondStatementSeesAllThatWasAcknowledgedAndLosesNoUpdate() {
    cluster.await(cluster.start(1, EarlyReadTest::alone));
    cluster.runUnheard("MATCH (a:Account {id: 1}) SET a.n = 7");
    String increment = "MATCH (a:Account {id: 1}) SET a.n = a.n + 1 RETURN a.n";
    CompletableFuture<String> rows =
        startWithoutVersion(transaction -> {
          String seen = step(transaction, PAYEE, Map.of()) + step(transaction, increment, Map.of());
          transaction.commit();
          return seen;
        });
    assertThat(finish(rows)).isEqualTo("[0, 0][8]");
  }

  @Test
  void aSecondStatementNeverReadsAnotherSnapshotThanTheFirst() {
    cluster.await(cluster.start(1, EarlyReadTest::alone));
    CompletableFuture<String> rows =
        startWithoutVersion(
            transaction -> step(transaction, PAYEE, Map.of()) + step(transaction, PAYEE, Map.of()));
    cluster.run(0, SET_PAYEE);
    assertThatThrownBy(() -> finish(rows)).hasMessageContaining("retry");
  }

  @Test
  void norDoesItOverwriteWhatTheFirstHasMissed() {
    cluster.await(cluster.start(1, EarlyReadTest::alone));
    CompletableFuture<String> rows =
        startWithoutVersion(transaction -> {
          String seen = step(transaction, PAYEE, Map.of());
          step(transaction, "MATCH (b:Account {id: 5}) SET b.n = 10", Map.of());
          transaction.commit();
          return seen;
        });
    cluster.run(0, SET_PAYEE);
    assertThatThrownBy(() -> finish(rows)).hasMessageContaining("retry");
  }

  @Test
  void aSecondStatementMayComeLongAfterAFlush() {
    cluster.await(cluster.start(1, EarlyReadTest::alone));
    cluster.runUnheard("CREATE (:Account {id: 9})");
    CompletableFuture<String> rows =
        cluster.start(
            1,
            transaction -> {
              String first = step(transaction, PAYEE, Map.of());
              Fiber.sleep(Duration.ofSeconds(80).toNanos());
              return first + step(transaction, PAYEE, Map.of());
            });
    cluster.simulation.runFor(A_WHILE);
    cluster.run(0, SET_PAYEE);
    keepFlushing(75);
    assertThat(cluster.await(rows)).isEqualTo("[0, 0][0, 0]");
  }

  @Test
  void rowsThatAreTooManyToHoldAreStreamedFromOneSnapshot() {
    String many = PAYEE.replace("RETURN", "UNWIND range(1, 20000) AS i RETURN");
    CompletableFuture<String> rows =
        startWithoutVersion(transaction -> autoCommit(transaction, many, Map.of()));
    cluster.run(0, SET_PAYEE);
    assertThat(finish(rows)).isEqualTo("[0, 1]".repeat(20_000));
  }

  @Test
  void itKnowsNamesThatHaveJustBeenMade() {
    cluster.runUnheard("MATCH (b:Account {id: 5}) SET b.fresh = true");
    assertThat(cluster.run(1, "MATCH (b:Account {id: 5}) RETURN b.fresh")).isEqualTo("[true]");
  }

  @Test
  void rightsThatHaveJustEndedDoNotServe() {
    cluster.runUnheard(
        "CALL keystone.setUser('ana', {password: 'a long password', role: 'admin'})");
    assertThatThrownBy(() -> cluster.run(1, PAYEE)).hasMessageContaining("users have changed");
  }

  @Test
  void anErrorIsReportedOnlyIfTheDataBehindItIsCurrent() {
    String inverse = "MATCH (b:Account {id: 5}) RETURN 1 / b.n";
    assertThatThrownBy(() -> cluster.run(1, inverse)).hasMessageContaining("zero");
    cluster.runUnheard("CREATE (:Account {id: 9, other: 4})");
    assertThat(cluster.run(1, "OPTIONAL MATCH (b:Account {id: 9}) RETURN 8 / coalesce(b.other, 0)"))
        .isEqualTo("[2]");
  }

  private static String payee(Transaction transaction) {
    return autoCommit(transaction, PAYEE, Map.of());
  }

  private static String alone(Transaction transaction) {
    String rows = step(transaction, PAYEE, Map.of());
    transaction.commit();
    return rows;
  }

  /** Lets some work on proxy 1 get as far as it can while no version comes. */
  private <T> CompletableFuture<T> startWithoutVersion(Function<Transaction, T> work) {
    cluster.losesTicks = true;
    CompletableFuture<T> result = cluster.start(1, work);
    cluster.simulation.runFor(A_WHILE);
    assertThat(result).isNotDone();
    return result;
  }

  /** Writes enough to have every partition flushed as far as it may be, every five seconds. */
  private void keepFlushing(int seconds) {
    for (int round = 1; round <= seconds / 5; round++) {
      cluster.run(0, "UNWIND range(1, 400) AS i CREATE (:Account {id: " + 1000 * round + " + i})");
      cluster.simulation.runFor(Duration.ofSeconds(5));
    }
  }

  private <T> T finish(CompletableFuture<T> work) {
    cluster.losesTicks = false;
    return cluster.await(work);
  }

  private List<?> reads() {
    return cluster.messages.stream().filter(Read.class::isInstance).toList();
  }
}
