package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import keystone.query.testing.MemoryDatabase.Outcome;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated link between bound ends, where the start leads to hubs. */
final class TwoEndedPathsTest {
  private static final MemoryDatabase DATABASE = new MemoryDatabase(1);

  /** Vertices 0 to 7 are linked among themselves, and 0 leads by a hub to many leaves. */
  @BeforeAll
  static void load() {
    DATABASE.run("CREATE CONSTRAINT FOR (n:V) REQUIRE n.id IS UNIQUE");
    DATABASE.run("UNWIND range(0, 8) AS i CREATE (:V {id: i, open: i <> 5})");
    DATABASE.run(
        """
        UNWIND range(0, 13) AS i MATCH (a:V {id: i % 8}), (b:V {id: (i * i + 1) % 11 % 8})
        CREATE (a)-[:R {n: i + 1}]->(b)
        """);
    DATABASE.run(
        """
        MATCH (a:V {id: 0}), (hub:V {id: 8}), (b:V {id: 2}) CREATE (a)-[:R {n: 20}]->(hub), (a)-[:R {n: 21}]->(hub)
        CREATE (hub)-[:R {n: 22}]->(b), (:V {id: 9})-[:R {n: 0}]->(:V {id: 10})
        WITH hub UNWIND range(100, 4300) AS i CREATE (hub)-[:R {n: i}]->(:V {id: i, open: true})
        """);
  }

  private static Outcome run(String statement) {
    return DATABASE.run(DATABASE.begin(), statement, Map.of());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(a)-[r:R*1..3]-(b)",
        "(a)-[r*0..4]->(b)",
        "(b)<-[r:R*2..5]-(a)",
        "(a)-[r*3]-(a)",
        "(a)-[r:R*]->(b) WHERE size(r) < 7",
        "(a)-[r*..4]-(b) WHERE all(v IN nodes(p) WHERE v.open)",
        "(a)-[r*..4]-(b) WHERE all(v IN nodes(p)[1..-1] WHERE v.open) AND none(e IN r WHERE e.n = 3)",
        "(a) ((x)-[r]-(y) WHERE y.open AND x.id <> y.id + 1){1,3} (b)",
        "(b) (()<-[r]-()<--(y)){0,2} (a)",
        "(a)-[r*1..3]->(b)--(c)",
        "(a) (()-[r]->() WHERE 1 / r.n >= 0){1,3} (b)"
      })
  void itGivesThePathsThatOneEndGives(String pattern) {
    String statement =
        "MATCH (a:V {id: 0}) UNWIND [0, 2, 6, 10, 200, 99, 2] AS k OPTIONAL MATCH (b:V {id: k}) WITH a, b MATCH p = "
            + pattern
            + " RETURN b.id, length(p), [e IN r | e.n], [v IN nodes(p) | v.id]";
    String alone = statement.replace("[0, 2, 6, 10, 200, 99, 2]", "[2]");

    for (String each : List.of(statement, alone)) {
      assertThat(run(each).rows())
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              run("CYPHER disable=meeting_searches " + each).rows());
    }
  }

  @Test
  void itDoesNotGoOnFromAllThatAHubReaches() {
    String statement = "MATCH (:V {id: 0})-[:R*1..4]-(:V {id: 200}) RETURN count(*)";
    Outcome both = run(statement);
    Outcome one = run("CYPHER disable=meeting_searches " + statement);

    assertThat(both.rows()).isEqualTo(one.rows());
    assertThat(both.graph().rowsRead()).isLessThan(one.graph().rowsRead());
  }

  @Test
  void aNarrowSearchNeverReadsFromItsTarget() {
    String statement = "MATCH (:V {id: 9})-[:R*1..4]-(:V {id: 8}) RETURN count(*)";

    assertThat(run(statement).graph().rowsRead())
        .isEqualTo(run("CYPHER disable=meeting_searches " + statement).graph().rowsRead());
  }

  @Test
  void itSeesTheStatementsOwnWrites() {
    String statement =
        """
        MATCH (a:V {id: 0}), (b:V {id: 10}), (leaf:V {id: 200}), ()-[e {n: 22}]->() DELETE e CREATE (leaf)-[:R]->(b)
        WITH a, b MATCH (a)-[r*1..4]-(b) RETURN size(r), count(*)
        """;

    assertThat(run(statement).rows())
        .contains(List.of(3L, 2L))
        .containsExactlyInAnyOrderElementsOf(
            run("CYPHER disable=meeting_searches " + statement).rows());
  }
}
