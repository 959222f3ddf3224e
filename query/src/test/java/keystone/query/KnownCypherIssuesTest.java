package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Map;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each gives Neo4j's answer or exactly its known symptom, and is skipped while it has that. */
@Tag("known-issue")
final class KnownCypherIssuesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void load() {
    database.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS UNIQUE");
    database.run("UNWIND range(1, 4) AS i CREATE (:K {id: i, x: i - 1})-[:E]->(:N)");
  }

  @Test
  void twoDeletedVerticesThatHadOneKeyDifferAfterTheirBatches() {
    check(
        """
        UNWIND [7, 7, 7] AS i
        CALL (i) { OPTIONAL MATCH (o:K {id: i}) DELETE o CREATE (k:K {id: i}) RETURN k }
        IN TRANSACTIONS OF 1 ROW RETURN count(DISTINCT k)
        """,
        "[[3]]",
        "[[2]]");
  }

  @Test
  void aByteArrayEqualsAListOfItsBytes() {
    check("RETURN $bytes = [1, 3]", "[[true]]", "[[false]]");
  }

  @Test
  void aPropertyCanBeSoughtInAByteArray() {
    check("MATCH (k:K) WHERE k.id IN $bytes RETURN count(*)", "[[2]]", "TYPE");
  }

  @Test
  void aPatternComprehensionInAWhereIsNotTakenForAGroupingKey() {
    check(
        """
        MATCH (a:K)-->(b) WITH size([(a)-->(b) | 1]) AS key, count(*) AS c
        WHERE size([(a)-->(b) | 1]) = 1 RETURN c
        """,
        "[]",
        "[[4]]");
  }

  @Test
  void anUnreadItemOfARowThatALimitDropsFailsNothing() {
    check(
        "MATCH (k:K) SET k.q = 1 WITH k, 1 / k.x AS z RETURN k.id ORDER BY k.id DESC LIMIT 1",
        "[[4]]",
        "ARITHMETIC");
  }

  @Test
  void unreadPropertiesOfADeletedVertexFailNothing() {
    check(
        "MATCH (k:K) DETACH DELETE k WITH k, properties(k) AS z RETURN count(*)",
        "[[4]]",
        "ENTITY_NOT_FOUND");
  }

  @Test
  void aSelectorOverTwoLongLinksOfOneTypeEnds() {
    database.run("CREATE CONSTRAINT FOR (g:G) REQUIRE g.id IS UNIQUE");
    database.run("UNWIND range(0, 35) AS i CREATE (:G {id: i})");
    database.run(
        """
        MATCH (a:G) UNWIND [CASE WHEN a.id % 6 < 5 THEN a.id + 1 END, a.id + 6] AS k
        MATCH (b:G {id: k}) CREATE (a)-[:R]->(b)
        """);
    database.limitCheckpoints(300);
    check(
        "MATCH p = ANY SHORTEST (:G {id: 0})-[:R]-+(:G {id: 1})-[:R]-+(:G {id: 2}) RETURN length(p)",
        "[[2]]",
        "TIMED_OUT");
  }

  private void check(String statement, String right, String symptom) {
    String outcome;
    try {
      outcome = database.run(statement, Map.of("bytes", new byte[] {1, 3})).rows().toString();
    } catch (KeystoneException e) {
      outcome = e.code().name();
    }
    assertThat(outcome).isIn(right, symptom);
    assumeTrue(outcome.equals(right), "Known issue: gives " + symptom + ", and not " + right);
  }
}
