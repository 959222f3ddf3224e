package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.model.read.ReadSpec;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryGraph;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement reads little if any part of its pattern is a good start, and answers as without. */
final class ShortlistsTest {
  private static final int ITEMS = 12_000;
  private static final MemoryDatabase PLAIN = loaded();
  private static final MemoryDatabase INDEXED = loaded();

  @BeforeAll
  static void index() {
    INDEXED.run("CREATE INDEX FOR (n:Item) ON (n.rare)");
    INDEXED.run("CREATE INDEX FOR (n:Item) ON (n.common)");
  }

  private static MemoryDatabase loaded() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (n:Item) REQUIRE n.id IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (n:Hub) REQUIRE n.id IS UNIQUE");
    database.run(
        """
        CREATE (h:Hub {id: 0, rare: 5}) WITH h UNWIND range(0, $n - 1) AS i
        CREATE (:Item {id: i, rare: i / 4, common: i % 2, third: i % 3, score: i % 100})-[:HIT]->(h)
        """,
        Map.of("n", (long) ITEMS));
    database.run("MATCH (a:Item), (b:Item {id: (a.id * 7 + 1) % 11987}) CREATE (a)-[:LINK]->(b)");
    return database;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(n:Item {rare: 7})",
        "(n:Item {rare: h.rare})",
        "(n:Item) WHERE n.id IN [3, 5, -1]",
        "(n:Item) WHERE 10 <= n.id < 20",
        "(n)-[:LINK]->(:Item {rare: 7})",
        "(n)-[:LINK*2..6]->(:Item {rare: 7})",
        "(n)-[:LINK]->(:Item {id: 8})"
      })
  void aSupernodesListIsNarrowed(String rest) {
    String text = "MATCH (h:Hub {id: 0})<-[:HIT]-" + rest + " RETURN n.id SKIP 0";
    MemoryDatabase.Outcome outcome = INDEXED.run(text);

    assertThat(outcome.rows())
        .isNotEmpty()
        .isEqualTo(PLAIN.run("CYPHER disable=narrow_scans " + text).rows());
    assertThat(outcome.graph().reads())
        .anyMatch(read -> read instanceof ReadSpec.Expand hop && hop.farEnds() != null);
  }

  @Test
  void manyShortListsAreNarrowedToo() {
    MemoryDatabase.Outcome outcome =
        INDEXED.run(
            "MATCH (:Hub {id: 0})<--(a) WITH a MATCH (a)-[:LINK]->(:Item {rare: 7}) RETURN a.id");
    assertThat(outcome.rows()).hasSizeBetween(4, 5);
    assertThat(outcome.graph().reads())
        .anyMatch(read -> read instanceof ReadSpec.Expand hop && hop.farEnds() != null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          400   | MATCH (a:Item)-[r]->(b) WHERE a.id > 70 RETURN a.id, b.id ORDER BY a.id LIMIT 101
          1500  | MATCH (a:Item) WHERE a.score % 10 = 3 RETURN a ORDER BY a.id DESC SKIP 5 LIMIT 20
          20000 | MATCH (a:Item) WHERE a.rare % 500 = 3 RETURN a.id, a.score ORDER BY a.id LIMIT 19
          400   | MATCH (a:Item) WHERE a.id < 30 OPTIONAL MATCH (a)<--(b) RETURN DISTINCT a.id AS id, b.id ORDER BY id LIMIT 50
          50000 | UNWIND [1, 0] AS k MATCH (a:Item) WHERE a.score % 3 >= k RETURN a.id, k ORDER BY a.id LIMIT 9
          40    | UNWIND [20, 5] AS low MATCH (a:Item) WHERE low <= a.id < low + 10 RETURN a.id SKIP 0
          13000 | UNWIND [20, 5.5, null] AS low MATCH (a:Item) WHERE low <= a.id < low + 10 RETURN a.id SKIP 0
          """)
  void keysNarrowAScanWhoseRowsLaterStepsDrop(int mostRows, String text) {
    MemoryDatabase.Outcome outcome = PLAIN.run(text);

    assertThat(outcome.rows())
        .isNotEmpty()
        .isEqualTo(PLAIN.run("CYPHER disable=all " + text).rows());
    assertThat(outcome.graph().rowsRead()).isLessThan(mostRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (m:Hub) RETURN max(m.id) AS found",
        "MATCH (m:Hub) RETURN min(m.id) AS found",
        "UNWIND [0] AS low MATCH (m:Hub) WHERE m.id >= low RETURN m.id AS found"
      })
  void aVertexThatHasNoKeyYetIsNotOrderedByItsStandIn(String inner) {
    String text =
        "CREATE (n:Hub) WITH n CALL () { " + inner + " } SET n.id = found + 1 RETURN n.id";
    assertThat(PLAIN.run(PLAIN.begin(), text, Map.of()).rows()).containsExactly(List.of(1L));
  }

  @Test
  void aShortListCostsNoLookup() {
    assertThat(
            INDEXED
                .run("MATCH (:Item {id: 1})-[:LINK]->(n:Item {rare: 2}) RETURN n")
                .graph()
                .reads())
        .noneMatch(ReadSpec::isScan);
  }

  @Test
  void aVertexThatOnlyTheTrialMeetsFailsNothing() {
    MemoryGraph transaction = INDEXED.begin();
    INDEXED.run(transaction, "CREATE (:Item {id: -1, rare: 7, score: 0})", Map.of());
    String text =
        "MATCH (:Hub {id: 0})<-[:HIT]-(n:Item {rare: 7}) WHERE 100 / n.score > 0 RETURN n";

    assertThat(INDEXED.run(transaction, text, Map.of()).rows()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a:Item {third: 1})-[:LINK]->(b:Item {common: 1})",
        "(a:Item {third: 1})-[:LINK]->(b:Item {rare: 7})",
        "(a:Item {third: 1})-[:LINK*1..3]->(b:Item {common: 1})",
        "(a:Item {third: 1})-[:LINK*2..9]->(b:Item {rare: 7})",
        "(a:Item {third: 1})-[:LINK*..5]->()-[:LINK*..5]->(b:Item {rare: 7})",
        "(a:Item {third: 1}) (()-[:LINK]->()){2,9} (b:Item {rare: 7})"
      })
  void aPageReadsLittleWhetherTheIndexFindsFewOrMany(String pattern) {
    String text = "MATCH " + pattern + " RETURN a.id, b.id LIMIT 10";
    MemoryDatabase.Outcome outcome = INDEXED.run(text);

    assertThat(outcome.rows()).isNotEmpty().isEqualTo(PLAIN.run(text).rows());
    assertThat(outcome.graph().reads())
        .filteredOn(ReadSpec::isScan)
        .allMatch(read -> read.limit().stable())
        .anyMatch(read -> read.limit().rows() < ITEMS / 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:Item {third: 1})-[:LINK]->(b:Item) WHERE b.rare < 100",
        "MATCH (a:Item {third: 1})-[:LINK]->(b:Item {common: 1})",
        "MATCH (a:Item|Hub {third: 1, score: 1})-[:LINK]->(b:Item) WHERE b.rare < 300",
        "UNWIND [3000, 2, 150] AS most MATCH (a:Item {third: 1})-[:LINK]->(b:Item) WHERE b.rare IN range(0, most)"
      })
  void aScanThatAShortlistTakesOverLosesAndRepeatsNothing(String match) {
    String text = match + " RETURN a.id, b.id LIMIT 100000";
    assertThat(INDEXED.run(text).rows()).isNotEmpty().isEqualTo(PLAIN.run(text).rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH ()-[r]->() RETURN count(r)",
        "MATCH (:Item)-[r:HIT|LINK]->() RETURN count(r)",
        "MATCH ()-[:HIT]->(:Hub) RETURN count(*)",
        "RETURN COUNT { (:Hub)<--() }",
        "MATCH (n:Item) RETURN max(n.id)",
        "MATCH (n:Item) WHERE n.id < 500 RETURN n ORDER BY n.id DESC LIMIT 3"
      })
  void totalsAndTheFirstKeysAreLeftToStorage(String text) {
    MemoryDatabase.Outcome outcome = PLAIN.run(text);

    assertThat(outcome.rows()).isEqualTo(PLAIN.run("CYPHER disable=all " + text).rows());
    assertThat(outcome.graph().rowsRead()).isLessThan(10);
  }
}
