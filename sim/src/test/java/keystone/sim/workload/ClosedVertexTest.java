package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.VertexId;
import keystone.model.catalog.CatalogLock;
import keystone.node.replica.NodeSettings;
import keystone.proxy.records.StagedDelete;
import keystone.proxy.transaction.TransactionOptions;
import keystone.query.result.Counter;
import keystone.runtime.Fiber;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A shop is deleted whose few edges are too much for the nodes' room, so it goes in stages (I3).
 */
final class ClosedVertexTest {
  private static final NodeSettings ROOM = NodeSettings.withMemory(1 << 20);
  private static final int EDGES = 600;
  private static final String SHOP = "MATCH (s:Shop {id: 1}) ";
  private static final String DELETE = SHOP + "WHERE s.shut DETACH DELETE s RETURN count(*)";
  private static final String PAY = "MERGE (s:Shop {id: 1}) CREATE (:Debt)-[:OWES]->(s)";

  private CalmCluster cluster = new CalmCluster(16, ROOM);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS UNIQUE");
    cluster.run(0, "CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS UNIQUE");
    cluster.run(0, "CREATE (:Debt)-[:OWES]->()");
    cluster.run(0, "UNWIND range(1, 20) AS i CREATE (:Client {id: '" + "x".repeat(900) + "' + i})");
    addShop(1);
    cluster.delayMessages(Duration.ofMillis(2));
  }

  @Test
  void aGuardedUpdateWaitsAndThenFindsNothing() {
    CompletableFuture<String> delete = startDelete();
    assertThat(cluster.run(1, SHOP + "WHERE s.shut SET s.shut = false RETURN count(*)"))
        .isEqualTo("[0]");
    assertThat(cluster.await(delete)).isEqualTo("[1]");
  }

  @Test
  void newEdgesGoToANewVertex() {
    CompletableFuture<String> delete = startDelete();
    cluster.run(1, PAY);
    cluster.await(delete);
    assertThat(degree()).isEqualTo("[1]");
  }

  @Test
  void aMergeWaitsAndThenMakesANewVertex() {
    CompletableFuture<String> delete = startDelete();
    cluster.run(1, "MERGE (s:Shop {id: 1})");
    cluster.await(delete);
    assertThat(degree()).isEqualTo("[0]");
  }

  @Test
  void aMergeFindsNoEdgeThatIsAboutToGo() {
    CompletableFuture<String> delete = startDelete();
    assertThat(cluster.run(1, SHOP + "MERGE (s)<-[:PAID]-(:Client) RETURN count(*)"))
        .isEqualTo("[0]");
    cluster.await(delete);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void aRepeatIsAnsweredOnlyOnceTheVertexIsGone(boolean newestLevel, boolean crash) {
    if (!newestLevel) {
      cluster = CalmCluster.ofSecondLevel(16, ROOM);
      load();
    }
    var _ = underWay(keyed(0, "once", 0, DELETE));
    if (crash) {
      cluster.killProxy(0);
    }
    assertThat(cluster.await(keyed(1, "once", 0, DELETE))).isEqualTo("ALREADY_APPLIED");
    assertThat(degree()).isEmpty();
  }

  @Test
  void aRepeatThatTimesOutSaysSoAndOtherKeysDoNotWait() {
    cluster.await(keyed(1, "other", 0, "CREATE (:Debt)"));
    var _ = underWay(keyed(0, "once", 0, DELETE));
    cluster.killProxy(0);

    assertThat(cluster.await(keyed(1, "other", 500, "CREATE (:Debt)")))
        .isEqualTo("ALREADY_APPLIED");
    assertThat(cluster.await(keyed(1, "once", 500, DELETE))).isEqualTo("OUTCOME_UNKNOWN");
    assertThat(degree()).isNotEmpty();
  }

  @Test
  void ofRacingDeletesOneSucceeds() {
    List<CompletableFuture<String>> deletes =
        List.of(start(0, DELETE), start(1, DELETE), start(0, DELETE));
    assertThat(deletes.stream().map(cluster::await)).containsExactlyInAnyOrder("[1]", "[0]", "[0]");
  }

  @Test
  void aWriteThatWasPlannedBeforeTheLockIsReplayed() {
    CompletableFuture<Boolean> deleting = new CompletableFuture<>();
    CompletableFuture<String> payment =
        cluster.start(
            1,
            transaction -> {
              CalmCluster.step(transaction, "RETURN 1", Map.of());
              CalmCluster.step(transaction, SHOP + "CREATE (:Debt)-[:OWES]->(s)", Map.of());
              Fiber.await(deleting);
              transaction.commit();
              return "";
            });
    cluster.simulation.runFor(Duration.ofMillis(100));
    VertexId shop = shop();
    cluster.administer(administration ->
        administration.call(
            new SessionCommand.CloseVertices(1, CatalogLock.digestsOf(List.of(shop)))));
    deleting.complete(true);
    assertThatThrownBy(() -> cluster.await(payment)).hasMessageContaining("being deleted");
  }

  @Test
  void neighboursThatGoTogetherCountEachEdgeOnce() {
    addShop(2);
    cluster.run(0, SHOP + "MATCH (t:Shop {id: 2}) CREATE (s)-[:OWES]->(t)");
    assertThat(
            List.of(startCounted(0, 1), startCounted(1, 2)).stream()
                .mapToLong(cluster::await)
                .sum())
        .isEqualTo(2 * EDGES + 1);
  }

  @Test
  void anEdgeThatTheDeleteHasDecidedOnIsNotDeletedByAnother() {
    CompletableFuture<String> delete = startDelete();
    assertThat(
            cluster.run(
                1,
                SHOP
                    + "MATCH (s)<-[e]-() WITH e ORDER BY id(e) DESC LIMIT 1 DELETE e RETURN count(*)"))
        .isEqualTo("[0]");
    cluster.await(delete);
  }

  @Test
  void aSerializableTransactionIsRefusedItsStages() {
    var options =
        new TransactionOptions(
            false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("isolation", "serializable"));
    var delete =
        cluster.start(
            0,
            options,
            transaction -> CalmCluster.autoCommit(transaction, SHOP + "DETACH DELETE s", Map.of()));

    assertThatThrownBy(() -> cluster.await(delete))
        .hasMessageContaining("A serializable transaction cannot delete a vertex");
    assertThat(cluster.run(0, SHOP + "RETURN COUNT { (s)--() }")).isEqualTo("[" + EDGES + "]");
  }

  @Test
  void ofTwoNeighboursOnlyOneSeesTheEdgeBetweenThem() {
    addShop(2);
    cluster.run(0, SHOP + "MATCH (t:Shop {id: 2}) CREATE (s)-[:OWES]->(t)");
    String settle =
        "MATCH (s:Shop {id: %d}) WITH s, COUNT { (s)-[:OWES]-() } AS debts DETACH DELETE s RETURN debts";
    List<CompletableFuture<String>> deletes =
        List.of(start(0, settle.formatted(1)), start(1, settle.formatted(2)));
    assertThat(deletes.stream().map(cluster::await)).containsExactlyInAnyOrder("[1]", "[0]");
  }

  @Test
  void theLockOutlivesItsProxy() {
    var _ = startDelete();
    cluster.killProxy(0);
    cluster.run(1, PAY);
    cluster.simulation.runFor(Duration.ofSeconds(15));
    assertThat(degree()).isEqualTo("[1]");
    assertThat(cluster.catalog().locks()).isEmpty();
  }

  @Test
  void aVertexThatWasClosedButNeverListedIsOpenedWhole() {
    var _ = start(0, DELETE);
    cluster.runUntil(() -> !cluster.catalog().locks().isEmpty());
    cluster.killProxy(0);
    cluster.run(1, PAY);
    assertThat(degree()).isEqualTo("[" + (EDGES + 1) + "]");
  }

  @Test
  void aDeleteThatAnEarlierReleaseListedWithoutALockIsCompleted() {
    VertexId shop = shop();
    cluster.administer(administration ->
        administration.transact(graph -> {
          new StagedDelete(shop).begin(graph, null);
          return true;
        }));
    SessionCommand inherit =
        new SessionCommand.CloseVertices(CatalogLock.INHERITED.ticket(), List.of());
    cluster.administer(administration -> administration.call(inherit).orThrow());
    cluster.runUntil(() -> cluster.catalog().locks().stream().anyMatch(lock -> lock.closes(shop)));
    cluster.run(1, PAY);
    assertThat(degree()).isEqualTo("[1]");
  }

  @Test
  void anImportWaitsForTheDelete() {
    var _ = startDelete();
    int[] labels = {shop().label()};
    cluster.administer(administration -> administration.closeNames(labels, new int[0]));
    assertThat(degree()).isEmpty();
  }

  private void addShop(int id) {
    cluster.run(0, "CREATE (:Shop {id: %d, shut: true})".formatted(id));
    for (int made = 0; made < EDGES; made += 20) {
      cluster.run(0, "MATCH (s:Shop {id: %d}), (c:Client) CREATE (c)-[:PAID]->(s)".formatted(id));
    }
  }

  private VertexId shop() {
    return VertexId.of(cluster.catalog().labels().token("Shop"), 1);
  }

  private CompletableFuture<String> keyed(int proxy, String key, long timeoutMillis, String text) {
    return new KeyedCalls(cluster).start(proxy, key, timeoutMillis, text);
  }

  private CompletableFuture<String> startDelete() {
    return underWay(start(0, DELETE));
  }

  /** Returns once a reader has seen that the delete is under way. */
  private CompletableFuture<String> underWay(CompletableFuture<String> delete) {
    while (degree().equals("[" + EDGES + "]")) {
      assertThat(delete).isNotCompletedExceptionally();
    }
    assertThat(delete).isNotDone();
    return delete;
  }

  private String degree() {
    return cluster.run(1, SHOP + "RETURN COUNT { (s)--() }");
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return cluster.start(
        proxy, transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }

  private CompletableFuture<Long> startCounted(int proxy, int id) {
    String text = "MATCH (s:Shop {id: %d}) DETACH DELETE s".formatted(id);
    return cluster.start(
        proxy,
        transaction ->
            transaction
                .runAndCommit(transaction.prepare(text), Map.of(), _ -> {})
                .counters()
                .getOrDefault(Counter.RELATIONSHIPS_DELETED, 0L));
  }
}
