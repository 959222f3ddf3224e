package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import keystone.proxy.access.Identity;
import keystone.proxy.access.TokenIdentities;
import keystone.runtime.Fiber;
import org.junit.jupiter.api.Test;

/** Ways to hidden data other than a read of the present. */
final class HiddenDataTest {
  private static final String READS = "GRANT MATCH {*} ON GRAPH *";

  private final SecuredCluster db = new SecuredCluster();

  @Test
  void todaysLabelsHideAtACheckpoint() {
    db.root(
        "CREATE (h:Hub) WITH h UNWIND range(1, 4) AS i CREATE (h)-[:HAS]->(:File {n: i, note: i})",
        "CREATE CONSTRAINT FOR (f:File) REQUIRE f.n IS UNIQUE",
        "CALL keystone.checkpoint('before')",
        "MATCH (a:File {n: 1}), (b:File {n: 2}), (c:File {n: 3}) SET a:Sealed, b:Private DETACH DELETE c");
    db.user(
        "ana",
        READS,
        "DENY TRAVERSE ON GRAPH * NODES Sealed",
        "DENY READ {note} ON GRAPH * NODES Private");

    Map.of(
            "MATCH (f:File) RETURN f.n, properties(f).note ORDER BY f.n", "[2, null][3, 3][4, 4]",
            "MATCH (:Hub)-->(f) RETURN count(f), sum(f.note)", "[3, 7]",
            "MATCH ()-[e:HAS]->() RETURN count(e)", "[3]",
            "MATCH (f:File {n: 1}) RETURN count(*)", "[0]",
            "MATCH (f:File {note: 2}) RETURN count(*)", "[0]")
        .forEach((read, rows) ->
            assertThat(db.with(Map.of("asOf", "before"), "ana", read))
                .as(read)
                .isEqualToIgnoringWhitespace(rows));
  }

  @Test
  void aCursorThatIsTakenLateStandsForTheIdsOfItsVersion() {
    db.root(
        "CREATE CONSTRAINT FOR (f:File) REQUIRE f.n IS KEY",
        "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'",
        "CREATE (:File {n: 1}), (:File {n: 2})",
        "CALL keystone.checkpoint('copied')",
        "MATCH (f:File {n: 1}) SET f:Vip",
        "CALL keystone.checkpoint('again')");
    db.user("ana", READS, "DENY READ {*} ON GRAPH * NODES Vip");

    assertThat(eventsSince("copied")).contains("changed those vertices' ids");
    assertThat(eventsSince("again")).isEmpty();
  }

  private String eventsSince(String checkpoint) {
    String cursor = db.with(Map.of("asOf", checkpoint), "ana", "CALL db.cdc.current()");
    return db.cluster.outcome(
        1,
        db.cluster.identityOf("ana"),
        "CALL db.cdc.query('" + cursor.substring(1, cursor.length() - 1) + "')");
  }

  @Test
  void aHiddenFarEndIsNotFoundByItsKey() {
    db.root(
        "CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE",
        "CREATE CONSTRAINT FOR (p:Person) REQUIRE p.ssn IS UNIQUE",
        "CREATE (:Account {id: 1})-[:TRANSFER {amount: 999}]->(:Person {ssn: 73519})",
        "CALL keystone.setUser('ana', {password: 'a long password', labels: ['Account'], types: ['TRANSFER']})");
    String hop = "(:Account {id: 1})-[t:TRANSFER]->";
    Map.of(
            "MATCH %s(:Person {ssn: 73519}) RETURN t.amount", "",
            "MATCH %s(p:Person) RETURN p.ssn", "",
            "MATCH %s() RETURN t.amount", "",
            "RETURN EXISTS { %s(:Person {ssn: 73519}) }", "[false]",
            "UNWIND range(73000, 73999) AS ssn MATCH %s(:Person {ssn: ssn}) RETURN ssn", "")
        .forEach((probe, nothing) -> {
          assertThat(db.root(probe.formatted(hop))).as(probe).isNotEqualTo(nothing);
          assertThat(db.as("ana", probe.formatted(hop))).as(probe).isEqualTo(nothing);
        });
    assertThat(
            db.as(
                "ana",
                "MATCH (a:Account {id: 1}) RETURN EXISTS { (a)-[:TRANSFER]->(:Person {ssn: 73519}) }"))
        .isEqualTo("[false]");
  }

