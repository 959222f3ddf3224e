package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.CatalogLock;
import keystone.node.replica.NodeSettings;
import keystone.runtime.Fiber;
import keystone.simkit.SimNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each round trip of proxy 0 takes 150 ms, and proxy 1 writes the same vertices more often (I4).
 */
final class SlowUpdateTest {
  private static final String ACCOUNT = "MATCH (a:A {id: 1}) ";
  private static final String SCORE = "SET a.score = a.score + 1";

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(64 << 20));
  private long longestWaitNanos;

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 100) AS i CREATE (:A {id: i, score: 0, seen: 0})");
    cluster.run(
        0, "UNWIND range(1, 99) AS i MATCH (a:A {id: i}), (b:A {id: i + 1}) CREATE (a)-[:T]->(b)");
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));
  }

  @Test
  void itCommitsBesideFrequentWritesThroughAnotherProxy() {
    CompletableFuture<String> update = start(0, ACCOUNT + SCORE);
    touchUntilDone(update, 1);

    assertThat(update).isCompleted();
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[1]");
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(Duration.ofSeconds(2));
    assertThat(cluster.catalog().locks()).isEmpty();
  }

  @Test
  void soDoesOneOfSeveralBusyVertices() {
    CompletableFuture<String> update = start(0, "MATCH (a:A) WHERE a.id <= 5 " + SCORE);
    touchUntilDone(update, 5);

    assertThat(update).isCompleted();
    assertThat(cluster.run(1, "MATCH (a:A) RETURN sum(a.score)")).isEqualTo("[5]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET a.mail = a.mail + 'x'",
        "WITH count(*) AS n MATCH (t:Temp) DETACH DELETE t",
      })
  void soDoesOneThatAlsoDeletesOrGivesUpUniqueValues(String more) {
    cluster.run(1, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.mail IS UNIQUE");
    cluster.run(1, "MATCH (a:A) SET a.mail = toString(a.id) CREATE (a)-[:U]->(:Temp)");
    CompletableFuture<String> update = start(0, "MATCH (a:A) " + SCORE + " " + more);
    touchUntilDone(update, 1);

    assertThat(update).isCompleted();
    assertThat(cluster.run(1, "MATCH (a:A) RETURN sum(a.score)")).isEqualTo("[100]");
  }

  @Test
  void newEdgesAndOtherVerticesDoNotWaitForIt() {
    CompletableFuture<String> update = start(0, afterHops(20));
    reachReservation();
    cluster.run(1, ACCOUNT + "MATCH (b:A {id: 2}) CREATE (b)-[:T]->(a) SET b.seen = 1");
    assertThat(cluster.catalog().locks()).isNotEmpty();
    assertThat(update).isNotDone();
  }

  @Test
  void itReplaysNoOpenTransactionHoweverMuchItReserves() {
    CompletableFuture<Boolean> updated = new CompletableFuture<>();
    CompletableFuture<Boolean> open =
        cluster.start(
            1,
            transaction -> {
              CalmCluster.step(transaction, "RETURN 1", Map.of());
              CalmCluster.step(transaction, ACCOUNT + "RETURN a.seen", Map.of());
              CalmCluster.step(transaction, "CREATE (:A {id: 0})", Map.of());
              Fiber.await(updated);
              transaction.commit();
              return true;
            });
    cluster.simulation.runFor(Duration.ofMillis(100));
    CompletableFuture<String> update = start(0, "MATCH (a:A) " + SCORE);
    touchUntilDone(update, 1);
    assertThat(update).isCompleted();

    updated.complete(true);
    assertThat(cluster.await(open)).isTrue();
  }

  @Test
  void theReservationOfADeadProxyEnds() {
    var _ = start(0, afterHops(20));
    reachReservation();
    cluster.killProxy(0);
    touch(1);
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[0]");
  }

  @Test
  void aReservationLapsesBeforeItsRivalsGiveUp() {
    var _ = start(0, afterHops(20));
    reachReservation();
    cluster.losesPrepares = prepare -> prepare.id().session() == holder();
    touch(1);
    assertThat(Duration.ofNanos(longestWaitNanos))
        .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(11));
  }

  @Test
  void oneThatTakesOverTenSecondsCommitsToo() {
    CompletableFuture<String> update = start(0, afterHops(80));
    touchUntilDone(update, 1);

    assertThat(update).isCompleted();
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score, a.seen > 0")).isEqualTo("[1, true]");
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(Duration.ofSeconds(2));
    assertThat(cluster.catalog().locks()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"REMOVE a.mail | [1, null]", "SET a.mail = a.mail + 1 | [1, 1001]"})
  void alsoIfItRemovesAPropertyOrChangesAUniqueOne(String more, String result) {
    cluster.run(1, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.mail IS UNIQUE");
    cluster.run(1, ACCOUNT + "SET a.mail = 1000");
    CompletableFuture<String> update =
        start(0, ACCOUNT + more + " WITH 0 AS done " + afterHops(80));
    touchUntilDone(update, 1);

    assertThat(update).isCompleted();
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score, a.mail")).isEqualTo(result);
  }

  @Test
  @Tag("known-issue")
  void alsoWhileOthersKeepMakingNames() {
    CompletableFuture<String> update = start(0, afterHops(80));
    for (int i = 0; !update.isDone(); i++) {
      runRival(1, ACCOUNT + "SET a.new" + i + " = 0");
      cluster.simulation.runFor(Duration.ofSeconds(4));
    }

    assumeCommitted(update, "Known issue: no run moves past a new name");
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[1]");
  }

  @Test
  void aLongOneMissesNoChangeOfARowThatItCopies() {
    CompletableFuture<String> update =
        start(
            0,
            ACCOUNT
                + "MATCH (a)-[:T*80]->(b) CREATE (c:B) SET c += [a][0] WITH a, c.seen AS seen SET a.score = seen");
    for (int run = 1; run <= 2; run++) {
      cluster.simulation.runFor(Duration.ofSeconds(10));
      cluster.run(1, ACCOUNT + "SET a.seen = " + run);
    }
    cluster.await(update);

    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[2]");
  }

  /** Each rival also writes the account, so the update must see all that commit before it (I5). */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a.seen                                  | SET a.seen = %d
          a.score                                 | SET a.score = %d
          size(labels([a][0])) - 1                | SET a:L%d
          b.seen                                  | MATCH (b:A {id: 81}) SET b.seen = %d
          properties(b).seen                      | MATCH (b:A {id: 81}) SET b.seen = %d
          COUNT { (a)<-[:T]-() }                  | MATCH (b:A {id: 100}) CREATE (b)-[:T {seen: %d}]->(a)
          COUNT { MATCH (c:A) WHERE c.seen < 0 }  | CREATE (:A {id: 100 + %d, seen: -1})
          COUNT { (:A {id: 102}) } + 1            | CREATE (:A {id: 100 + %d})
          COUNT { (a)-[:NEW2]->() } + 1           | CREATE (a)-[:NEW%d]->(a)
          """)
  void aLongOneMissesNoChangeOfWhatItRead(String rivalsSeen, String rival) {
    cluster.run(1, "MATCH (a:A {id: 100}) SET a:L1:L2, a.other = 0");
    CompletableFuture<String> update =
        start(
            0,
            ACCOUNT
                + "MATCH (a)-[:T*80]->(b) SET a.score = 0 * a.score + 10 * ("
                + rivalsSeen
                + ")");
    for (int run = 1; run <= 2; run++) {
      cluster.simulation.runFor(Duration.ofSeconds(10));
      cluster.run(1, ACCOUNT + rival.formatted(run) + " SET a.other = 1");
    }
    cluster.await(update);

    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[20]");
  }

  /** In an overload, a quick statement's runs take as long. */
  @Test
  void oneThatKeepsLosingLongRunsMayBeRetried() {
    CompletableFuture<String> update = start(0, beforeHops(80));
    int increments = incrementUntilDone(1, update);

    assertThat(update).isDone();
    assertConflict(update);
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[" + increments + "]");
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "1, true"})
  void aLongOneCommitsIfItReadsWhatKeepsChangingNearItsEnd(int rivalsProxy, boolean explicit) {
    CompletableFuture<String> update =
        explicit ? startExplicit(afterHops(80)) : start(0, afterHops(80));
    int increments = incrementUntilDone(rivalsProxy, update);

    assertThat(update).isCompleted();
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[" + (increments + 1) + "]");
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(Duration.ofSeconds(3));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.catalog().locks()).isEmpty();
  }

  @Test
  @Tag("known-issue")
  void aLongOneCommitsThoughWhatItReadsFirstKeepsChanging() {
    CompletableFuture<String> update = start(0, beforeHops(80));
    int increments = incrementUntilDone(1, update);

    assumeCommitted(update, "Known issue: no writer is kept waiting for so long an update");
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[" + (increments + 1) + "]");
  }

  @Test
  void aLongOneMayLoseTwiceByChance() {
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(300).toNanos(), 0));
    CompletableFuture<String> update = start(0, afterHops(80));
    for (int seconds : List.of(5, 30)) {
      cluster.simulation.runFor(Duration.ofSeconds(seconds));
      touch(1);
    }
    cluster.await(update);
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score")).isEqualTo("[1]");
  }

  /** An explicit transaction's commit loses at once, and so takes a turn for a long replay. */
  @ParameterizedTest
  @CsvSource({
    "99, false, false",
    "99, true, false",
    "99, false, true",
    "99, true, true",
    "50, false, true",
    "50, true, true"
  })
  void aLongOneKeepsNoUpdateOnItsProxyWaitingForOverTenSeconds(
      int hops, boolean explicit, boolean commits) {
    String statement = commits ? afterHops(hops) : beforeHops(hops);
    CompletableFuture<String> update = explicit ? startExplicit(statement) : start(0, statement);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    touch(1);
    long longestNanos = 0;
    List<CompletableFuture<String>> increments = new ArrayList<>();
    while (!update.isDone()) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
      long startNanos = cluster.simulation.nowNanos();
      List<CompletableFuture<String>> rivals =
          List.of(start(0, ACCOUNT + SCORE), start(0, ACCOUNT + SCORE));
      increments.addAll(rivals);
      for (int tenths = 0; !rivals.stream().allMatch(CompletableFuture::isDone); tenths++) {
        if (hops == 50 && tenths == 30) {
          // The update has its turn, loses even so, and goes on to a lock.
          var _ = start(1, ACCOUNT + "SET a.seen = timestamp()");
        }
        cluster.simulation.runFor(Duration.ofMillis(100));
      }
      longestNanos = Math.max(longestNanos, cluster.simulation.nowNanos() - startNanos);
    }

    assertThat(increments).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(Duration.ofNanos(longestNanos)).isPositive().isLessThan(Duration.ofSeconds(12));
    if (commits) {
      assertThat(update).isCompleted();
    } else {
      assertConflict(update);
    }
    assertThat(cluster.run(1, ACCOUNT + "RETURN a.score"))
        .isEqualTo("[" + (increments.size() + (commits ? 1 : 0)) + "]");
  }

  private CompletableFuture<String> startExplicit(String statement) {
    return cluster.start(
        0,
        transaction -> {
          String rows = CalmCluster.step(transaction, statement, Map.of());
          transaction.commit();
          return rows;
        });
  }

  private void assumeCommitted(CompletableFuture<String> update, String issue) {
    if (update.isCompletedExceptionally()) {
      assertConflict(update);
    }
    assumeTrue(!update.isCompletedExceptionally(), issue);
  }

  private void assertConflict(CompletableFuture<String> update) {
    assertThatThrownBy(() -> cluster.await(update))
        .cause()
        .isInstanceOfSatisfying(
            KeystoneException.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT));
  }

  private static String afterHops(int hops) {
    return ACCOUNT + "MATCH (a)-[:T*" + hops + "]->(b) SET a.score = a.score + 1 + b.seen";
  }

  /** Where its hops start depends on the score. */
  private static String beforeHops(int hops) {
    return ACCOUNT + "MATCH (:A {id: sign(a.score + 1)})-[:T*" + hops + "]->(b) " + SCORE;
  }

  private long holder() {
    return cluster.catalog().locks().stream().mapToLong(CatalogLock::worker).findAny().orElse(0);
  }

  private void reachReservation() {
    for (int i = 0; i < 1_000 && holder() == 0; i++) {
      var _ = start(1, ACCOUNT + "SET a.seen = timestamp()");
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
    assertThat(holder()).isPositive();
  }

  private void touchUntilDone(CompletableFuture<String> update, int vertices) {
    for (int i = 0; i < 1_000 && !update.isDone(); i++) {
      touch(1 + i % vertices);
      cluster.simulation.runFor(Duration.ofMillis(50 / vertices));
    }
    cluster.simulation.runFor(Duration.ofSeconds(1));
  }

  private int incrementUntilDone(int proxy, CompletableFuture<String> update) {
    int increments = 0;
    for (; increments < 1_000 && !update.isDone(); increments++) {
      runRival(proxy, ACCOUNT + SCORE);
      cluster.simulation.runFor(Duration.ofMillis(50));
    }
    return increments;
  }

  private void touch(int id) {
    runRival(1, "MATCH (a:A {id: " + id + "}) SET a.seen = timestamp()");
  }

  private void runRival(int proxy, String statement) {
    long startNanos = cluster.simulation.nowNanos();
    cluster.run(proxy, statement);
    longestWaitNanos = Math.max(longestWaitNanos, cluster.simulation.nowNanos() - startNanos);
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return cluster.start(
        proxy, transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }
}
