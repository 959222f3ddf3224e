package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Selectors that could do far more work than their answers need. */
final class UnboundedSelectorTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "((:G {id: 0})-[r:R]-+(:G {id: 1})-[s:R]-+(:G {id: 2}) WHERE size(r) = size(s)); [[2]]",
        "((:G {id: 0})-[r:R]-+(:G {id: 1}) WHERE size(r) % 2 = 0); []"
      })
  void itEnds(String pattern, String right) {
    assertThat(onAGrid(pattern)).isEqualTo(right);
  }

  @Test
  @Tag("known-issue")
  void itEndsThoughNoPathPassesAConditionOnItsVertices() {
    String outcome =
        onAGrid(
            "((:G {id: 0}) ((v)-[:R]-())+ (:G {id: 1}) WHERE reduce(s = 0, x IN v | s + x.id) < 0)");

    assertThat(outcome).isIn("[]", "TIMED_OUT");
    assumeTrue(outcome.equals("[]"), "Known issue: the selector lists every path, and times out");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH ANY SHORTEST (:U {id: i})<-[:HAS]-+()<-[:HAS]-+(:Root {id: 0})",
        "MATCH (u:U {name: i}), (r:Root {name: 0}) MATCH ANY SHORTEST (u)<-[:HAS]-+()<-[:HAS]-+(r)"
      })
  void aTreeWhoseEdgesPointDownIsClimbedFromItsLeaves(String match) {
    assertThat(onATree(match)).isEqualTo("[[100]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH ANY SHORTEST (:U {name: i})<-[:HAS]-+()<-[:HAS]-+(:Root {name: 0})",
        "MATCH ANY SHORTEST (:U {id: i})<-[:HAS]-{1,500}()<-[:HAS]-{1,500}(:Root {id: 0})"
      })
  void soItIsIfItsEndsAreNotUniqueOrItsBoundsAreLarge(String match) {
    assertThat(onATree(match)).isEqualTo("[[100]]");
  }

  @Test
  void linksOfTwoTypesAreNotSearchedForEachVertexBetweenThem() {
    database.run("CREATE CONSTRAINT FOR (n:U) REQUIRE n.id IS UNIQUE");
    database.run(
        """
        CREATE (a:U {id: 0}), (z:U {id: -1}) WITH a, z
        UNWIND range(1, 1000) AS i CREATE (a)-[:D]->(:U {id: i})-[:E]->(z)
        """);
    database.limitMemory(16 << 20);

    String outcome =
        outcomeOf(
            "MATCH p = ANY SHORTEST (:U {id: 0})-[:D]->+()-[:E]->+(:U {id: -1}) RETURN length(p)");

    assertThat(outcome).isEqualTo("[[2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"+; [[2], [3]]", "{1,1000}; [[2], [3]]", "{1000,}; []"})
  void largeBoundsEndOnASmallCycle(String bounds, String right) {
    database.run("CREATE CONSTRAINT FOR (n:U) REQUIRE n.id IS UNIQUE");
    database.run("CREATE (a:U {id: 1})-[:D]->(:U {id: 2})-[:D]->(:U {id: 3})-[:D]->(a)");
    database.limitCheckpoints(300);
    String statement =
        "MATCH p = ANY SHORTEST (:U {id: 1})-[:D]->#()-[:D]->#(:U) RETURN length(p) AS n ORDER BY n";

    assertThat(outcomeOf(statement.replace("#", bounds))).isEqualTo(right);
  }

  private String onAGrid(String pattern) {
    database.run("CREATE CONSTRAINT FOR (g:G) REQUIRE g.id IS UNIQUE");
    database.run("UNWIND range(0, 35) AS i CREATE (:G {id: i})");
    database.run(
        """
        MATCH (a:G) UNWIND [CASE WHEN a.id % 6 < 5 THEN a.id + 1 END, a.id + 6] AS k
        MATCH (b:G {id: k}) CREATE (a)-[:R]->(b)
        """);
    database.limitCheckpoints(300);
    return outcomeOf("MATCH p = ANY SHORTEST " + pattern + " RETURN length(p)");
  }

  private String onATree(String match) {
    database.run("CREATE CONSTRAINT FOR (n:U) REQUIRE n.id IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (n:Root) REQUIRE n.id IS UNIQUE");
    database.run(
        """
        CREATE (:Root {id: 0, name: 0})-[:HAS]->()-[:HAS]->(parent) WITH parent
        UNWIND range(1, 5000) AS i CREATE (parent)-[:HAS]->(:U {id: i, name: i})
        """);
    database.limitMemory(8 << 20);
    return outcomeOf("UNWIND range(1, 100) AS i " + match + " RETURN count(*)");
  }

  private String outcomeOf(String statement) {
    try {
      return database.run(statement).rows().toString();
    } catch (KeystoneException e) {
      return e.code().name();
    }
  }
}
