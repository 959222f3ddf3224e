package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.model.read.ReadSpec;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryDatabase.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups by unique values beside a statement's own writes, and the rounds that entries cost. */
final class UniqueLookupsTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void load() {
    database.run("CREATE CONSTRAINT FOR (p:P) REQUIRE p.id IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (p:P) REQUIRE p.mail IS UNIQUE");
    database.run("CREATE (:P {id: 1, mail: 'a'}), (:P {id: 2, mail: 'b'})");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (:P {id: 3, mail: 'c'}) # RETURN ids",
        "CREATE (n:P {mail: 'c'}) # SET n.id = 3 WITH ids AS before # RETURN size(before), ids",
        "MATCH (n:P {id: 1}) SET n.mail = 'c' # RETURN ids",
        "MATCH (n:P {id: 1}) SET n.mail = 'b' # SET n.mail = 'c' RETURN ids",
        "MATCH (n:P {id: 1}) DELETE n # RETURN ids",
        "MATCH (n:P {id: 1}) DELETE n CREATE (:P {id: 1, mail: 'c'}) # RETURN ids",
        "MATCH (n:P {id: 1}), (m:P {id: 2}) SET n.mail = 'b', m.mail = 'a' # RETURN ids",
        "UNWIND range(1, 5000) AS i MERGE (n:P {mail: ['b', 'c', 'x' + i][i % 3]}) ON CREATE SET n.id = i + 10 # RETURN DISTINCT ids"
      })
  void aLookupSeesTheStatementsWritesAsAScanDoes(String template) {
    String statement =
        template.replace(
            "#",
            "WITH *, COLLECT { UNWIND ['a', 'b', 'c'] AS mail MATCH (p:P {mail: mail}) RETURN [mail, p.id] ORDER BY mail, p.id } AS ids");
    Outcome scanned =
        database.run(database.begin(), "CYPHER disable=KEY_LOOKUPS " + statement, Map.of());
    Outcome sought = database.run(statement);

    assertThat(sought.rows()).isEqualTo(scanned.rows());
    assertThat(sought.graph().reads()).noneMatch(ReadSpec::isScan);
    assertThat(
            database
                .run("CALL keystone.checkConstraint('unique0') YIELD missing, stray RETURN *")
                .rows())
        .containsExactly(List.of(0L, 0L));
  }

  @Test
  void aBatchOfWritesTakesAFewRounds() {
    for (String write :
        List.of(
            "CREATE (:P {id: i, mail: i})",
            "MATCH (p:P {id: i}) SET p.mail = -i",
            "MATCH (p:P {id: i}) SET p.mail = p.mail - 1",
            "MATCH (p:P {id: i}) DELETE p")) {
      assertThat(database.run("UNWIND range(10, 500) AS i " + write).graph().rounds())
          .as(write)
          .isLessThanOrEqualTo(4);
    }
  }

  @Test
  void aWriteToAnotherPropertyStaysBlind() {
    assertThat(database.run("MATCH (p:P {id: 1}) SET p.risk = 1").graph().writes().isBlind())
        .isTrue();
    assertThat(database.run("MATCH (p:P {id: 1}) SET p.mail = 'z'").graph().writes().isBlind())
        .isFalse();
  }
}
