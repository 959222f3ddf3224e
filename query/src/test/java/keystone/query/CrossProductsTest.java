package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans that keep a guard, or search by length, still pair no vertices that no edge joins. */
final class CrossProductsTest {
  private static final int CHAINS = 300;

  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void loadChains() {
    database.run("CREATE CONSTRAINT FOR (p:P) REQUIRE p.id IS UNIQUE");
    database.run(
        """
        CREATE (h:P {id: 'h'}), (g:P {id: 'g'}) WITH h, g UNWIND range(1, $n) AS i
        CREATE (h)-[:HAS]->(:P {id: i, name: 'N' + i})-[:PAID]->(:P {id: -i, flagged: true})<-[:HAS]-(g)
        """,
        Map.of("n", (long) CHAINS));
  }

  @Test
  void aLaterMatchIsJoinedEvenIfOneOfItsTermsCanFail() {
    MemoryDatabase.Outcome outcome =
        database.run(
            """
            MATCH (a:P) MATCH (b:P) MATCH (a)-[:PAID]->(b) WHERE a.id = 40 AND toLower(a.name) = 'n40'
            RETURN b.id
            """);
    assertThat(outcome.rows()).containsExactly(List.of(-40L));
    assertThat(outcome.graph().rowsRead()).isLessThan(10);
  }

  @Test
  void aLaterMatchStartsFromAKeyThatNoEarlierMatchGuards() {
    MemoryDatabase.Outcome outcome =
        database.run(
            """
            UNWIND [{id: '-40'}, {id: '-41'}] AS row
            MATCH (a:P) MATCH (a)-[:PAID]->(:P {id: toInteger(row.id)}) RETURN a.id ORDER BY a.id
            """);
    assertThat(outcome.rows()).containsExactly(List.of(40L), List.of(41L));
    assertThat(outcome.graph().rowsRead()).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(:P {flagged: true})", "()<-[:HAS]-(:P {id: 'g'})"})
  void aSelectorSearchesOnlyBetweenEndsThatReachEachOther(String end) {
    String text =
        "MATCH ALL SHORTEST (:P {id: 'h'})-[:HAS]->()-[:PAID]->+" + end + " RETURN count(*)";
    MemoryDatabase.Outcome outcome = database.run(text);
    assertThat(outcome.rows()).containsExactly(List.of((long) CHAINS));
    assertThat(outcome.graph().rounds()).isLessThan(100);
    assertThat(outcome.graph().rowsRead()).isLessThan(10L * CHAINS);
  }
}
