package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the procedures of Neo4j's libraries meet rivals, rights and a transaction's options. */
final class LibraryCallsTest {
  private static final String BACKFILL =
      "CALL apoc.periodic.iterate('MATCH (a:Account) RETURN a', 'SET a.tier = 1', {batchSize: 2}) YIELD total, failedBatches";
  private static final String ENDLESS =
      "CALL apoc.periodic.iterate('UNWIND range(1, $n) AS i RETURN i', 'CREATE (:Made)', {batchSize: 1, retries: 9, params: {n: $n}})";
  private static final String TIERS = "MATCH (a:Account) RETURN count(a.tier)";

  private final SecuredCluster db = new SecuredCluster();
  private final CalmCluster cluster = db.cluster;

  @BeforeEach
  void createAccounts() {
    db.root(
        "CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY",
        "UNWIND range(1, 5) AS i CREATE (:Account {id: i, balance: 100, secret: i})");
  }

  private CompletableFuture<String> start(
      int proxy, TransactionOptions options, String statement, Map<String, ?> parameters) {
    return cluster.start(
        proxy,
        cluster.identityOf("root"),
        options,
        transaction -> {
          try {
            return CalmCluster.autoCommit(transaction, statement, parameters);
          } catch (KeystoneException e) {
            return e.code() + ": " + e.getMessage();
          }
        });
  }

  private String with(boolean readOnly, Map<String, ?> metadata, String statement) {
    return cluster.await(
        start(
            0,
            new TransactionOptions(readOnly, TransactionOptions.DEFAULT_TIMEOUT, metadata),
            statement,
            Map.of()));
  }

  private List<String> race(String statement) {
    return IntStream.range(0, 12)
        .mapToObj(i -> start(i % 2, TransactionOptions.DEFAULT, statement, Map.of()))
        .toList()
        .stream()
        .map(cluster::await)
        .toList();
  }

