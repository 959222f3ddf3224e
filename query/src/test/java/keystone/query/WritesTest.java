package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.change.Change;
import keystone.query.result.Counter;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryDatabase.Outcome;
import keystone.query.testing.MemoryGraph;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The effects of writes, the holds that they take, and the rounds that batches of them cost. */
final class WritesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void load() {
    database.run("CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    database.run("CREATE (:Account {id: 1, risk: 0})-[:PAID {ts: 5}]->(:Account {id: 'two'})");
  }

  @Test
  void aPropertyWriteIsExclusiveIfItsTransactionReadAnyValue() {
    assertThat(isShared("MATCH (a:Account {id: 1}) SET a.risk = 3")).isTrue();
    assertThat(isShared("MATCH (a:Account {id: 1}) SET a.risk = a.risk + 1")).isFalse();
    assertThat(isShared("MATCH (a:Account {id: 1, risk: 4}) SET a.risk = 3")).isFalse();
    assertThat(isShared("MATCH (a:Account {id: 1})-->() SET a.risk = 3")).isFalse();
    assertThat(
            isShared(
                "MATCH (a:Account {id: 1}) RETURN a.risk",
                "MATCH (a:Account {id: 1}) SET a.risk = 3"))
        .isFalse();
    assertThat(
            isShared(
                "MATCH (a:Account {id: 1}) SET a.risk = 3", "MATCH (a:Account {id: 1}) RETURN a"))
        .isFalse();
  }

  @Test
  void aPropertyWriteIsExclusiveAfterAScanOrATestOfAVertexThatItDoesNotHold() {
    String write = "MATCH (a:Account {id: 1}) SET a.risk = 3";
    for (String read :
        List.of(
            "MATCH (b:Booking) RETURN count(b)",
            "MATCH (b:Account) RETURN count(b)",
            "MATCH (b:Account) WHERE b.id > 7 RETURN b.id",
            "MATCH ()-[e:PAID]->() RETURN count(e)",
            "MATCH (b:Account {id: 7}) RETURN count(b)",
            "MATCH (b:Account {id: 'two'}) RETURN count(b)",
            "RETURN EXISTS { (:Account {id: 7}) }",
            "MERGE (:Account {id: 'two'})")) {
      assertThat(isShared(read, write)).as(read).isFalse();
      assertThat(isShared(write, read)).as(read).isFalse();
    }
    assertThat(
            isShared(
                "MATCH (a:Account {id: 1}), (b:Account {id: 'two'}) SET a.risk = 3 CREATE (a)-[e:PAID]->(b) DELETE e"))
        .isFalse();
  }

  @Test
  void aPropertyWriteIsSharedIfEveryVertexThatWasSoughtIsHeld() {
    assertThat(
            isShared(
                "MATCH (a:Account {id: 1}), (b:Account {id: 'two'}) SET a.risk = 3 CREATE (a)-[:PAID]->(b), (:Account {id: 7})"))
        .isTrue();
  }

