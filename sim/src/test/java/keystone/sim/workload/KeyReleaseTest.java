package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FormerKey;
import keystone.model.catalog.Unique;
import keystone.proxy.access.Identity;
import keystone.proxy.bolt.Warnings;
import keystone.query.result.Summary;
import keystone.runtime.Fiber;
import keystone.wire.directory.UniqueCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that IS UNIQUE made gives way to the writes that it would refuse (U12 to U14). */
class KeyReleaseTest {
  private static final String ALL =
      "MATCH (p:P) OPTIONAL MATCH (p)-[:KNOWS]->(q) RETURN p.n, elementId(p), id(p), p.mail, q.mail ORDER BY p.n";

  private static final String FEED_ON = "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'";

  private static final String RELEASE = "CALL keystone.releaseKey('mails')";

  private CalmCluster cluster = new CalmCluster(4, SecuredCluster.SETTINGS);

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          MATCH (p:P {mail: 'm1'}) SET p.mail = 'new'                  @ MATCH (p:P {mail: 'new'}) RETURN p.n                    @ [1]
          MATCH (p:P {mail: 'm1'}) REMOVE p.mail                       @ MATCH (p:P {n: 1}) RETURN keys(p)                       @ [[n]]
          MATCH (p:P {mail: 'm1'}) SET p = {n: 1}                      @ MATCH (p:P) RETURN count(p.mail)                        @ [19]
          MATCH (p:P {n: 1}), (q:P {n: 2}) SET p.mail = 'm2', q.mail = 'm1' @ MATCH (p:P {mail: 'm1'}) RETURN p.n                @ [2]
          CREATE (:P {n: 20}), (:P {n: 21})                            @ MATCH (p:P) WHERE p.mail IS NULL RETURN sum(p.n)        @ [41]
          MERGE (:P {mail: date('2026-03-01')})                        @ MATCH (p:P {mail: date('2026-03-01')}) RETURN count(*)  @ [1]
          CREATE (:Q:P {ref: 1, mail: 'both'})                         @ MATCH (p:P {mail: 'both'}), (q:Q {ref: 1}) RETURN p = q @ [true]
          MERGE (:Q:P {ref: 1, mail: 'both'})                          @ MATCH (p:P:Q) RETURN p.ref, p.mail                      @ [1, both]
          CREATE (q:Q {ref: 1, mail: 'both'}) SET q:P                  @ MATCH (p:P {mail: 'both'}) RETURN p.ref                 @ [1]
          MATCH (p:P) SET p:R REMOVE p:P                               @ MATCH (:R {mail: 'm1'})-->(r:R) RETURN r.mail           @ [m2]
          MATCH (p:P) SET p.address = p.mail REMOVE p.mail             @ MATCH (p:P) RETURN count(p.mail), count(p.address)      @ [0, 20]
          MATCH (p:P) CALL (p) { SET p.mail = toUpper(p.mail) } IN TRANSACTIONS OF 3 ROWS ON ERROR CONTINUE @ MATCH (p:P) WHERE p.mail STARTS WITH 'M' RETURN count(*) @ [20]
          """)
  void aWriteReleasesTheKeyAndTheConstraintStays(String write, String read, String answer) {
    load("UNIQUE");
    run("CREATE CONSTRAINT refs FOR (q:Q) REQUIRE q.ref IS UNIQUE");
    run(write);
    assertThat(run(read)).isEqualTo(answer);
    assertThat(run("SHOW CONSTRAINTS YIELD name, isKey RETURN name, isKey ORDER BY name"))
        .isEqualTo("[mails, false][refs, true]");
    assertThat(run("CALL keystone.checkConstraint('mails') YIELD missing, stray RETURN *"))
        .isEqualTo("[0, 0]");
    assertThat(outcome("CREATE (:P {mail: 'twin'}), (:P {mail: 'twin'})"))
        .startsWith("CONSTRAINT_VIOLATED");
  }

  @Test
  void aDropKeepsIdsValuesAndEdges() {
    load("KEY");
    String before = run(ALL);
    run("DROP CONSTRAINT mails");
    assertThat(run(ALL)).isEqualTo(before);
    run("CREATE (:P {mail: 'm1'})");
    assertThat(run("MATCH (p:P {mail: 'm1'}) RETURN count(*)")).isEqualTo("[2]");
    assertThat(run("SHOW CONSTRAINTS")).isEmpty();
  }

  @Test
  void noWriteReleasesWhatWasDeclaredAsAKey() {
    load("KEY");
    assertThat(outcome("CREATE (:P)")).startsWith("CONSTRAINT_VIOLATED");
    assertThat(outcome("MATCH (p:P {n: 1}) SET p.mail = 'x'")).startsWith("CONSTRAINT_VIOLATED");
    assertThat(cluster.catalog().uniques()).isEmpty();
  }

  @Test
  void neitherDoesOneThatIsOnlyExplainedOrHasNoRows() {
    load("UNIQUE");
    run("CREATE CONSTRAINT FOR (q:Q) REQUIRE q.ref IS UNIQUE");
    run("EXPLAIN CREATE (:Q:P {ref: 1, mail: 'x'})");
    run("UNWIND [] AS x CREATE (:Q:P {ref: 1, mail: 'x'})");
    assertThat(cluster.catalog().uniques()).isEmpty();
  }

  @Test
  void norOneThatIsForbidden() {
    load("UNIQUE");
    run("CREATE CONSTRAINT FOR (q:Q) REQUIRE q.ref IS UNIQUE");
    SecuredCluster db = new SecuredCluster(cluster);
    db.user("clerk", "GRANT MATCH {*} ON GRAPH *", "GRANT SET PROPERTY {n} ON GRAPH *");
    for (String write :
        List.of(
            "CREATE (:P)",
            "CREATE (:P {mail: 1.5})",
            "MATCH (p:P) SET p.mail = 'x'",
            "MATCH (p:P) SET p = {n: 1}",
            "MATCH (p:P) REMOVE p:P",
            "CREATE (:Q:P {ref: 1, mail: 'x'})",
            "MERGE (:P {mail: 1.5})",
            RELEASE,
            "DROP CONSTRAINT mails")) {
      assertThat(db.as("clerk", write)).as(write).startsWith("FORBIDDEN");
    }
    assertThat(cluster.catalog().uniques()).isEmpty();
  }

  @Test
  void aKeyFromBeforeTheUpgradeGivesWayOnlyWhenAsked() {
    cluster = CalmCluster.ofSecondLevel(4);
    load("UNIQUE");
    assertThat(outcome(RELEASE)).startsWith("CONSTRAINT_DROP_FAILED").contains("finalize");
    cluster.finalizeUpgrade();
    assertThat(outcome("CREATE (:P)")).startsWith("CONSTRAINT_VIOLATED").contains(RELEASE);
    assertThat(cluster.catalog().uniques()).isEmpty();
    run(RELEASE);
    run(RELEASE);
    run("CREATE (:P)");
    assertThat(run("MATCH (p:P) RETURN count(*), count(p.mail)")).isEqualTo("[21, 20]");
    assertThat(outcome("CREATE (:P {mail: 'm1'})")).startsWith("CONSTRAINT_VIOLATED");
    assertThat(outcome("CALL keystone.releaseKey('none')")).startsWith("ARGUMENT");
  }

  @Test
  void aDeclaredKeyThatIsReleasedMayChangeButNotBeLeftOut() {
    load("KEY");
    run(RELEASE);
    run("MATCH (p:P {n: 1}) SET p.mail = 'x'");
    assertThat(outcome("CREATE (:P)")).startsWith("CONSTRAINT_VIOLATED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (:P)",
        "UNWIND [1, 2] AS i CALL (i) { CREATE (:P) } IN TRANSACTIONS OF 1 ROW",
        "UNWIND [1] AS i CALL (i) { MATCH (p:P {n: 1}) SET p.mail = 'm2' } IN TRANSACTIONS ON ERROR CONTINUE",
        "DROP CONSTRAINT mails",
        RELEASE
      })
  void theClientIsToldOfARelease(String statement) {
    load("UNIQUE");
    Summary summary =
        cluster.await(
            cluster.start(0, own -> own.runAndCommit(own.prepare(statement), Map.of(), _ -> {})));
    assertThat(Warnings.notifications(summary))
        .singleElement()
        .asString()
        .contains("KeyReleasedWarning", "`mails`");
  }

  @Test
  void ofTwoKeysTheOneThatYieldsIsReleased() {
    load("UNIQUE");
    run("CREATE CONSTRAINT refs FOR (q:Q) REQUIRE q.ref IS KEY");
    run("CREATE (:P:Q {ref: 1, mail: 'both'})");
    assertThat(run("SHOW CONSTRAINTS YIELD name, isKey RETURN name, isKey ORDER BY name"))
        .isEqualTo("[mails, false][refs, true]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT INDEX MANAGEMENT ON DATABASE *",
        "GRANT DROP CONSTRAINT ON DATABASE *; DENY READ {n} ON GRAPH * NODES P"
      })
  void aWriterWhoMayNotDropTheConstraintIsRefused(String rights) {
    load("UNIQUE");
    SecuredCluster db = new SecuredCluster(cluster);
    db.user("clerk", ("GRANT MATCH {*} ON GRAPH *; GRANT WRITE ON GRAPH *; " + rights).split("; "));
    for (String write :
        List.of(
            "CREATE (:P {mail: null})",
            "MERGE (:P {mail: 1.5})",
            "MATCH (p:P {mail: 'm1'}) SET p.mail = 'x'",
            "MATCH (p:P {mail: 'm1'}) REMOVE p:P",
            "UNWIND [1] AS i CALL (i) { CREATE (:P) } IN TRANSACTIONS")) {
      assertThat(db.as("clerk", write)).as(write).startsWith("CONSTRAINT_VIOLATED");
    }
    assertThat(cluster.catalog().uniques()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE (:P)", RELEASE})
  void oneWhoMayDropItReleasesItWithAnAuditLine(String statement) {
    load("UNIQUE");
    SecuredCluster db = new SecuredCluster(cluster);
    db.user("owner", "GRANT ALL ON GRAPH *", "GRANT DROP CONSTRAINT ON DATABASE *");
    assertThat(AuditLog.during(() -> db.as("owner", statement)))
        .contains("event=change", "user=owner")
        .containsOnlyOnce("released the key mails");
    assertThat(cluster.catalog().keys()).isEmpty();
  }

  @Test
  void aWriterStillLearnsNoHiddenKey() {
    load("UNIQUE");
    SecuredCluster db = new SecuredCluster(cluster);
    db.user(
        "clerk",
        "GRANT MATCH {*} ON GRAPH *",
        "GRANT WRITE ON GRAPH *",
        "DENY READ {mail} ON GRAPH * NODES P");
    Identity clerk = cluster.identityOf("clerk");
    String seen =
        "MATCH (p:P) WHERE p.n < 20 RETURN elementId(p), id(p), properties(p) ORDER BY p.n";
    String before = cluster.run(0, clerk, seen);
    assertThat(db.as("clerk", RELEASE)).startsWith("FORBIDDEN");
    db.root(RELEASE);
    cluster.run(0, clerk, "CREATE (:P {n: 20})");
    assertThat(cluster.catalog().keys()).isEmpty();
    assertThat(cluster.run(0, clerk, seen)).isEqualTo(before).doesNotContain("mail");
    assertThat(cluster.run(0, clerk, "MATCH (p:P {mail: 'm1'}) RETURN count(*)")).isEqualTo("[0]");
  }

  /** So neo4j-migrations, which drops them in this order, fails before it has dropped any. */
  @Test
  void beforeTheUpgradeAMigrationMeetsAKeyWithVerticesFirst() {
    cluster = CalmCluster.ofSecondLevel(4);
    run("CREATE CONSTRAINT empty FOR (q:Q) REQUIRE q.ref IS UNIQUE");
    load("UNIQUE");
    run("CREATE (:__Neo4jMigrationsLock)");
    assertThat(run("SHOW CONSTRAINTS YIELD name")).isEqualTo("[mails][empty]");
    assertThat(outcome("DROP CONSTRAINT mails")).contains("still has vertices");
  }

  @Test
  void aStatementThatFailsAfterItsReleaseTellsOfThat() {
    load("UNIQUE");
    assertThat(outcome("MATCH (p:P {n: 1}) SET p.mail = 'm2'"))
        .startsWith("CONSTRAINT_VIOLATED")
        .contains("already exists", "stops being the key");
  }

  @Test
  void aTransactionsEarlierStatementsAreReplayed() {
    load("UNIQUE");
    cluster.await(
        cluster.start(
            0,
            transaction -> {
              CalmCluster.step(transaction, "CREATE (:P {mail: 'a', n: 20})", Map.of());
              CalmCluster.step(transaction, "MATCH (p:P {n: 1}) SET p.seen = 1", Map.of());
              CalmCluster.step(transaction, "MATCH (p:P {mail: 'a'}) SET p.mail = 'b'", Map.of());
              transaction.commit();
              return true;
            }));
    assertThat(run("MATCH (p:P {mail: 'b'}) RETURN p.n")).isEqualTo("[20]");
  }

  @Test
  void aWriteThatBeganUnderTheKeyKeepsItsValue() {
    load("UNIQUE");
    CompletableFuture<Boolean> early =
        cluster.start(
            1,
            transaction -> {
              CalmCluster.step(transaction, "CREATE (:P {mail: 'early', n: 20})", Map.of());
              Fiber.sleep(Duration.ofSeconds(3).toNanos());
              transaction.commit();
              return true;
            });
    cluster.simulation.runFor(Duration.ofMillis(100));
    run("CREATE (:P)");
    cluster.await(early);
    assertThat(run("MATCH (p:P {mail: 'early'}) RETURN p.n")).isEqualTo("[20]");
  }

  @Test
  void writesBehindThePassKeepTheirValues() {
    load("UNIQUE");
    String before = run(ALL);
    Catalog.Key key = cluster.catalog().keys().getFirst();
    int id = (int) cluster.administer(own -> own.change(new UniqueCommand.ReleaseKey(key))).value();
    // One slice stays taken, so the others are done while the key stands.
    cluster.administer(own -> own.change(slice(id, UniqueCommand.MarkSlices.Step.TAKE)));
    cluster.runUntil(() -> requireNonNull(cluster.catalog().unique(id)).percent() == 99);

    assertThat(run(ALL)).isEqualTo(before);
    assertThat(run("MATCH (p {mail: 'm1'}) RETURN properties(p)")).isEqualTo("[{mail=m1, n=1}]");
    assertThat(run("SHOW CONSTRAINTS YIELD name, isKey")).isEqualTo("[mails, true]");
    run("MATCH (p:P) SET p = {mail: p.mail, n: p.n}");
    assertThat(
            run("MATCH (p:P {n: 2}) REMOVE p.mail WITH p, keys(p) AS k SET p.mail = 'm2' RETURN k"))
        .isEqualTo("[[n]]");
    run("CREATE (:P {mail: 'm20', n: 20}), (p:P {n: 21}) SET p.mail = 'm21'");

    cluster.administer(own -> own.change(slice(id, UniqueCommand.MarkSlices.Step.FINISH)));
    assertThat(run("SHOW CONSTRAINTS YIELD name, isKey")).isEqualTo("[mails, false]");
    assertThat(run("MATCH (p:P) WHERE p.mail = 'm' + p.n RETURN count(*)")).isEqualTo("[22]");
    assertThat(run("CALL keystone.checkConstraint('mails')")).isEqualTo("[22, 22, 0, 0]");
  }

  @Test
  void aGeneratedKeyIsNeverAnOlderVertexs() {
    run("CREATE CONSTRAINT FOR (p:P) REQUIRE p.id IS UNIQUE");
    run(
        "UNWIND range(0, 299) AS i CREATE (:P {id: i}), (:P {id: i + %d})"
            .formatted(FormerKey.FIRST_GENERATED));
    run("UNWIND range(1, 50) AS i CREATE (:P)");
    assertThat(run("MATCH (p:P) RETURN count(*), count(p.id)")).isEqualTo("[650, 600]");
  }

  @Test
  void indexesOnTheKeyFollowItsChanges() {
    load("UNIQUE");
    run("CREATE FULLTEXT INDEX words FOR (p:P) ON EACH [p.mail]");
    run("CREATE INDEX order FOR (p:P) ON (p.mail)");
    run("CALL db.awaitIndexes()");
    run("MATCH (p:P {mail: 'm1'}) SET p.mail = 'zed'");
    for (int round = 0; round < 2; round++) {
      assertThat(
              run(
                  "CALL db.index.fulltext.queryNodes('words', 'm1 m2 zed') YIELD node RETURN node.mail ORDER BY node.n"))
          .isEqualTo("[zed][m2]");
      assertThat(run("MATCH (p:P) WHERE p.mail > 'm8' RETURN p.n ORDER BY p.mail"))
          .isEqualTo("[9][1]");
      run("CALL db.awaitIndexes()");
    }
  }

  @Test
  void theFeedShowsOnlyTheWriteAndStillNamesTheKey() {
    load("UNIQUE");
    run(FEED_ON);
    String from = run("CALL db.cdc.current()").replaceAll("[\\[\\]]", "");
    run("MATCH (p:P {mail: 'm1'}) SET p.mail = 'new'");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    assertThat(
            run(
                "CALL db.cdc.query('%s') YIELD event RETURN event.keys, event.state.after.properties.mail"
                    .formatted(from)))
        .isEqualTo("[{P=[{mail=m1}]}, new]");
  }

  @Test
  void idsDoNotTellAFormerKeyThatIsHidden() {
    load("UNIQUE");
    run(FEED_ON);
    run("CREATE (:P)");
    SecuredCluster db = new SecuredCluster(cluster);
    db.user("clerk", "GRANT MATCH {*} ON GRAPH *", "DENY READ {mail} ON GRAPH * NODES P");
    Identity clerk = cluster.identityOf("clerk");
    String from = cluster.run(0, clerk, "CALL db.cdc.current()").replaceAll("[\\[\\]]", "");
    db.root("MATCH (p:P {n: 1}) SET p.seen = true");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    String id = cluster.run(0, clerk, "MATCH (p:P {n: 1}) RETURN elementId(p)");
    assertThat(id).startsWith("[o:");
    assertThat(
            cluster.run(
                0,
                clerk,
                "CALL db.cdc.query('%s') YIELD event RETURN event.elementId".formatted(from)))
        .isEqualTo(id);
  }

  private static UniqueCommand slice(int id, UniqueCommand.MarkSlices.Step step) {
    return new UniqueCommand.MarkSlices(id, Unique.State.BUILDING, 0, 1, step);
  }

  private void load(String kind) {
    run("CREATE CONSTRAINT mails FOR (p:P) REQUIRE p.mail IS " + kind);
    run("UNWIND range(0, 19) AS i CREATE (:P {mail: 'm' + i, n: i})");
    run("MATCH (p:P), (q:P {n: p.n + 1}) CREATE (p)-[:KNOWS]->(q)");
  }

  private String outcome(String statement) {
    return cluster.outcome(0, Identity.ANONYMOUS, statement);
  }

  private String run(String statement) {
    return cluster.run(0, statement);
  }
}
