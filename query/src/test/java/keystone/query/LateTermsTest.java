package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.model.read.ReadSpec;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key finds its vertex, though a call or a guard has some terms tested after their MATCH. */
final class LateTermsTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        MATCH (a:K), (b:K) WHERE a.id = 1 AND b.id = 2
        CALL apoc.atomic.add(a, $name, 1) YIELD newValue RETURN newValue
        """,
        """
        MATCH (a:K)-[:T]->(p) WHERE a.id = 1
        CALL apoc.atomic.add(p, $name, 1) YIELD newValue RETURN newValue
        """,
        """
        MATCH (a:K), (b:K) WHERE a.id = 1 AND b.id = 2
        CALL (a, b) {
          CALL apoc.lock.nodes([a, b]) CALL apoc.atomic.add(a, 'n', 1) YIELD newValue RETURN newValue
        }
        RETURN newValue
        """,
        """
        MATCH (a:K) MATCH (b:K)
        WHERE a.id = 1 AND b.id = 2 AND apoc.util.validatePredicate(a.n < 0, 'no', [])
        RETURN a.n + 1
        """
      })
  void noLabelIsScanned(String statement) {
    database.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS KEY");
    database.run("UNWIND range(1, 20) AS i CREATE (:K {id: i, n: 100})-[:T]->(:P {n: 100})");

    MemoryDatabase.Outcome outcome = database.run(statement, Map.of("name", "n"));

    assertThat(outcome.rows()).containsExactly(List.of(101L));
    assertThat(outcome.graph().reads()).isNotEmpty().noneMatch(ReadSpec.Scan.class::isInstance);
  }
}
