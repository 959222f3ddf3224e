package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forms that the comparison with Neo4j leaves out, because Neo4j's own answers to them vary. */
final class DisputedAnswersTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void loadAChain() {
    database.run("CREATE CONSTRAINT FOR (n:N) REQUIRE n.id IS UNIQUE");
    database.run("CREATE (:N {id: 1})-[:R]->(:N {id: 2})-[:R]->(:N {id: 3})-[:R]->(:N {id: 4})");
  }

  @Test
  void aFloatInAListOfKeysFindsItsIntegerOnce() {
    assertThat(
            database
                .run("MATCH (n:N) WHERE n.id IN [1.0, 1, 2.5, 3.0] RETURN n.id ORDER BY n.id")
                .rows())
        .containsExactly(List.of(1L), List.of(3L));
  }

  /** Neo4j runs it with the first filter and fails it with the second, which means the same. */
  @ParameterizedTest
  @ValueSource(strings = {"n.id > 3", "n.id = 4"})
  void aGuardBeforeAFilterHoldsForRowsPastTheLimit(String filter) {
    String statement =
        "MATCH (n:N) SET n.q = 1 WITH n, 1 / (n.id - 1) AS guard WHERE # RETURN n.id ORDER BY n.id DESC LIMIT 1";
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(statement.replace("#", filter)))
        .matches(failure -> failure.code() == ErrorCode.ARITHMETIC);
  }

  /** Neo4j runs it if the same limit is a literal. */
  @Test
  void aGuardHoldsForRowsPastALimitThatIsAParameter() {
    String statement =
        "MATCH (n:N) SET n.q = 1 WITH n, 1 / (n.id - 1) AS guard RETURN n.id ORDER BY n.id DESC LIMIT $n";
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(statement, Map.of("n", 1L)))
        .matches(failure -> failure.code() == ErrorCode.ARITHMETIC);
  }

  /** Neo4j gives these for an edge of a variable length, and otherwise null and a vertex -1. */
  @Test
  void anEdgeThatAnEarlierBatchDeletedKeepsItsTypeAndEnds() {
    String statement =
        "MATCH (:N {id: 1})-[e]->() CALL (e) { DELETE e } IN TRANSACTIONS RETURN type(e), startNode(e).id";
    assertThat(database.run(statement).rows()).containsExactly(List.of("R", 1L));
  }

  /** Neo4j gives this if the vertex has passed through a list, and otherwise null. */
  @Test
  void aProjectionOfWhatAnEarlierBatchDeletedHoldsNulls() {
    String statement =
        "MATCH (n:N {id: 1}) CALL (n) { DETACH DELETE n } IN TRANSACTIONS RETURN n {.id}";
    assertThat(database.run(statement).rows())
        .containsExactly(List.of(Collections.singletonMap("id", null)));
  }

  /** Neo4j's ALL SHORTEST finds none of these, though its plain MATCH finds all six. */
  @Test
  void allShortestCyclesAreThoseThatAMatchFinds() {
    database.run("MATCH (a:N {id: 1}), (b:N {id: 2}) CREATE (a)-[:R]->(b), (b)-[:R]->(a)");
    assertThat(database.run("MATCH p = ALL SHORTEST (a:N {id: 1})--+(a) RETURN p").rows())
        .hasSize(6)
        .containsExactlyInAnyOrderElementsOf(
            database.run("MATCH p = (a:N {id: 1})--{2}(a) RETURN p").rows());
  }

  @Test
  void existsHonoursTheBoundsOfAVariableLengthPattern() {
    assertThat(
            database
                .run(
                    "MATCH (n:N) WHERE exists((n)-[:R*1..2]->(:N {id: 4})) RETURN n.id ORDER BY n.id")
                .rows())
        .containsExactly(List.of(2L), List.of(3L));
  }
}