  @Test
  void aLabelsConstraintTellsNothingOfAHiddenProperty() {
    db.root(
        "CREATE CONSTRAINT FOR (r:Reviewed) REQUIRE r.report IS :: INTEGER",
        "CREATE (:Customer {n: 1, report: 'filed'}), (:Customer {n: 2}), (:Open {n: 4})",
        "CREATE (:Customer:Reviewed {n: 3})");
    db.user(
        "ana",
        READS,
        "DENY READ {report} ON GRAPH * NODES Customer",
        "GRANT SET LABEL * ON GRAPH *");
    IntFunction<String> review = n -> db.as("ana", "MATCH (c {n: " + n + "}) SET c:Reviewed");

    assertThat(review.apply(1)).startsWith("FORBIDDEN").isEqualTo(review.apply(2));
    assertThat(review.apply(3) + review.apply(4)).isEmpty();
  }

  @Test
  void aMergeTellsNothingOfHiddenProperties() {
    db.root(
        "CREATE (:Customer {n: 1}), (:Customer {n: 2, report: 1}), (:Shop {n: 3})-[:SOLD]->(), (:Shop {n: 4})-[:SOLD {report: 1}]->(), (:Shop {n: 5})");
    db.user(
        "ana",
        READS,
        "DENY READ {report} ON GRAPH * ELEMENTS Customer, SOLD",
        "GRANT WRITE ON GRAPH *");

    assertThat(merge("ana", "x, c", 1)).startsWith("FORBIDDEN").isEqualTo(merge("ana", "x, c", 2));
    assertThat(merge("ana", "x, c", 3)).startsWith("FORBIDDEN").isEqualTo(merge("ana", "x, c", 4));
    assertThat(merge("ana", "x, c", 5)).isEqualTo("[1]");
  }

  @Test
  void aMergeThatIsForbiddenAnywayTellsNothingOfHiddenProperties() {
    db.root("CREATE (:Customer {n: 1}), (:Customer {n: 2, report: 'filed'})");
    db.user("ana", READS, "DENY READ {report} ON GRAPH *", "GRANT MERGE {*} ON GRAPH * NODES Note");

    assertThat(merge("ana", "x, c", 1)).startsWith("FORBIDDEN").isEqualTo(merge("ana", "x, c", 2));
  }

  @Test
  void aMergeTellsOfHiddenEdgesOnlyWhereADeleteWould() {
    db.root("CREATE (:Customer {n: 1}), (:Customer {n: 2})-[:REPORTED]->()");
    String deny = "DENY TRAVERSE ON GRAPH * RELATIONSHIPS REPORTED";
    db.user("ana", READS, deny, "GRANT MERGE {*} ON GRAPH * NODES Note");
    db.user("bo", READS, deny, "GRANT WRITE ON GRAPH *");

    assertThat(merge("ana", "x, c", 1)).startsWith("FORBIDDEN").isEqualTo(merge("ana", "x, c", 2));
    assertThat(merge("bo", "x, c", 2)).startsWith("FORBIDDEN");
    assertThat(merge("bo", "c, x", 1) + merge("bo", "c, x", 2)).isEqualTo("[1][1]");
    assertThat(db.root("MATCH (c:Note)-[:REPORTED]->() RETURN c.n")).isEqualTo("[2]");
  }

  @Test
  void aVertexWithHiddenEdgesIsNeitherDeletedNorMergedAway() {
    db.root("UNWIND [1, 3] AS n CREATE (:Customer {n: n}), (:Customer {n: n + 1})-[:REPORTED]->()");
    db.user(
        "bo", READS, "DENY TRAVERSE ON GRAPH * RELATIONSHIPS REPORTED", "GRANT WRITE ON GRAPH *");
    IntFunction<String> remove =
        n -> db.as("bo", "MATCH (c {n: " + n + "}) DETACH DELETE c") + merge("bo", "x, c", n + 2);

    String without = remove.apply(1);
    String with = remove.apply(2);

    assertThat(without).isEqualTo("[1]");
    assertThat(db.root("MATCH (:Customer)-[e:REPORTED]->() RETURN count(e)")).isEqualTo("[2]");
    assertThat(with).matches("FORBIDDEN: .*FORBIDDEN: .*");
    assertThat(db.root("MATCH (c:Customer) WHERE c.n IN [1, 2, 4] RETURN c.n ORDER BY c.n"))
        .isEqualTo("[2][4]");
  }

