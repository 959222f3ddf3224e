package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.step;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.access.Identity;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge that would expire as it is written is refused, or else counted. */
final class LateWriteTest {
  private static final String COUNT = "MATCH ()-[e:T]->() RETURN count(e)";
  private static final String OLD = "timestamp() - 7200000";
  private static final String RETAIN =
      "CALL keystone.setRetention('T', 'ts', duration('%s'), {unit: 'milliseconds', dropLateEdges: %s})";
  private static final String EXPIRE =
      "CALL keystone.expireBefore('T', 'ts', timestamp() - 3600000, {dropLateEdges: %s})";
  private static final String RULE =
      "CALL keystone.retentions() YIELD dropLateEdges RETURN dropLateEdges";
  private static final String ADD = "CREATE ()-[:T {ts: %s}]->()";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:A) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (:A {id: 1})-[:T {ts: timestamp(), n: 1}]->(:A {id: 2})");
  }

  static List<String> routes() {
    return List.of(
        "CREATE ()-[:T {ts: %s}]->()",
        "MATCH (a:A {id: 1}) MERGE (a)-[:T {ts: %s}]->(a)",
        "MATCH (a:A {id: 1}) MERGE (a)-[e:T]->(a) ON CREATE SET e.ts = %s",
        "MATCH ()-[e:T]->() SET e.ts = %s",
        "MATCH ()-[e:T]->() SET e = {ts: %s}",
        "MATCH ()-[e:T]->() SET e += {ts: %s} SET e.n = 2",
        "FOREACH (i IN [1] | CREATE ()-[:T {ts: %s}]->())",
        "CREATE (a:A)-[:T {ts: %s}]->(a) SET a.id = 3",
        "UNWIND [1] AS i CALL (i) { CREATE ()-[:T {ts: %s}]->() } IN TRANSACTIONS");
  }

  @ParameterizedTest
  @MethodSource("routes")
  void everyRouteIsRefusedUnlessLateEdgesMayBeDropped(String write) {
    cluster.run(0, RETAIN.formatted("PT1H", false));
    assertThatThrownBy(() -> cluster.run(1, write.formatted(OLD)))
        .hasMessageContaining("before the cutoff");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");

    cluster.run(0, RETAIN.formatted("PT1H", true));
    assertThatThrownBy(() -> cluster.run(1, write.formatted("timestamp() / 1000")))
        .hasMessageContaining("looks like seconds");
    assertThat(lateEdges(write.formatted(OLD))).isOne();
  }

  @ParameterizedTest
  @MethodSource("routes")
  void soItIsUnderACutoffAlone(String write) {
    cluster.run(0, EXPIRE.formatted(false));
    assertThatThrownBy(() -> cluster.run(1, write.formatted(OLD)))
        .hasMessageContaining("before the cutoff");

    cluster.run(0, EXPIRE.formatted(true));
    assertThatThrownBy(() -> cluster.run(1, write.formatted("timestamp() / 1000")))
        .hasMessageContaining("looks like seconds");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
    assertThat(lateEdges(write.formatted(OLD))).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetentionThatEndsLeavesItsRule(boolean dropsLate) {
    cluster.run(0, EXPIRE.formatted(!dropsLate));
    cluster.run(0, RETAIN.formatted("PT1H", dropsLate));
    cluster.run(0, "CALL keystone.setRetention('T', 'ts', null)");
    cluster.run(0, "CALL keystone.setTimeProperty('T', 'ts', 60)");
    assertThat(cluster.run(1, RULE)).isEqualTo("[" + dropsLate + "]");
    assertThat(cluster.outcome(1, Identity.ANONYMOUS, ADD.formatted(OLD)).isEmpty())
        .isEqualTo(dropsLate);
  }

  @Test
  void aCutoffFromBeforeTheUpgradeRefusesOnlyAnotherUnitUntilItIsRaised() {
    CalmCluster old = CalmCluster.ofSecondLevel(4);
    String expire = "CALL keystone.expireBefore('T', 'ts', timestamp() - 3600000)";
    old.run(0, expire);
    assertThatThrownBy(() -> old.run(1, ADD.formatted("timestamp() / 1000")))
        .hasMessageContaining("looks like seconds");
    old.run(1, ADD.formatted(OLD));

    old.finalizeUpgrade();
    assertThat(old.run(1, RULE)).isEqualTo("[true]");
    old.run(0, expire);
    assertThatThrownBy(() -> old.run(1, ADD.formatted(OLD)))
        .hasMessageContaining("before the cutoff");
  }

  @Test
  void everyKindOfTimeIsJudged() {
    cluster.run(0, RETAIN.formatted("PT1H", false));
    Map.of(
            "date() - duration('P2D')",
            "before the cutoff",
            "localdatetime() - duration('PT2H')",
            "before the cutoff",
            "datetime() - duration('PT2H')",
            "before the cutoff",
            OLD + " + 0.5",
            "before the cutoff",
            "timestamp() * 1000",
            "looks like microseconds",
            "toString(datetime())",
            "can never expire")
        .forEach((time, why) ->
            assertThatThrownBy(() -> cluster.run(1, "CREATE ()-[:T {ts: " + time + "}]->()"))
                .hasMessageContaining(why));
    cluster.run(1, "UNWIND [date(), localdatetime(), null] AS ts CREATE ()-[:T {ts: ts}]->()");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[4]");
  }

  @Test
  void onlyTheTimeAtTheStatementsEndCounts() {
    cluster.run(0, RETAIN.formatted("PT1H", false));
    assertThat(lateEdges("CREATE ()-[e:T {ts: 0}]->() SET e.ts = timestamp()")).isZero();
    assertThat(lateEdges("CREATE ()-[e:T {ts: 0}]->() DELETE e")).isZero();
    assertThat(cluster.run(1, COUNT)).isEqualTo("[2]");
  }

  @Test
  void thoseThatACutoffDropsAreCountedOverAllBatches() {
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 4, {dropLateEdges: true})");
    assertThat(
            lateEdges(
                "UNWIND range(1, 5) AS ts CALL (ts) { CREATE ()-[:T {ts: ts}]->() } IN TRANSACTIONS OF 2 ROWS"))
        .isEqualTo(3);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[3]");
  }

  @Test
  void aProxyThatHasNotHeardOfTheRetentionRefusesToo() {
    String write = "MATCH (a:A {id: 1}) CREATE (a)-[:T {ts: $ts}]->(a)";
    cluster.run(0, "CALL keystone.setTimeProperty('T', 'ts')");
    cluster.await(
        cluster.start(1, one -> CalmCluster.autoCommit(one, write, Map.of("ts", 1L << 41))));
    cluster.runUnheard(RETAIN.formatted("PT1H", false));
    assertThatThrownBy(() ->
            cluster.await(
                cluster.start(1, one -> CalmCluster.autoCommit(one, write, Map.of("ts", 5L)))))
        .hasMessageContaining("before the cutoff");
  }

  @Test
  void aReplayDoesNotRefuseAnEdgeWhoseTimeHasPassedSince() {
    cluster.run(0, RETAIN.formatted("PT1H", false));
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    CompletableFuture<Boolean> overtaken = new CompletableFuture<>();
    CompletableFuture<Boolean> committed =
        cluster.start(
            1,
            transaction -> {
              step(transaction, "CREATE ()-[:T {ts: timestamp() - 3599000}]->()", Map.of());
              step(transaction, "MATCH (a:A {id: 1}) SET a.n = coalesce(a.n, 0) + 1", Map.of());
              written.complete(true);
              Fiber.await(overtaken);
              transaction.commit();
              return true;
            });
    cluster.await(written);
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster.run(0, "MATCH (a:A {id: 1}) SET a.n = 10");
    overtaken.complete(true);
    cluster.await(committed);
    assertThat(cluster.run(0, "MATCH (a:A {id: 1}) RETURN a.n")).isEqualTo("[11]");
    assertThat(cluster.run(0, COUNT)).isEqualTo("[1]");
  }

  /** With a retention before, and then a stricter one. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE ()-[:T {ts: timestamp() - 7200000}]->()       |      | false | false
          MATCH ()-[e:T]->() SET e.ts = timestamp() - 7200000 |      | false | false
          CREATE ()-[:T {ts: timestamp() - 7200000}]->()       | P1D  | false | false
          CREATE ()-[:T {ts: timestamp() - 7200000}]->()       | PT1H | true  | false
          CREATE ()-[:T {ts: timestamp() / 1000}]->()          |      | false | true
          """)
  void aRetentionThatIsSetBeforeTheCommitRefusesToo(
      String write, @Nullable String before, boolean droppedLate, boolean dropsLate) {
    if (before != null) {
      cluster.run(0, RETAIN.formatted(before, droppedLate));
    }
    assertThat(commitsAcross(write, RETAIN.formatted("PT1H", dropsLate))).isFalse();
    assertThat(cluster.run(0, COUNT)).isEqualTo("[1]");
  }

  @Test
  void soDoesACutoffThatIsPutAheadOfTheRetention() {
    cluster.run(0, RETAIN.formatted("P1D", false));
    assertThat(
            commitsAcross(
                "CREATE ()-[:T {ts: " + OLD + "}]->()",
                "CALL keystone.expireBefore('T', 'ts', timestamp() - 3600000)"))
        .isFalse();
  }

  @Test
  void anEdgeThatTheNewRetentionTakesIsCommitted() {
    assertThat(
            commitsAcross("CREATE ()-[:T {ts: timestamp()}]->()", RETAIN.formatted("PT1H", false)))
        .isTrue();
    assertThat(cluster.run(0, COUNT)).isEqualTo("[2]");
  }

  private boolean commitsAcross(String write, String change) {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    CompletableFuture<Boolean> changed = new CompletableFuture<>();
    CompletableFuture<Boolean> committed =
        cluster.start(
            1,
            transaction -> {
              step(transaction, write, Map.of());
              written.complete(true);
              Fiber.await(changed);
              transaction.commit();
              return true;
            });
    cluster.await(written);
    cluster.run(0, change);
    changed.complete(true);
    cluster.runUntil(committed::isDone);
    cluster.simulation.runFor(Duration.ofSeconds(10));
    return !committed.isCompletedExceptionally();
  }

  private long lateEdges(String write) {
    return cluster.await(
        cluster.start(
            1, one -> one.runAndCommit(one.prepare(write), Map.of(), _ -> {}).lateEdges()));
  }
}
