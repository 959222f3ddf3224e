package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.change.Change;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a list is wanted, a byte array is one of integers, as in Neo4j. */
final class ByteArraysTest {
  private static final Map<String, byte[]> BYTES =
      Map.of("b", new byte[] {1, 2, -3}, "none", new byte[0]);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[size($b), $b[0], head($b), last($b)] = [3, 1, 1, -3]",
        "$b[1..] = [2, -3] AND reverse($b) = [-3, 2, 1]",
        "2 IN $b AND any(x IN $b WHERE x = -3)",
        "$b + 1 = [1, 2, -3, 1] AND $b || [1] = [1, 2, -3, 1]",
        "COLLECT { UNWIND $b AS x RETURN x } = [1, 2, -3]",
        "$b = [1, 2, -3] AND [1.0, 2.0, -3.0] = $b AND $b <> [1, 2] AND {a: $b} = {a: [1, 2, -3]}",
        "($b = [1, 2, null]) IS NULL AND ($b < ['a']) IS NULL",
        "$b < [1, 3] AND [1, 2] < $b AND $b <= [1, 2, -3]",
        "$b IN [[1, 2, -3]] AND $b IN [0, 1, 2, 3, 4, 5, 6, 7, [1, 2, -3]]",
        "COUNT { UNWIND [$b, [1, 2, -3], [1.0, 2, -3]] AS x RETURN DISTINCT x } = 1",
        "COLLECT { UNWIND [[2], $b, [1]] AS x RETURN size(x) ORDER BY x } = [1, 3, 1]",
        "$b IS :: LIST<INTEGER NOT NULL>"
      })
  void itIsAList(String test) {
    assertThat(new MemoryDatabase(1).run("RETURN " + test, BYTES).rows())
        .containsExactly(List.of(true));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "MATCH (k:K) WHERE k.id IN $b RETURN count(*); 2",
        "MATCH (k:K) WHERE k.n IN $b RETURN count(*); 2",
        "MATCH (k:K) WHERE k.code IN $b RETURN count(*); 2",
        "MATCH ()-[e]->() WHERE e.n IN $b RETURN count(*); 2",
        "MATCH (k:K {code: $b}) RETURN k.id; 5",
        "MATCH (k:K {code: [7.0]}) RETURN k.id; 6",
        "MERGE (k:K {code: $b}) RETURN k.id; 5"
      })
  void storedValuesAreSoughtInEitherForm(String statement, long answer) {
    assertThat(withCodes().run(statement, BYTES).rows()).containsExactly(List.of(answer));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (:K {id: 9, code: $b})",
        "CREATE (:K {id: 9, code: [7]})",
        "CREATE (:K {id: 8, code: $none}), (:K {id: 9, code: []})"
      })
  void aUniqueValueRulesOutItsOtherForm(String statement) {
    MemoryDatabase database = withCodes();
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() -> database.run(statement, BYTES))
        .matches(failure -> failure.code() == ErrorCode.CONSTRAINT_VIOLATED);
  }

  @Test
  void aUniqueValueMayChangeItsForm() {
    MemoryDatabase database = withCodes();
    database.run("MATCH (k:K {id: 5}) SET k.code = $b", BYTES);
    assertThat(
            database
                .run("CALL keystone.checkConstraint('unique0') YIELD missing, stray RETURN *")
                .rows())
        .containsExactly(List.of(0L, 0L));
  }

  @Test
  void rivalsWhoWriteTheTwoFormsHoldOneName() {
    assertThat(heldBy("CREATE (:K {id: 8, code: $none})"))
        .hasSize(1)
        .isEqualTo(heldBy("CREATE (:K {id: 9, code: []})"));
  }

  private static List<Change> heldBy(String statement) {
    return withCodes().run(statement, BYTES).graph().writes().changes().stream()
        .filter(Change.HoldName.class::isInstance)
        .toList();
  }

  private static MemoryDatabase withCodes() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.code IS UNIQUE");
    database.run("UNWIND range(1, 4) AS i CREATE (:K {id: i, n: i, code: i})-[:E {n: i}]->()");
    database.run(
        "CREATE (:K {id: 5, code: [1, 2, -3]}), (:K {id: 6, code: $seven})",
        Map.of("seven", new byte[] {7}));
    return database;
  }
}
