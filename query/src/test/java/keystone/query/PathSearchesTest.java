package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches end on a grid, whose paths are far too many to list. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PathSearchesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void loadAGrid() {
    database.run("CREATE CONSTRAINT FOR (n:G) REQUIRE n.id IS UNIQUE");
    database.run("UNWIND range(0, 143) AS i CREATE (:G {id: i})");
    database.run(
        """
        MATCH (a:G) UNWIND [CASE WHEN a.id % 12 < 11 THEN a.id + 1 END, a.id + 12] AS k
        MATCH (b:G {id: k}) CREATE (a)-[:R {ts: 5}]->(b)
        """);
    database.run(
        """
        MATCH (a:G {id: 0}), (z:G {id: 143})
        CREATE (:Owner)-[:OWNS]->(a), (:Leaf)<-[:R]-(:Stem)-[:R]->(a), (z)-[:S]->()-[:S]->(:End)
        """);
    database.limitCheckpoints(200_000);
    database.limitMemory(64 << 20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "p = ANY SHORTEST (:Owner)-[:OWNS]->()-[:R]-+(:G {id: 143}); [23]",
        "p = SHORTEST 3 (:Owner)-[:OWNS]->()-[:R]-+(:G {id: 1}); [2, 4, 6]",
        "p = ANY SHORTEST (:Stem)-[:R]-()-[:R]-+(:G {id: 143}); [23]",
        "p = ANY SHORTEST (:Stem)-[:R]-(:G)-[:R]-+(:Leaf); []",
        "p = ANY SHORTEST (:Leaf)-[:R]-+()-[:S]-+(:End); [26]",
        "ANY SHORTEST (p = (:Owner)-[:OWNS]->()-[:R]-+(:G {id: 1}) WHERE length(p) > 2); [4]",
        "p = ANY SHORTEST (a:Stem)-[:R]-+(a); []",
        "p = ANY SHORTEST (a:G {id: 0})-[:R]-+(a); [4]",
        "p = ANY SHORTEST (:G {id: 0})-[:R]-+(:G {id: 1})-[:R]-+(:G {id: 2}); [2]",
        "p = SHORTEST 2 (:G {id: 0})-[:R]-+(:G {id: 143})-[:R]-+(:G {id: 0}); [44, 44]",
        "p = ANY SHORTEST (:Leaf)-[:R]-+(m WHERE m.id = 11)-[:R]-+(:G {id: 143}); [24]",
        "p = ANY SHORTEST (:G {id: 0}) (()-[:R]-()-[:R]-())+ (:G {id: 2})-[:R]-(:G {id: 3}); [3]",
        "p = ANY SHORTEST (:G {id: 0}) (()-[:R]-()-[:R]-())+ ()-[:S]->+(:End); [24]",
        "p = ANY SHORTEST (:G {id: 0}) (()-[:R]-()-[:R]-())+ (:G {id: 1})-[:R]-(:G {id: 2}); []",
        "ANY SHORTEST (p = (:G {id: 0})-[:R]-+()-[:R]-+(:G {id: 1}) WHERE length(p) > 3); [5]",
        "p = ANY SHORTEST ((:G {id: 0})-[r:R]-+(:G {id: 1})-[s:R]-+(:G {id: 2}) WHERE size(r) = size(s)); [2]",
        "p = ANY SHORTEST ((:G {id: 0})-[r:R]-+(:G {id: 1}) WHERE size(r) % 2 = 0); []",
        "ANY SHORTEST (p = (:G {id: 0})-[:R]-+()-[:R]-+(:G {id: 143}) WHERE length(p) < 20); []",
        "p = ANY SHORTEST (:G {id: 0})-[:R]->+()<-[:R]-+(:G {id: 143}); []",
        "p = ANY SHORTEST (:G {id: 11})-[:R]->+()<-[:R]-+(:G {id: 132}); [22]",
        "p = SHORTEST 2 (:Stem)-[:R]-+(:Leaf); [1]"
      })
  void aSelectorEnds(String pattern, String lengths) {
    assertThat(valueOf("MATCH " + pattern + " WITH length(p) AS n ORDER BY n RETURN collect(n)"))
        .isEqualTo(lengths);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "-[t:R WHERE t.ts > 1]-+; 144",
        " ((:G)-[:R]-(:G))+ ; 144",
        " ((u)-[:R]->(v) WHERE v.id > u.id)+ ; 143"
      })
  void theDistinctEndsOfAGroupAreFoundOnce(String link, String count) {
    assertThat(valueOf("MATCH (:G {id: 0})" + link + "(x:G) RETURN count(DISTINCT x)"))
        .isEqualTo(count);
  }

  @Test
  void twoLongLinksAreSearchedOnceForAllTheirEnds() {
    assertThat(
            valueOf(
                """
                MATCH p = SHORTEST 2 (:G {id: 0})-[:R]-+(:G {id: 77})-[:R]-+(b:G)
                RETURN [count(*), count(DISTINCT b), max(length(p))]
                """))
        .isEqualTo("[288, 144, 23]");
  }

  @Test
  void aLongChainIsNotScannedWholeForEachStepOfEachLength() {
    database.run("CREATE CONSTRAINT FOR (n:C) REQUIRE n.id IS UNIQUE");
    database.run("UNWIND range(0, 3000) AS i CREATE (:C {id: i})");
    database.run("MATCH (b:C) MATCH (a:C {id: b.id - 1}) CREATE (a)-[:R]->(b)");
    database.limitCheckpoints(Long.MAX_VALUE);
    assertThat(valueOf("MATCH ANY SHORTEST (:C {id: 0}) (()-->()-->())+ ()-->(b) RETURN count(*)"))
        .isEqualTo("1499");
  }

  static Stream<Arguments> climbs() {
    return Stream.of(
            "(a:U {id: i})UP+()DOWN+(:U {id: i + 1})",
            "(:U {id: i})UP+()UP+(:Root {id: 0})",
            "(:U {name: i})UP{1,10}()UP{1,10}(:Root {id: 0})",
            "(:Root {id: 0})DOWN+()DOWN+(:U {id: i})",
            "(:Root {id: 0})DOWN{1,10}()DOWN{1,10}(:U {id: i})",
            "(:Root {id: 0}) (()DOWN()DOWN())+ ()DOWN(a:U {id: i})")
        .flatMap(pattern ->
            Stream.of(
                Arguments.of(pattern, "-[:E]->", "<-[:E]-"),
                Arguments.of(pattern, "<-[:E]-", "-[:E]->")));
  }

  @ParameterizedTest
  @MethodSource("climbs")
  void aTreeIsClimbedFromItsLeavesWhicheverWayItsEdgesPoint(
      String pattern, String up, String down) {
    database.run("CREATE CONSTRAINT FOR (n:U) REQUIRE n.id IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (n:U) REQUIRE n.name IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (n:Root) REQUIRE n.id IS UNIQUE");
    database.run(
        """
        CREATE (:Root {id: 0})%s()%1$s(parent) WITH parent
        UNWIND range(1, 5000) AS i CREATE (parent)%1$s(:U {id: i, name: i})
        """
            .formatted(down));
    database.limitMemory(8 << 20);
    String links = pattern.replace("UP", up).replace("DOWN", down);

    assertThat(
            valueOf("UNWIND range(1, 100) AS i MATCH ANY SHORTEST " + links + " RETURN count(*)"))
        .isEqualTo("100");
    assertThat(
            valueOf("UNWIND range(1, 100) AS i MATCH ANY SHORTEST " + links + " RETURN i SKIP 99"))
        .isEqualTo("100");
  }

  @Test
  void aHugeBoundMakesNoStateForEachOfItsCounts() {
    database.run("CREATE CONSTRAINT FOR (n:U) REQUIRE n.id IS UNIQUE");
    database.run(
        "CREATE (h:U {id: 0}) WITH h UNWIND range(1, 9000) AS i CREATE (h)-[:D]->(:U {id: i})");

    assertThat(
            valueOf(
                """
                MATCH p = ANY SHORTEST (:U {id: 5})<-[:D]-{1,1000000}()-[:D]->{1,1000000}(:U {id: 6})
                RETURN length(p)
                """))
        .isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"p = ANY SHORTEST (h)-[:D]->+(b)", "p = ANY SHORTEST (b:U)<-[:D]-+(h)"})
  void aHubIsNotReadForEachOfItsNeighbours(String pattern) {
    database.run("CREATE CONSTRAINT FOR (n:U) REQUIRE n.id IS UNIQUE");
    database.run(
        """
        CREATE (h:U {id: 0}) WITH h UNWIND range(1, 1000) AS i CREATE (b:U {id: i})
        WITH h, b UNWIND range(1, 4) AS n CREATE (h)-[:D {n: n}]->(b)
        """);

    MemoryDatabase.Outcome outcome =
        database.run("MATCH (h:U {id: 0}) MATCH " + pattern + " RETURN relationships(p)");

    assertThat(outcome.rows()).hasSize(1000);
    assertThat(outcome.graph().rowsRead()).isLessThan(1000 * 4000 / 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "p = SHORTEST 2 (a)-[:D]->+(z) RETURN [sum(i), count(DISTINCT p)]; [40200, 2]",
        "p = shortestPath((a)-[:D*]->(z)) RETURN sum(i * size(nodes(p))); 60300",
        "(a)-[:D*2..]->(z) RETURN sum(DISTINCT i); 20100"
      })
  void searchesThatDoNotFitTogetherTakeTurns(String search, String right) {
    database.run(
        "CREATE (a:From), (z:To) WITH a, z UNWIND range(1, 600) AS i CREATE (a)-[:D]->()-[:D]->(z)");
    database.limitMemory(12 << 20);
    database.limitCheckpoints(Long.MAX_VALUE);

    assertThat(valueOf("UNWIND range(1, 200) AS i MATCH (a:From), (z:To) MATCH " + search))
        .isEqualTo(right);
  }

  private String valueOf(String statement) {
    return String.valueOf(database.run(statement).rows().getFirst().getFirst());
  }
}
