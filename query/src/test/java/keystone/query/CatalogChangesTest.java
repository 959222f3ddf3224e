package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.result.Counter;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer may depend on which names were in use when its plan was made. */
final class CatalogChangesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void loadAnAccount() {
    database.run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY");
    database.run("CREATE (:Account {id: 1, credit: 100})-[:OWNS]->(:Card)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE NOT a:Frozen",
        "WHERE NOT 'Frozen' IN labels(a)",
        "WHERE a:!Frozen&Account",
        "WHERE none(x IN [a] WHERE x:Frozen)",
        "WHERE NOT a:Card",
        "WHERE NOT (a)-[:HOLD]->()",
        "WHERE NOT EXISTS { (:Frozen) }",
        "WHERE a.frozen IS NULL"
      })
  void aWriteThatIsGuardedByAnUnusedNameIsNotBlind(String guard) {
    assertThat(isBlind("MATCH (a:Account {id: 1}) " + guard + " SET a.credit = 5")).isFalse();
  }

  @Test
  void norIsOneThatIsGuardedByAProcedure() {
    String text =
        """
        CALL db.labels() YIELD label WITH collect(label) AS labels WHERE NOT 'Frozen' IN labels
        MATCH (a:Account {id: 1}) SET a.credit = 5
        """;
    assertThat(isBlind(text)).isFalse();
  }

  @Test
  void aWriteByKeyAloneStaysBlind() {
    assertThat(isBlind("MATCH (a:Account {id: 1}) SET a.credit = 5")).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "toInteger(a:Frozen); SET a:Frozen",
        "size(labels(a)) - 1; SET a:Frozen",
        "COUNT { (a)-[:HOLD]->() }; CREATE (a)-[:HOLD]->(a)",
        "COUNT { (a)-[:!OWNS]->() }; CREATE (a)-[:HOLD]->(a)",
        "COUNT { (a)-->(n) WHERE NOT n:Card }; CREATE (a)-[:OWNS]->(:Loan)",
        "COUNT { (:!Card&!Account) }; CREATE (:Alarm)"
      })
  void batchesAndLaterClausesSeeNamesThatAreNewSinceTheStart(String count, String change) {
    beforeSecondBatch("MATCH (a:Account {id: 1}) " + change);
    String text =
        """
        MATCH (a:Account {id: 1}) UNWIND [1, 2] AS i
        CALL (a) { SET a.credit = 0 RETURN %s AS inside } IN TRANSACTIONS OF 1 ROW
        RETURN inside, %s
        """
            .formatted(count, count);
    assertThat(database.run(text).rows()).containsExactly(List.of(0L, 1L), List.of(1L, 1L));
  }

  @Test
  void batchesUseAKeyThatIsNewSinceTheStart() {
    beforeSecondBatch("CREATE CONSTRAINT FOR (l:Loan) REQUIRE l.id IS UNIQUE");
    database.run(
        """
        UNWIND [0, 1, 2] AS i
        CALL (i) { WITH i WHERE i > 0 MERGE (l:Loan {id: 1}) SET l.paid = coalesce(l.paid, 0) + 1 }
        IN TRANSACTIONS OF 1 ROW
        """);
    assertThat(database.run("MATCH (l:Loan) RETURN l.paid").rows()).containsExactly(List.of(2L));
  }

  @Test
  void aBatchThatTheNewSchemaForbidsEndsTheStatement() {
    beforeSecondBatch("CREATE CONSTRAINT FOR (l:Loan) REQUIRE l.id IS KEY");
    assertThatExceptionOfType(KeystoneException.class)
        .isThrownBy(() ->
            database.run(
                """
                UNWIND [1, 2] AS i CALL (i) { WITH i WHERE i > 1 CREATE (:Account:Loan {id: i}) }
                IN TRANSACTIONS OF 1 ROW ON ERROR CONTINUE
                """))
        .matches(failure -> failure.code() == ErrorCode.CONFLICT);
  }

  @Test
  void anOutdatedCatalogRefusesNothing() {
    MemoryDatabase earlier = new MemoryDatabase(1);
    earlier.run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    earlier.run("CREATE CONSTRAINT FOR (c:Card) REQUIRE c.id IS UNIQUE");
    PreparedStatement statement =
        new QueryEngine().prepare("CREATE (:Account:Card {id: 2})", earlier.begin().catalog());
    database.run("CREATE (:Later)");
    database.run("CREATE (:StillLater)");
    assertThat(statement.run(database.begin(), Map.of(), _ -> {}).counters())
        .containsEntry(Counter.LABELS_ADDED, 2L);
  }

  private boolean isBlind(String text) {
    return database.run(text).graph().writes().isBlind();
  }

  private void beforeSecondBatch(String text) {
    database.beforeEachBatch(number -> {
      if (number == 2) {
        database.run(text);
      }
    });
  }
}
