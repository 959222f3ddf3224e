package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import keystone.model.catalog.Unique;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the schema and of expiry wait for the commit, and are all or nothing (C7, U8). */
final class CatalogCommitTest {
  private static final String EXPIRE = "CALL keystone.expireBefore('PAID', 'ts', 3)";
  private static final String PAYMENTS = "MATCH ()-[e:PAID]->() RETURN count(e)";
  private static final String COUNT = "MATCH (p:Person {id: 1}) SET p.n = p.n + 1";
  private static final String COUNTED = "MATCH (p:Person {id: 1}) RETURN p.n";
  private static final String RETAIN_MILLIS =
      "CALL keystone.setRetention('SENT', 'ts', duration({days: 1}), 'milliseconds')";
  private static final String SEND_SECONDS = "CREATE ()-[:SENT {ts: timestamp() / 1000}]->()";
  private static final String SENT = "MATCH ()-[e:SENT]->() RETURN count(e)";
  private static final String PHONES =
      "CREATE CONSTRAINT phone FOR (p:Person) REQUIRE p.phone IS UNIQUE";
  private static final String SHOP_KEY =
      "CREATE CONSTRAINT shop FOR (s:Shop) REQUIRE s.id IS UNIQUE";
  private static final String INDEX =
      "CREATE INDEX fresh IF NOT EXISTS FOR (p:Person) ON (p.fresh)";
  private static final List<String> VIEWS =
      List.of(
          "SHOW INDEXES YIELD name RETURN name ORDER BY name",
          "SHOW CONSTRAINTS YIELD name, isKey RETURN name, isKey ORDER BY name",
          "CALL keystone.timeProperties()",
          "CALL keystone.retentions() YIELD retention RETURN retention",
          PAYMENTS,
          "MATCH (p:Person {id: 1}) RETURN COUNT { (p)-->() }");

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    run("CREATE CONSTRAINT person FOR (p:Person) REQUIRE p.id IS UNIQUE");
    run("CREATE CONSTRAINT unused FOR (u:Unused) REQUIRE u.id IS UNIQUE");
    run(
        "UNWIND range(1, 4) AS id CREATE (p:Person {id: id, n: 0, mail: id, phone: id})-[:PAID {ts: id}]->(p)");
    run("CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.mail IS UNIQUE");
    run("CREATE INDEX old FOR (p:Person) ON (p.n)");
  }

  static List<String> changes() {
    return List.of(
        EXPIRE,
        "CALL keystone.setRetention('SENT', 'ts', duration({days: 1}))",
        "CALL keystone.setTimeProperty('PAID', 'ts')",
        INDEX,
        "DROP INDEX old",
        PHONES,
        "DROP CONSTRAINT mail",
        SHOP_KEY,
        "DROP CONSTRAINT unused");
  }

  @ParameterizedTest
  @MethodSource("changes")
  void onlyItsTransactionSeesAChangeUntilTheCommit(String change) {
    String before = view(this::run);
    OpenTransaction open = begin(change);
    String drafted = view(open::run);
    assertThat(drafted).isNotEqualTo(before);
    assertThat(view(this::run)).isEqualTo(before);
    assertThat(open.commit()).isEqualTo("ok");
    assertThat(view(this::run)).isEqualTo(drafted);
  }

  @Test
  void noOtherEndLeavesAnythingBehind() {
    String before = view(this::run);
    for (String change : changes()) {
      cluster.await(
          cluster.start(1, transaction -> CalmCluster.step(transaction, change, Map.of())));
      assertThat(begin(change).run("RETURN 1 / 0")).contains("zero");
      CompletableFuture<?> late =
          cluster.start(
              1,
              new TransactionOptions(false, 200, Map.of()),
              transaction -> {
                CalmCluster.step(transaction, change, Map.of());
                Fiber.sleep(Duration.ofMillis(400).toNanos());
                transaction.commit();
                return true;
              });
      assertThatThrownBy(() -> cluster.await(late)).hasMessageContaining("was rolled back");
    }
    assertThatThrownBy(() -> run(EXPIRE + " RETURN 1 / 0")).hasMessageContaining("zero");
    assertThat(view(this::run)).isEqualTo(before);
    assertThatThrownBy(() -> run("CREATE (:Person {id: 9, mail: 1})"))
        .hasMessageContaining("already exists");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RETURN 1", COUNT})
  void aRetentionIsRefusedForATimeThatOthersWroteBeforeItsCommit(String first) {
    OpenTransaction open = begin(first, RETAIN_MILLIS);
    run(SEND_SECONDS);
    assertThat(open.commit()).contains("looks like seconds");
    assertThat(run(SENT) + run(COUNTED)).isEqualTo("[1][0]");
  }

  @Test
  void aRetentionThatIsCommittedMinutesAfterItsCallDoesNotStayBehind() {
    run("CREATE ()-[:SENT {ts: timestamp() / 1000}]->()");
    OpenTransaction open = begin("CALL keystone.setRetention('SENT', 'ts', duration('PT100S'))");
    cluster.simulation.runFor(Duration.ofMinutes(2));
    assertThat(open.commit()).isEqualTo("ok");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(run(SENT)).isEqualTo("[0]");
  }

  @Test
  void aTransactionMayCorrectTimesAndSetTheirRetention() {
    run(SEND_SECONDS);
    assertThat(begin("MATCH ()-[e:SENT]->() SET e.ts = e.ts * 1000", RETAIN_MILLIS).commit())
        .isEqualTo("ok");
    assertThat(run(SENT)).isEqualTo("[1]");
  }

  @Test
  void aReplayedTransactionCommitsItsCutoffWithItsWrites() {
    OpenTransaction open = begin(EXPIRE, COUNT);
    run(COUNT);
    var _ = open.startCommit();
    cluster.runUntil(() -> !cluster.catalog().expiries().isEmpty());
    cluster.killProxy(1);
    assertThat(run(COUNTED) + run(PAYMENTS)).isEqualTo("[2][2]");
  }

  @Test
  void aCutoffFallsWithItsWrites() {
    OpenTransaction open = begin(EXPIRE, COUNTED, COUNT);
    run(COUNT);
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(run(COUNTED) + run(PAYMENTS)).isEqualTo("[1][4]");
  }

  @Test
  void cutoffsOfOneTypeDoNotConflict() {
    OpenTransaction open = begin(EXPIRE);
    run("CALL keystone.expireBefore('PAID', 'ts', 4)");
    assertThat(open.commit()).isEqualTo("ok");
    assertThat(run(PAYMENTS)).isEqualTo("[1]");
  }

  @Test
  void aRetentionIsJudgedByWhatItsTransactionSees() {
    String retain = "CALL keystone.setRetention('%s', 'ts', duration({days: 1}))";
    OpenTransaction open = begin("CREATE ()-[:SENT {ts: 1}]->()");
    assertThat(open.run(retain.formatted("SENT"))).startsWith("ARGUMENT");
    assertThat(
            begin("CALL keystone.expireBefore('PAID', 'ts', 5)", retain.formatted("PAID")).commit())
        .isEqualTo("ok");
  }

  @Test
  void itsOwnRetentionBindsATransactionsWrites() {
    OpenTransaction open = begin("CALL keystone.setRetention('SENT', 'ts', duration({days: 1}))");
    assertThat(open.run("CREATE ()-[:SENT {ts: 1}]->()")).startsWith("CONSTRAINT_VIOLATED");
  }

  @Test
  void aDuplicateFailsTheCommitAndAllThatCameWithIt() {
    String before = view(this::run);
    OpenTransaction open = begin("DROP CONSTRAINT mail", "DROP INDEX old", SHOP_KEY, PHONES);
    run("MATCH (p:Person {id: 2}) SET p.phone = 1");
    assertThat(open.commit()).startsWith("CONSTRAINT_CREATION_FAILED").contains("both have");
    assertThat(view(this::run)).isEqualTo(before);
    cluster.runUntil(() -> cluster.catalog().uniques().size() == 1);
  }

  @Test
  void aConstraintIsReplacedUnderItsNameWithNoGap() {
    OpenTransaction open = begin("DROP CONSTRAINT mail", PHONES.replace("phone FOR", "mail FOR"));
    assertThat(open.run("MATCH (p:Person {phone: 2}) RETURN p.id")).isEqualTo("[2]");
    CompletableFuture<String> commit = open.startCommit();
    cluster.runUntil(() -> {
      assertThat(cluster.catalog().declaredUniques()).singleElement().matches(Unique::isReady);
      return commit.isDone();
    });
    assertThat(run("CALL keystone.checkConstraint('mail')")).isEqualTo("[4, 4, 0, 0]");
    assertThatThrownBy(() -> run("CREATE (:Person {id: 9, phone: 1})"))
        .hasMessageContaining("already exists");
    run("CREATE (:Person {id: 9, mail: 1})");
  }

  @Test
  void whatIsCreatedAndDroppedAgainIsNeverBuilt() {
    String before = view(this::run);
    String doomed = "CREATE CONSTRAINT doomed FOR (p:Person) REQUIRE p.n IS UNIQUE";
    assertThat(
            begin(
                    doomed,
                    INDEX,
                    SHOP_KEY,
                    "DROP CONSTRAINT doomed",
                    "DROP INDEX fresh",
                    "DROP CONSTRAINT shop")
                .commit())
        .isEqualTo("ok");
    assertThat(view(this::run)).isEqualTo(before);
  }

  @Test
  void aProxyThatDiesDuringTheBuildLeavesNothingBehind() {
    String before = view(this::run);
    OpenTransaction open = begin("DROP CONSTRAINT mail", PHONES);
    cluster.losesPrepares = _ -> true;
    var _ = open.startCommit();
    cluster.runUntil(() -> cluster.catalog().uniques().size() == 2);
    assertThat(view(this::run)).isEqualTo(before);
    cluster.killProxy(1);
    cluster.losesPrepares = _ -> false;
    cluster.runUntil(() -> cluster.catalog().uniques().size() == 1);
    assertThat(view(this::run)).isEqualTo(before);
  }

  @Test
  void aTimeoutDuringTheBuildLeavesNothingBehind() {
    String before = view(this::run);
    cluster.losesPrepares = _ -> true;
    CompletableFuture<?> commit =
        cluster.start(
            1,
            new TransactionOptions(false, 500, Map.of()),
            transaction -> {
              CalmCluster.step(transaction, INDEX, Map.of());
              CalmCluster.step(transaction, PHONES, Map.of());
              transaction.commit();
              return true;
            });
    cluster.simulation.runFor(Duration.ofMillis(400));
    assertThat(cluster.catalog().uniques()).hasSize(2);
    cluster.simulation.runFor(Duration.ofMillis(600));
    assertThat(commit).isDone();
    cluster.losesPrepares = _ -> false;
    assertThatThrownBy(() -> cluster.await(commit)).hasMessageContaining("was rolled back");
    cluster.runUntil(() -> cluster.catalog().uniques().size() == 1);
    assertThat(view(this::run)).isEqualTo(before);
  }

  @Test
  void anAnnouncedKeyFailsIfItsLabelComesIntoUseAndTheRetryMakesAConstraint() {
    OpenTransaction open = begin(SHOP_KEY);
    run("CREATE (:Shop {id: 1})");
    assertThat(open.commit()).startsWith("CONFLICT");
    run(SHOP_KEY);
    assertThat(run("CALL keystone.checkConstraint('shop')")).isEqualTo("[1, 1, 0, 0]");
  }

  @Test
  void aKeyStaysIfItsLabelComesIntoUse() {
    OpenTransaction open = begin("DROP CONSTRAINT unused");
    run("CREATE (:Unused {id: 1})");
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(view(this::run)).contains("[unused, true]");
  }

  @ParameterizedTest
  @ValueSource(strings = {INDEX, PHONES, SHOP_KEY, "DROP INDEX old", "DROP CONSTRAINT unused"})
  void aRivalsCommandStopsTheWholeTransaction(String command) {
    OpenTransaction open = begin("DROP CONSTRAINT mail", command);
    run(command);
    String rivals = view(this::run);
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(view(this::run)).isEqualTo(rivals);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DROP INDEX old         | CREATE INDEX old FOR (p:Person) ON (p.phone)
          DROP CONSTRAINT mail   | CREATE CONSTRAINT mail FOR (p:Person) REQUIRE p.phone IS UNIQUE
          DROP CONSTRAINT unused | CREATE CONSTRAINT unused FOR (u:Unused) REQUIRE u.mail IS UNIQUE
          CALL keystone.setTimeProperty('PAID', 'ts') | CALL keystone.setTimeProperty('PAID', 'n')
          """)
  void aCommitDoesNotUndoWhatARivalHasPutInThatPlace(String command, String replacement) {
    OpenTransaction open = begin(command);
    run(command);
    run(replacement);
    String rivals = view(this::run);
    assertThat(open.commit()).startsWith("CONFLICT");
    assertThat(view(this::run)).isEqualTo(rivals);
  }

  @Test
  void norAnIndexThatItsProxyHasNotHeardOf() {
    OpenTransaction open = begin("DROP INDEX old");
    cluster.unheard(() -> {
      run("DROP INDEX old");
      run("CREATE INDEX old FOR (p:Person) ON (p.phone)");
    });
    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void aNewNameDoesNotBringARedefinedIndexIntoATransaction() {
    String search =
        "CALL db.index.fulltext.queryNodes('words', 'x') YIELD node RETURN labels(node)";
    run("CREATE (:Customer {name: 'x'}), (:Merchant {name: 'x'})");
    run("CREATE FULLTEXT INDEX words FOR (n:Customer) ON EACH [n.name]");
    OpenTransaction open = begin(search);
    run("DROP INDEX words");
    run("CREATE FULLTEXT INDEX words FOR (n:Merchant) ON EACH [n.name]");
    assertThat(open.run("CREATE ({novel: 1})")).startsWith("CONFLICT");
  }

  @Test
  void aTransactionThatHasDiscardedRowsIsReplayed() {
    OpenTransaction open = begin();
    cluster.await(
        open.start(transaction ->
            transaction
                .run(
                    transaction.prepare("UNWIND range(1, 30) AS i RETURN i"),
                    Map.of(),
                    _ -> {
                      throw new Transaction.NoMoreRowsWanted();
                    })
                .toString()));
    open.run(COUNT);
    run(COUNT);
    assertThat(open.commit()).isEqualTo("ok");
    assertThat(run(COUNTED)).isEqualTo("[2]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (n:Person {id: 9}) DELETE n",
        "MATCH (p:Person {id: 1}) MERGE (p)-[r:R]->(p) DELETE r"
      })
  void deletingOnlyWhatItCreatedLeavesATransactionsKeyFree(String nothing) {
    TransactionOptions keyed = new TransactionOptions(false, 0, Map.of("idempotencyKey", "once"));
    for (String statement : List.of(nothing, COUNT)) {
      cluster.await(
          cluster.start(1, keyed, one -> CalmCluster.autoCommit(one, statement, Map.of())));
    }
    assertThat(run(COUNTED)).isEqualTo("[1]");
  }

  @ParameterizedTest
  @MethodSource("changes")
  @ValueSource(
      strings = {
        "CREATE ROLE clerk",
        "DROP INDEX none IF EXISTS",
        "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'OFF'",
        "CREATE (n) DELETE n WITH 1 AS one " + EXPIRE
      })
  void ofTwoChangesUnderOneKeyOnlyOneIsApplied(String change) {
    OpenTransaction dryRun = begin(change);
    String drafted = view(dryRun::run);
    assertThat(dryRun.run("RETURN 1 / 0")).contains("zero");

    List<CompletableFuture<String>> both = List.of(startKeyed(0, change), startKeyed(1, change));

    assertThat(both).map(cluster::await).containsExactlyInAnyOrder("ok", "ALREADY_APPLIED");
    assertThat(view(this::run)).isEqualTo(drafted);
    assertThat(cluster.await(startKeyed(1, COUNT))).isEqualTo("ALREADY_APPLIED");
  }

  @Test
  void aFailedBuildLeavesTheKeyFree() {
    assertThat(
            cluster.await(
                startKeyed(1, "CREATE CONSTRAINT n FOR (p:Person) REQUIRE p.n IS UNIQUE")))
        .isEqualTo("CONSTRAINT_CREATION_FAILED");
    assertThat(cluster.await(startKeyed(1, COUNT))).isEqualTo("ok");
  }

  @Test
  void aConstraintWhoseKeyIsUsedDuringItsBuildIsNotPublished() {
    String before = view(this::run);
    CompletableFuture<String> building = startKeyed(1, PHONES);
    cluster.runUntil(() -> cluster.catalog().uniques().stream().anyMatch(Unique::isTentative));

    cluster.cluster.proxies().get(1).pause();
    assertThat(cluster.await(startKeyed(0, "CREATE ()"))).isEqualTo("ok");
    cluster.cluster.proxies().get(1).resume();

    assertThat(cluster.await(building)).isEqualTo("ALREADY_APPLIED");
    assertThat(view(this::run)).isEqualTo(before);
  }

  private CompletableFuture<String> startKeyed(int proxy, String statement) {
    return new KeyedCalls(cluster).start(proxy, "once", 0, statement);
  }

  @Test
  void aTransactionDoesNotWaitForWhatOnlyItsCommitBuilds() {
    OpenTransaction open =
        begin(INDEX, PHONES, "CALL db.awaitIndexes(5)", "CALL db.awaitIndex('fresh', 5)");
    assertThat(open.commit()).isEqualTo("ok");
  }

  private OpenTransaction begin(String... statements) {
    return OpenTransaction.after(cluster, statements);
  }

  private static String view(UnaryOperator<String> runner) {
    return String.join("|", VIEWS.stream().map(runner).toList());
  }

  private String run(String statement) {
    return cluster.run(0, statement);
  }
}