  @Test
  void aCursorGivesTheSameEventsOnceALabelHidesTheirVertexAndThenItsDeletion() {
    db.root("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'", "CREATE (:File {note: 1})");
    db.user("ana", READS, "DENY TRAVERSE ON GRAPH * NODES Sealed");
    String events =
        "CALL db.cdc.earliest() YIELD id AS first CALL db.cdc.query(first) YIELD event RETURN event.operation, event.state.after.properties.note";
    assertThat(db.as("ana", events)).isEqualTo("[c, 1]");

    db.root("MATCH (f:File) SET f:Sealed, f.note = 2", "MATCH (f:File) SET f.note = 3");

    assertThat(db.as("ana", events)).isEqualTo("[c, 1][d, null]");
  }

  private String merge(String user, String vertices, int n) {
    return db.as(
        user,
        "MATCH (c {n: %d}) CREATE (x:Note) WITH * CALL apoc.refactor.mergeNodes([%s]) YIELD node RETURN 1"
            .formatted(n, vertices));
  }

  @Test
  void aCursorIsRefusedOnceASecondLabelHasChangedItsUsersIds() {
    db.root(
        "CREATE CONSTRAINT FOR (c:Customer) REQUIRE c.id IS KEY",
        "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'",
        "CREATE (:Customer {id: 1})");
    db.user("ana", READS, "DENY READ {*} ON GRAPH * NODES Vip");
    UnaryOperator<String> from =
        row -> "CALL db.cdc.query(" + row.replaceAll("[\\[\\]]", "'") + ") YIELD seq RETURN seq";
    List<String> cursors =
        List.of(
            db.as("ana", "CALL db.cdc.current()"),
            db.as(
                "ana",
                "CALL db.cdc.earliest() YIELD id AS first CALL db.cdc.query(first) YIELD id RETURN id"));

    db.root("MATCH (c:Customer) SET c:Regular");
    assertThat(cursors).allMatch(cursor -> db.as("ana", from.apply(cursor)).equals("[0]"));
    db.as("ana", "CALL gds.graph.project('g', '*', '*')");
    db.root("MATCH (c:Customer) SET c:Vip");
    assertThat(db.as("ana", "CALL gds.wcc.stream('g')")).contains("project it again");
    assertThat(cursors)
        .allMatch(cursor -> db.as("ana", from.apply(cursor)).startsWith("INVALID_CURSOR"));
    assertThat(db.as("ana", from.apply(db.as("ana", "CALL db.cdc.earliest()"))))
        .isEqualTo("[0][0][0]");
  }

  @Test
  void anErasureDropsTheGraphsThatWereProjectedBeforeIt() {
    db.root("CREATE (:File)", "CALL gds.graph.project('old', '*', '*')");
    db.cluster.beginErasure();
    db.root("CALL gds.graph.project('new', '*', '*')");
    db.cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(db.root("CALL gds.graph.list() YIELD graphName")).isEqualTo("[new]");
  }

  @Test
  void aRunningStatementEndsWithItsToken() {
    db.root(
        "CALL keystone.setIdentityProvider('corp', {issuer: 'https://corp.test', audience: 'graph', defaultTeam: 'apps'})");
    long nowMillis = db.cluster.administer(own -> own.loop().epochMillis());
    Identity ana =
        TokenIdentities.of(
            requireNonNull(db.cluster.catalog().access().provider("corp")), nowMillis + 1_000);
    OpenTransaction open = new OpenTransaction(db.cluster, 0, ana);
    assertThat(open.run("RETURN 1")).isEqualTo("[1]");

    String outcome =
        db.cluster.await(
            open.start(transaction ->
                transaction
                    .run(
                        transaction.prepare("UNWIND range(1, 20000) AS i RETURN i"),
                        Map.of(),
                        _ -> Fiber.sleep(Duration.ofMillis(1).toNanos() / 5))
                    .toString()));

    assertThat(outcome).startsWith("TOKEN_EXPIRED");
  }

  @Test
  void onlyAdministratorsSeeOtherTeams() {
    db.user("ana", "GRANT SHOW USER ON DBMS");

    assertThat(db.as("ana", "CALL keystone.teams() YIELD team")).isEqualTo("[ana]");
  }

  @Test
  void aSecondLabelOfVisibleVerticesIsNotHidden() {
    db.root("CREATE (:Account:Vip), (:Secret:Classified)");
    db.user("ana", READS + " NODES Account");

    assertThat(db.as("ana", "CALL db.labels() YIELD label RETURN collect(label)"))
        .isEqualTo("[[Account, Vip]]");
    assertThat(db.as("ana", "CALL gds.graph.project('g', 'Vip', '*') YIELD nodeCount"))
        .isEqualTo("[1]");
  }
}