  @Test
  void aLockKeepsRivalsWithinALimit() {
    List<String> outcomes =
        race(
            "MATCH (a:Account {id: 1}) CALL apoc.lock.nodes([a]) CALL apoc.util.validate(COUNT { (a)-[:SPENT]->() } >= 3, 'limit', []) CREATE (a)-[:SPENT]->() RETURN 1");

    assertThat(outcomes).filteredOn("[1]"::equals).hasSize(3);
    assertThat(outcomes).filteredOn(outcome -> outcome.endsWith("limit")).hasSize(9);
    assertThat(db.root("RETURN COUNT { ()-[:SPENT]->() }")).isEqualTo("[3]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add(a, 'balance', 1)", "update(a, 'balance', 'n.balance + 1')"})
  void eachRivalIncrementCountsOnce(String call) {
    assertThat(
            race(
                "MATCH (a:Account {id: 1}) CALL apoc.atomic."
                    + call
                    + " YIELD newValue RETURN newValue"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(101, 112).mapToObj(n -> "[" + n + "]").toList());
  }

  @Test
  void theVertexThatRivalsUpdateIsListedAsHotUntilItIsDeleted() {
    String hot =
        "CALL keystone.hotVertices() YIELD node, conflicts RETURN node.id, conflicts >= 11";
    db.user("ana", "GRANT MATCH {balance} ON GRAPH *");
    db.root("MATCH (a:Account) SET a.balance = a.balance + 1");
    assertThat(db.root(hot)).isEmpty();

    race("MATCH (a:Account {id: 3}) SET a.balance = a.balance + 1 CREATE (a)-[:PAID]->(:Shop)");

    assertThat(db.root(hot)).isEqualTo("[3, true]");
    assertThat(db.as("ana", hot)).startsWith("FORBIDDEN");
    assertThat(db.root("MATCH (a:Account {id: 3}) DETACH DELETE a", hot)).isEmpty();
  }

  @Test
  void rivalBackfillsLoseNoUpdate() {
    assertThat(race(BACKFILL.replace("a.tier = 1", "a.balance = a.balance + 1")))
        .containsOnly("[5, 0]");
    assertThat(db.root("MATCH (a:Account) RETURN DISTINCT a.balance")).isEqualTo("[112]");
  }

  @Test
  void aBackfillNeedsAnAutoCommitStatementThatMayWrite() {
    db.root("CALL keystone.checkpoint('past')");
    db.user("ana", "GRANT MATCH {*} ON GRAPH *");

    assertThat(with(true, Map.of(), BACKFILL)).startsWith("ACCESS_MODE");
    assertThat(with(true, Map.of(), "MATCH (a:Account) CALL apoc.lock.nodes([a])"))
        .startsWith("ACCESS_MODE");
    assertThat(with(false, Map.of("asOf", "past"), BACKFILL)).startsWith("ACCESS_MODE");
    assertThat(with(false, Map.of("idempotencyKey", "k"), BACKFILL)).startsWith("UNSUPPORTED");
    assertThat(db.begin("root").run(BACKFILL)).startsWith("NOT_AUTO_COMMIT");
    assertThat(db.as("ana", BACKFILL)).startsWith("FORBIDDEN");
    assertThat(db.root(TIERS)).isEqualTo("[0]");
  }

  @Test
  void aLimitedUserNeitherSeesNorChangesWhatIsHidden() {
    db.root("MATCH (a:Account {id: 5}) SET a:Sealed, a.tier = 0");
    db.user(
        "ana",
        "GRANT MATCH {*} ON GRAPH *",
        "GRANT WRITE ON GRAPH *",
        "DENY SHOW CONSTRAINT ON DATABASE *",
        "DENY TRAVERSE ON GRAPH * NODES Sealed",
        "DENY READ {secret} ON GRAPH * NODES Account");

    assertThat(db.as("ana", BACKFILL)).isEqualTo("[4, 0]");
    assertThat(db.root("MATCH (a:Account) RETURN sum(a.tier)")).isEqualTo("[4]");
    assertThat(
            db.as(
                "ana",
                "MATCH (a:Account {id: 1}) CALL apoc.atomic.add(a, 'secret', 0) YIELD oldValue RETURN oldValue"))
        .contains("there is no property");
    assertThat(
            db.as(
                "ana",
                "CALL db.schema.visualization() YIELD nodes RETURN [n IN nodes | [n.name, n.constraints]]"))
        .isEqualTo("[[[Account, []]]]");
  }

  @Test
  void aBackfillShowsItselfToOtherProxiesAndCanBeTerminated() {
    CompletableFuture<String> backfill =
        start(
            1,
            TransactionOptions.DEFAULT,
            ENDLESS.replace("n: $n", "n: $n, long: $long"),
            Map.of("n", 1_000_000L, "long", "x".repeat(5000)));
    while (db.root("RETURN COUNT { (:Made) } < 2").equals("[true]")) {
      assertThat(backfill).isNotDone();
    }

    String show =
        "SHOW TRANSACTIONS YIELD transactionId AS id, parameters AS p WHERE p.n IS NOT NULL ";
    assertThat(db.root(show + "RETURN p.n, p.long")).isEqualTo("[1000000, (too large to show)]");
    db.root(show + "TERMINATE TRANSACTIONS id YIELD message RETURN message");

    assertThat(cluster.await(backfill)).startsWith("TERMINATED: Transactions committed");
  }

  @Test
  void aWaitingStatementSaysForWhatButShowsNoPassword() {
    String show =
        "SHOW TRANSACTIONS YIELD parameters AS p, resourceInformation AS r WHERE r.waitingFor IS NOT NULL RETURN DISTINCT p";
    db.user("ana", "GRANT MATCH {id} ON GRAPH *", "GRANT SHOW TRANSACTION (*) ON DATABASE *");
    OpenTransaction holder = db.begin("root");
    holder.run("MATCH (a:Account {id: 1}) CALL apoc.lock.nodes([a])");
    String update = "MATCH (a:Account {id: 1}) SET a.balance = a.balance + $x";
    var plain = start(1, TransactionOptions.DEFAULT, update, Map.of("x", 1L));
    var secret =
        start(1, TransactionOptions.DEFAULT, update + ", a.password = 'x'", Map.of("x", 2L));

    assertThat(db.root(show)).contains("[{x=1}]", "[{}]").doesNotContain("x=2");
    assertThat(db.as("ana", show)).isEqualTo("[{}]");
    assertThat(holder.commit() + cluster.await(plain) + cluster.await(secret)).isEqualTo("ok");
  }

  @Test
  void retriesOutlastAnOutageThatEndsAPlainStatement() {
    String batches =
        "UNWIND range(1, 40) AS i CALL (i) { CREATE (:Account {id: # + i}) } IN TRANSACTIONS OF 1 ROW";
    var plain = start(0, TransactionOptions.DEFAULT, batches.replace("#", "100"), Map.of());
    var patient =
        start(
            0,
            TransactionOptions.DEFAULT,
            batches.replace("#", "200") + " ON ERROR RETRY",
            Map.of());
    int[] prepares = {0};
    cluster.losesPrepares = _ -> ++prepares[0] > 20 && !plain.isDone();

    assertThat(cluster.await(plain)).startsWith("PARTLY_APPLIED");
    assertThat(cluster.await(patient)).isEmpty();
    assertThat(db.root("MATCH (a:Account) WHERE a.id > 200 RETURN count(a)")).isEqualTo("[40]");
  }
}
