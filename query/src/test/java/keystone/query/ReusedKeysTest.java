package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryGraph;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch tells a vertex that others have changed from a new one with its key. */
final class ReusedKeysTest {
  private static final String PURGE =
      """
      MATCH (s:Session) WITH s, [{it: s}] AS nested ORDER BY s.id
      CALL (nested) { DELETE nested[0].it } IN TRANSACTIONS OF 1 ROW
      """;

  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void declareAKey() {
    database.run("CREATE CONSTRAINT FOR (s:Session) REQUIRE s.id IS UNIQUE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (:Session {id: 2})",
        "CREATE (s:Session) SET s.id = 2",
        "MERGE (:Session {id: 2})"
      })
  void aNewVertexIsLeftAloneEvenIfItsRowIsTheSame(String creation) {
    // The first round's vertices are older than stamps, and the second's have them.
    for (int round = 0; round < 2; round++) {
      purgeBeside("MATCH (s:Session {id: 2}) DELETE s", creation);
      assertThat(database.run("MATCH (s:Session) DELETE s RETURN count(*)").rows())
          .containsExactly(List.of(1L));
    }
  }

  @Test
  void oneThatWasOnlyRewrittenIsTheSameVertex() {
    for (int round = 0; round < 2; round++) {
      purgeBeside("MATCH (s:Session {id: 2}) SET s = {id: 2, other: true}");
      assertThat(database.run("MATCH (s:Session) RETURN s").rows()).isEmpty();
    }
  }

  @Test
  void soIsOneFromATransactionThatWasOpenBeforeTheFirstStamp() {
    database.run("CREATE (:Session {id: 1}), (:Session {id: 2})");
    MemoryGraph open = database.begin();
    database.run(open, "MATCH (s:Session {id: 2}) DELETE s", Map.of());
    database.run(open, "CREATE (:Session {id: 2})", Map.of());
    database.beforeEachBatch(number -> {
      if (number == 2) {
        database.commit(open);
      }
    });
    database.run(PURGE);
    assertThat(database.run("MATCH (s:Session) RETURN s.id").rows()).containsExactly(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void deletedVerticesThatHadOneKeyStayApart(int rows) {
    database.run("CREATE (:Session {id: 7})");
    String statement =
        """
        MATCH (first:Session) UNWIND range(1, 4) AS i
        CALL () { MATCH (old:Session {id: 7}) DELETE old CREATE (new:Session {id: 7}) RETURN old, new }
        IN TRANSACTIONS OF $rows ROWS
        CALL (old) { DELETE old } IN TRANSACTIONS
        WITH first, collect(old) AS olds, collect(new) AS news, count(DISTINCT old) AS a, count(DISTINCT new) AS b
        RETURN a, b, olds[0] = first, olds[1..] = news[..3], first IN news, COUNT { (:Session) }
        """;
    assertThat(database.run(statement, Map.of("rows", (long) rows)).rows())
        .containsExactly(List.of(4L, 4L, true, true, false, 1L));
  }

  private void purgeBeside(String... changes) {
    database.run("CREATE (:Session {id: 1}), (:Session {id: 2})");
    database.beforeEachBatch(number -> {
      if (number == 2) {
        List.of(changes).forEach(database::run);
      }
    });
    database.run(PURGE);
  }
}
