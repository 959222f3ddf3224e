package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements that end otherwise than in Neo4j. */
@Tag("known-issue")
final class OpenDifferencesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @Test
  void aSearchForEverythingFindsAnEmptyList() {
    database.run("CREATE FULLTEXT INDEX texts FOR (n:N) ON EACH [n.text]");
    database.run("CREATE (:N {text: ['word']}), (:N {text: []})");

    check(
        "CALL db.index.fulltext.queryNodes('texts', '*:*') YIELD node RETURN count(node)",
        "[[2]]",
        "[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "MATCH (n:N) CALL apoc.create.addLabels(id(n), ['L']) YIELD node RETURN node:L; [[true]]; TYPE",
        "RETURN apoc.convert.fromJsonMap('{\"a\": {\"b\": 1}}', '$.a').b; [[1]]; SYNTAX",
        "OPTIONAL CALL db.labels() YIELD label RETURN count(label); [[1]]; UNSUPPORTED",
        "RETURN coll.sort([2, 1])[0]; [[1]]; UNSUPPORTED",
        "MATCH (n:N) RETURN property_exists(n, x); [[true]]; UNSUPPORTED",
        "RETURN round(1.5, 1, 'UNNECESSARY'); [[1.5]]; ARGUMENT"
      })
  void aValidCallIsAnswered(String statement, String right, String refusal) {
    database.run("CREATE (:N {x: 1})");

    check(statement, right, refusal);
  }

  @Test
  void aTestForAnyLabelOfADeletedVertexFails() {
    database.run("CREATE (:N)");

    check("MATCH (a:N) DELETE a WITH a MATCH (a:%) RETURN count(*)", "ENTITY_NOT_FOUND", "[[0]]");
  }

  @Test
  void aUnitThatIsSpelledTwiceHasNeo4jsValue() {
    check("RETURN duration({days: 1, DAYS: 2}).days", "[[1]]", "[[2]]");
  }

  @Test
  void aLowerBoundOfTwoDoesNotListEveryPath() {
    database.run("UNWIND range(0, 35) AS i CREATE (:G {id: i})");
    database.run("MATCH (a:G), (b:G) WHERE b.id - a.id IN [1, 6] CREATE (a)-[:R]->(b)");
    database.limitCheckpoints(300);
    String statement = "MATCH (:G {id: 0})-[:R*#..]-(b) RETURN count(DISTINCT b)";
    assertThat(outcomeOf(statement.replace("#", "1"))).isEqualTo("[[36]]");

    check(statement.replace("#", "2"), "[[36]]", "TIMED_OUT");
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
