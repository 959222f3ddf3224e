package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Statements that end otherwise than in Neo4j, or than they should. */
@Tag("known-issue")
final class OpenDifferencesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  /** An even path to an odd vertex of the grid would have to go out to the loop and come back. */
  @Test
  void aGroupOfSeveralEdgesEndsThoughOnlyWalksReachSomeVertices() {
    database.run("UNWIND range(0, 35) AS i CREATE (:G {id: i})");
    database.run(
        "MATCH (a:G), (b:G) WHERE b.id - a.id = 6 OR (b.id - a.id = 1 AND b.id % 6 > 0) CREATE (a)-[:R]->(b)");
    database.run("MATCH (a:G {id: 14}) CREATE (a)-[:R]->()-[:R]->(x)-[:R]->()-[:R]->()-[:R]->(x)");
    database.limitCheckpoints(300);

    check("MATCH (:G {id: 0}) (()--()--())+ (b:G) RETURN count(DISTINCT b)", "[[18]]", "TIMED_OUT");
  }

  /** No row's filter may see the new edges, and the write cannot wait, since it binds one. */
  @Test
  void aFilterSeesEarlierCallsThoughItReadsWhatAWriteInBetweenBinds() {
    database.run("CREATE (:A {b: 100})");

    check(
        """
        MATCH (a:A) UNWIND [60, 60] AS v WITH * WHERE a.b >= v + COUNT { (a)-[:PAID]->() }
        CREATE (a)-[p:PAID]->() WITH * CALL apoc.atomic.subtract(a, 'b', v) YIELD newValue
        RETURN newValue
        """,
        "[[40]]",
        "[[40], [-20]]");
  }

  private void check(String statement, String right, String known) {
    String outcome = outcomeOf(statement);

    assertThat(outcome).as(statement).isIn(right, known);
    assumeTrue(outcome.equals(right), "Known issue: " + statement + " gives " + known);
  }

  private String outcomeOf(String statement) {
    try {
      return database.run(statement).rows().toString();
    } catch (KeystoneException e) {
      return e.code().name();
    }
  }
}
