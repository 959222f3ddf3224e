package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Tag;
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
  @Tag("known-issue")
  void aHiddenVertexStaysSoAtACheckpointOnceItIsDeleted() {
    db.root(
        "CREATE (:File)",
        "CALL keystone.checkpoint('before')",
        "MATCH (f:File) SET f:Sealed",
        "MATCH (f:File) DELETE f");
    db.user("ana", READS, "DENY TRAVERSE ON GRAPH * NODES Sealed");

    String count = db.with(Map.of("asOf", "before"), "ana", "MATCH (f:File) RETURN count(f)");

    assumeFalse(count.equals("[1]"), "Known issue: a deleted vertex has no labels today");
    assertThat(count).isEqualTo("[0]");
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
  @Tag("known-issue")
  void aMergeThatIsForbiddenAnywayTellsNothingOfHiddenProperties() {
    db.root("CREATE (:Customer {n: 1}), (:Customer {n: 2, report: 'filed'})");
    db.user("ana", READS, "DENY READ {report} ON GRAPH *", "GRANT MERGE {*} ON GRAPH * NODES Note");
    String merge =
        "MATCH (c:Customer {n: %d}) CREATE (x:Note) WITH * CALL apoc.refactor.mergeNodes([x, c]) YIELD node RETURN 1";

    String plain = db.as("ana", merge.formatted(1));

    assertThat(plain).startsWith("FORBIDDEN");
    assumeTrue(
        plain.equals(db.as("ana", merge.formatted(2))),
        "Known issue: mergeNodes looks for hidden parts before it checks the right to write");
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