  @Test
  void aWriteThatChangesNothingTakesItsHoldAndCountsNothing() {
    for (String lock :
        List.of(
            "SET x._lock = null",
            "REMOVE x._lock",
            "SET x += {}",
            "SET x += $none",
            "SET x += $nulls",
            "FOREACH (i IN [1] | REMOVE x._lock)",
            "CALL (x) { SET x += {} }")) {
      Map<String, Object> parameters =
          Map.of("none", Map.of(), "nulls", Collections.singletonMap("unheardOf", null));
      Outcome onVertex = database.run("MATCH (x:Account {id: 1})-->() " + lock, parameters);
      assertThat(changes(onVertex))
          .as(lock)
          .singleElement()
          .matches(change -> change instanceof Change.PatchVertex patch && !patch.shared());
      Outcome onEdge = database.run("MATCH (:Account {id: 1})-[x]->() " + lock, parameters);
      assertThat(changes(onEdge))
          .as(lock)
          .hasSize(2)
          .hasOnlyElementsOfType(Change.ReplaceEdge.class);
      assertThat(onVertex.summary().counters()).isEmpty();
      assertThat(onEdge.summary().counters()).isEmpty();
    }
    for (String lock :
        List.of(
            "MATCH (x:Account {id: 1}) SET x.id = 1",
            "MATCH (x:Account {id: 'two'}) SET x = {id: 'two'}",
            "MERGE (x:Account {id: 1}) ON MATCH SET x._lock = null")) {
      assertThat(changes(database.run(lock)))
          .as(lock)
          .singleElement()
          .isInstanceOf(Change.PatchVertex.class);
    }
    assertThat(rows("MATCH (a)-[e]->() RETURN properties(a), properties(e)"))
        .containsExactly(List.of(Map.of("id", 1L, "risk", 0L), Map.of("ts", 5L)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (x:Account {id: 1}) SET x.n = 2, x.n = 3",
        "MATCH (x:Account {id: 1}) SET x.risk = null, x['risk'] = 3",
        "MATCH ()-[e]->() SET e.ts = 2, e.ts = null",
        "MERGE (x:Account {id: 1}) ON MATCH SET x.n = 2, x.n = 3"
      })
  void aPropertyThatNeighboursSetTwiceCountsOnce(String statement) {
    assertThat(database.run(statement).summary().counters())
        .isEqualTo(Map.of(Counter.PROPERTIES_SET, 1L));
  }

  @Test
  void aNewEdgeTakesOneRoundAndOnlyGuardsItsEnds() {
    Outcome outcome =
        database.run("MATCH (a:Account {id: 1}), (b:Account {id: 'two'}) CREATE (a)-[:PAID]->(b)");

    assertThat(outcome.graph().rounds()).isEqualTo(1);
    assertThat(changes(outcome)).hasSize(2).hasOnlyElementsOfType(Change.AddEdge.class);
  }

  @Test
  void aMergeHoldsWhatItCreatesAndNothingWhenItMatches() {
    String edge =
        "MATCH (a:Account {id: 1}), (b:Account {id: 'two'}) MERGE (b)-[k:KNOWS]->(a) ON CREATE SET k.ts = 1";

    assertThat(changes(database.run(edge)))
        .hasSize(3)
        .hasOnlyElementsOfTypes(Change.HoldPair.class, Change.AddEdge.class);
    assertThat(changes(database.run(edge))).isEmpty();
    assertThat(changes(database.run("MERGE (:Tag {name: 'x'})")))
        .hasAtLeastOneElementOfType(Change.HoldName.class);
    assertThat(changes(database.run("MERGE (:Tag {name: 'x'})"))).isEmpty();
  }

  @Test
  void mergesOfEqualValuesHoldTheSameName() {
    MemoryGraph one = database.begin();
    MemoryGraph other = database.begin();
    database.run(one, "MERGE (:Tag {a: 1, b: 'x'})", Map.of());
    database.run(other, "MERGE (:Tag {b: 'x', a: 1.0})", Map.of());

    assertThat(one.writes().changes().stream().filter(other.writes().changes()::contains))
        .singleElement()
        .isInstanceOf(Change.HoldName.class);
  }

  @Test
  void aBatchOfMergesTakesARoundForEachClauseAndSeesItsOwnRows() {
    Outcome outcome =
        database.run(
            """
            UNWIND range(0, 999) AS i
            MERGE (a:Account {id: 10 + i % 10}) ON CREATE SET a.seen = 1 ON MATCH SET a.seen = a.seen + 1
            MERGE (b:Account {id: 10 + i % 5})
            MERGE (a)-[r:NEAR]-(b) ON CREATE SET r.n = 1 ON MATCH SET r.n = r.n + 1
            """);

    assertThat(outcome.graph().rounds()).isEqualTo(3);
    assertThat(outcome.summary().counters())
        .containsEntry(Counter.NODES_CREATED, 10L)
        .containsEntry(Counter.RELATIONSHIPS_CREATED, 10L);
    assertThat(rows("MATCH (a)-[r:NEAR]->() RETURN DISTINCT a.seen, r.n"))
        .containsExactly(List.of(100L, 100L));
  }

  @Test
  void aMergeWhoseActionsChangeWhatItMatchesGoesRowByRow() {
    database.run("UNWIND [1, 2, 1] AS i MERGE (t:Tag {n: i}) ON CREATE SET t.n = i + 1");

    assertThat(rows("MATCH (t:Tag) RETURN t.n")).containsExactly(List.of(2L), List.of(2L));
  }

  @Test
  void eachRowOfASetSeesTheRowsBeforeIt() {
    Outcome outcome =
        database.run(
            "UNWIND range(1, 20000) AS i MATCH (a:Account {id: 1}) SET a.risk = a.risk + 1 RETURN max(a.risk)");

    assertThat(outcome.rows()).containsExactly(List.of(20000L));
    assertThat(changes(outcome)).hasSize(1);
  }

  @Test
  void aClauseSeesAllEarlierWritesAndNoLaterOnes() {
    assertThat(rows("MATCH (n) CREATE (:Copy) WITH 1 AS one MATCH (c:Copy) RETURN count(*)"))
        .containsExactly(List.of(4L));
    assertThat(rows("UNWIND range(1, 5) AS i CREATE (:Cut) RETURN i LIMIT 0")).isEmpty();
    assertThat(rows("MATCH (c:Cut) RETURN count(*)")).containsExactly(List.of(5L));
  }

  @Test
  void eachRunOfAWritingSubquerySeesTheRunsBeforeIt() {
    assertThat(
            rows(
                "UNWIND [1, 2, 3] AS i CALL () { CREATE (:Run) WITH 1 AS x MATCH (r:Run) RETURN count(r) AS n } RETURN n"))
        .containsExactly(List.of(1L), List.of(2L), List.of(3L));
    assertThat(
            rows(
                "MATCH (a:Account {id: 1}) FOREACH (i IN [1, 2] | SET a.risk = a.risk + i SET a.risk = a.risk * 10) RETURN a.risk"))
        .containsExactly(List.of(120L));
  }

  @Test
  void aKeyIsRequiredUniqueAndFixed() {
    for (String statement :
        List.of(
            "CREATE (:Account {id: 1.0})",
            "CREATE (:Account {id: 7}), (:Account {id: 7})",
            "CREATE (:Account {risk: 1})",
            "CREATE (:Account {id: 1.5})",
            "MERGE (:Account {id: 1, risk: 9})",
            "MATCH (a:Account {id: 1}) SET a.id = 2",
            "MATCH (a:Account {id: 1}) REMOVE a.id",
            "MATCH (a:Account {id: 1}) SET a = {risk: 1}")) {
      assertFails(statement, ErrorCode.CONSTRAINT_VIOLATED);
    }
    assertThat(rows("MATCH (a:Account {id: 1}) SET a = {id: 1, x: 2} RETURN properties(a)"))
        .containsExactly(List.of(Map.of("id", 1L, "x", 2L)));
  }

  @Test
  void aVertexGoesOnlyWithAllItsEdges() {
    assertFails("MATCH (a:Account {id: 1}) DELETE a", ErrorCode.CONSTRAINT_VIOLATED);
    assertFails(
        "MATCH (a:Account {id: 1}) DETACH DELETE a CREATE (a)-[:PAID]->()",
        ErrorCode.ENTITY_NOT_FOUND);
    database.run("MATCH (a:Account {id: 1}) CREATE (a)-[:PAID]->(a)");

    Outcome outcome = database.run("MATCH (a:Account {id: 1})-[r]-() DELETE a WITH r DELETE r");

    assertThat(outcome.summary().counters())
        .isEqualTo(Map.of(Counter.NODES_DELETED, 1L, Counter.RELATIONSHIPS_DELETED, 2L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DETACH DELETE a WITH a # RETURN count(*)",
        "CALL (a) { DETACH DELETE a } IN TRANSACTIONS WITH a # RETURN count(*)",
        "CALL (a) { DETACH DELETE a } IN TRANSACTIONS CALL (a) { # SET a.risk = 1 RETURN count(*) AS n } IN TRANSACTIONS RETURN n"
      })
  void aDeletedVertexMatchesNoLabel(String statement) {
    assertMatchesNothing(
        statement,
        "MATCH (a:Account)",
        "WITH a AS b, a MATCH (b:Account)",
        "WITH a WHERE EXISTS { (a:Account) }");
  }

  /** Within the transaction that deleted it, such a test fails: see {@code known-answers.txt}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL (a) { DETACH DELETE a } IN TRANSACTIONS WITH a # RETURN count(*)",
        "CALL (a) { DETACH DELETE a } IN TRANSACTIONS CALL (a) { # SET a.risk = 1 RETURN count(*) AS n } IN TRANSACTIONS RETURN n"
      })
  void aVertexThatAnEarlierBatchDeletedMatchesNoKeyOrWildcard(String statement) {
    assertMatchesNothing(statement, "MATCH (a {id: 3})", "MATCH (a) WHERE a.id > 2", "MATCH (a:%)");
  }

  private void assertMatchesNothing(String statement, String... matches) {
    for (String match : matches) {
      database.run("CREATE (:Account {id: 3})");
      assertThat(database.run("MATCH (a:Account {id: 3}) " + statement.replace("#", match)).rows())
          .as(match)
          .containsExactly(List.of(0L));
    }
  }

  @Test
  void aKeyCanBeDeletedAndCreatedAgainInOneStatement() {
    database.run(
        "MATCH (a:Account {id: 1}) DETACH DELETE a CREATE (:Account {id: 1, fresh: true})");

    assertThat(rows("MATCH (a:Account {id: 1}) RETURN keys(a), COUNT { (a)--() }"))
        .containsExactly(List.of(List.of("id", "fresh"), 0L));
  }

  @Test
  void aNameThatAStatementInventsCanBeReadByIt() {
    Outcome outcome =
        database.run(
            "MATCH (a:Account {id: 1}) SET a += $more WITH a MATCH (b:Account {novel: 1}) RETURN b.novel",
            Map.of("more", Map.of("novel", 1L)));

    assertThat(outcome.rows()).containsExactly(List.of(1L));
  }

  private boolean isShared(String... statements) {
    MemoryGraph transaction = database.begin();
    for (String statement : statements) {
      database.run(transaction, statement, Map.of());
    }
    database.commit(transaction);
    return ((Change.PatchVertex) transaction.writes().changes().getFirst()).shared();
  }

  private static List<Change> changes(Outcome outcome) {
    return outcome.graph().writes().changes();
  }

  private List<List<@Nullable Object>> rows(String statement) {
    return database.run(statement).rows();
  }

  private void assertFails(String statement, ErrorCode code) {
    assertThatExceptionOfType(KeystoneException.class)
        .as(statement)
        .isThrownBy(() -> database.run(statement))
        .matches(failure -> failure.code() == code);
  }
}
