package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages between which the schema changes. */
final class ReplannedPagesTest {
  /** Each # stands for the test of b, which the new index or constraint can answer. */
  private static final List<String> STATEMENTS =
      List.of(
          "MATCH (:A {g: 1})-[r:R]->(b:B) WHERE # RETURN r.id",
          "MATCH (:A {g: 1})-[r]-(b:B) WHERE # RETURN r.id",
          "MATCH (a:A {g: 1})--(b:B) WHERE # RETURN DISTINCT b.id",
          "MATCH (a:A {g: 1})--(b:B) WHERE # RETURN b.id, collect(a.id)",
          "MATCH (:A {g: 1})-[r]-(b:B) WHERE # RETURN r.id ORDER BY r.t DESC",
          "MATCH (:A {g: 1})-[r:R]->(b:B) WHERE # AND r.t > 0 RETURN r.id",
          "MATCH ()-[r:R {t: 1, k: 0}]-(b:B) WHERE # RETURN r.id, b.id",
          "MATCH (b:B)<-[r:R {t: 1, k: 0}]-() WHERE # RETURN r.id",
          "MATCH (:B {g: 1})-[r]-(b:B) WHERE # RETURN r.id, b.id",
          "MATCH (:A|B {g: 1, k: 0})-[r]-(b:B) WHERE # RETURN r.id, b.id",
          "MATCH ({g: 1, k: 0})-[r]-(b:B) WHERE # RETURN r.id, b.id",
          "MATCH (a:A {g: 1})-[r]-()-[s]-(b:B)-[t]-(a) WHERE # RETURN r.id, s.id, t.id",
          "MATCH (a:A {g: 1}), (b:B) WHERE # RETURN a.id, b.id",
          "MATCH (a:A {g: 1}) MATCH (b:B {k: a.k}) WHERE # RETURN a.id, b.id",
          "MATCH (b:B)-[r]-(a:A) WHERE # AND a.id IN [7, 2, 5] RETURN r.id",
          "MATCH (b:Both) WHERE # RETURN b.code",
          "UNWIND [1, 0, 1] AS g MATCH (:A {g: g})-[r]-(b:B) WHERE # RETURN r.id",
          "UNWIND [1, 3, 0] AS g OPTIONAL MATCH (:A {g: g})-[r]-(b:B) WHERE # RETURN r.id",
          "UNWIND COLLECT { MATCH (:A {g: 1})-[r]-(b:B) WHERE # RETURN r.id } AS id RETURN id",
          "UNWIND [(:A {g: 1})-[r]-(b:B) WHERE # | r.id] AS id RETURN id",
          "MATCH (:A {id: 1})-[q:S]-(), (:A {g: 1})-[r:R]-(b:B) WHERE # RETURN q.id, r.id",
          "MATCH (:A {g: 1})-[r*1..2]-(b:B) WHERE # RETURN [e IN r | e.id]",
          "MATCH p = (:A {g: 1})-[:R*0..2]->()-[:S]-(b:B) WHERE # RETURN @",
          "MATCH p = (:A {g: 1})-[:S]-(b:B)-[:R*1..2]->() WHERE # RETURN @",
          "MATCH p = shortestPath((:A {g: 1})-[*]-(b:B)) WHERE # RETURN @",
          "MATCH p = SHORTEST 2 (:A {g: 1})-[:R]-+(b:B) WHERE # RETURN @",
          "MATCH p = SHORTEST 2 (:A {g: 1})-[:S]-()-[:R]-+(b:B) WHERE # RETURN @",
          "MATCH p = SHORTEST 3 (:A {g: 1})-[:S]-+()-[:R]-+(:B {code: 103}) RETURN @");

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "CREATE CONSTRAINT FOR (b:B) REQUIRE b.id IS UNIQUE");
    cluster.run(
        0,
        """
        UNWIND range(0, 11) AS i
        CREATE (a:A {id: i, g: i % 2, k: 0, code: i}), (b:B {id: i, g: i % 2, k: 0, code: 100 + i})
        SET a:Both, b:Both
        """);
    cluster.run(
        0,
        """
        UNWIND range(0, 39) AS i MATCH (a:A {id: i % 12}), (b:B {id: i * 5 % 11}), (c:B {id: i % 7})
        CREATE (a)-[:R {id: i, t: i % 3, k: 0}]->(b), (c)-[:S {id: 100 + i, t: i % 2}]->(a),
               (b)-[:R {id: 200 + i, t: i % 3, k: 0}]->(c)
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX FOR (b:B) ON (b.code)",
        "CREATE INDEX FOR ()-[r:R]-() ON (r.t)",
        "CREATE CONSTRAINT FOR (b:B) REQUIRE b.code IS UNIQUE",
        "CREATE CONSTRAINT FOR (b:Both) REQUIRE b.code IS UNIQUE"
      })
  void aNewIndexOrConstraintKeepsTheOrder(String change) {
    List<String> pages =
        STATEMENTS.stream()
            .map(text -> text.replace("#", "b.code IN [109, 3, 100, 103, 8, 105, 101, 5]"))
            .map(text -> text.replace("@", "[e IN relationships(p) | e.id]"))
            .flatMap(text -> Stream.of(text + " SKIP 0", text + " SKIP 2 LIMIT 5"))
            .toList();
    List<String> before = pages.stream().map(page -> cluster.run(0, page)).toList();

    cluster.run(0, change);

    SoftAssertions.assertSoftly(softly -> {
      for (int i = 0; i < pages.size(); i++) {
        softly
            .assertThat(cluster.run(0, pages.get(i)))
            .as(pages.get(i))
            .containsPattern("\\d")
            .isEqualTo(before.get(i));
      }
    });
  }

  @Test
  void theIndexIsStillUsedAndOnlyAPageIsSorted() {
    cluster.run(0, "CREATE INDEX codes FOR (b:B) ON (b.code)");
    cluster.run(0, "CALL db.awaitIndexes()");
    String match = "MATCH (:A {g: 1})-[r%s]->(:B {code: 103}) RETURN r";
    assertThat(planOf(match.formatted("") + " LIMIT 5")).contains("codes").doesNotContain("Top");
    assertThat(planOf(match.formatted("") + " ORDER BY r.t LIMIT 5"))
        .contains("codes")
        .doesNotContain("Shortlist");
    assertThat(planOf(match.formatted("*") + " LIMIT 5")).contains("codes");
    assertThat(planOf(match.formatted(""))).contains("codes").doesNotContain("page order");
    assertThat(planOf("MATCH (:B {code: 103})<-[r]-(:A {g: 1}) RETURN r LIMIT 5"))
        .doesNotContain("page order");
  }

  @Test
  void aLimitStillEndsPathsThatAreTooManyToList() {
    cluster.run(0, "CREATE INDEX FOR (b:B) ON (b.code)");
    String page = "MATCH (:A {g: 1})-[*2..]-(b:B {code: 103}) RETURN b.code LIMIT 1";
    assertThat(planOf(page)).doesNotContain("page order");
    assertThat(cluster.run(0, page)).isEqualTo("[103]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SHORTEST 9 (:A {id: 1})-[:S]-+()-[:R]-+(:B {code: 103})",
        "SHORTEST 9 (:A {id: 1})-[:R]->+()-[:S]->+()-[:R]->+(:B {code: 103})",
        "SHORTEST 9 (:B {code: 101})-[:R]->+()-[:S]->+()-[:R]->+(:B {id: 3})",
        "SHORTEST 9 (:B {code: 103})<-[:R]-+()<-[:S]-+()<-[:R]-+(:B {code: 101})",
        "SHORTEST 3 (:B {code: 103})<-[:R]-+()<-[:S]-+()<-[:R]-+(:A {g: 1})",
        "SHORTEST 3 (:A {g: 1})<-[:S]-+()-[:R]->+(:B {code: 103})",
        "SHORTEST 3 (:A {g: 1})-[:R]->+()-[:S]->+()-[:R]->+(:B {code: 103})",
        "ALL SHORTEST (:A {g: 1})-[:R]-+(:B)-[:S]-+(:B {code: 103})"
      })
  void aSearchOverSeveralLongLinksKeepsItsOrderToo(String pattern) {
    String page = "MATCH p = " + pattern + " RETURN [e IN relationships(p) | e.id] SKIP 0";
    String before = cluster.run(0, page);
    cluster.run(0, "CREATE CONSTRAINT FOR (b:B) REQUIRE b.code IS UNIQUE");
    assertThat(cluster.run(0, page)).isNotEmpty().isEqualTo(before);
  }

  @Test
  void aDroppedKeyMovesNoStartOfARepetitionWithoutAPage() {
    String text = "MATCH (s:Stop) ((a)-[:ON]->(:Line {id: 7})<-[:ON]-(b)){1,3} (z) RETURN z.name";
    cluster.run(0, "CREATE CONSTRAINT lines FOR (l:Line) REQUIRE l.id IS UNIQUE");
    cluster.run(0, "CREATE (:Stop {name: 1})-[:ON]->(:Line {id: 7})<-[:ON]-(:Stop {name: 2})");
    String page = cluster.run(0, text + " SKIP 0");
    cluster.run(0, "DROP CONSTRAINT lines");

    assertThat(planOf(text)).containsOnlyOnce("Scan");
    assertThat(cluster.run(0, text + " SKIP 0")).isNotEmpty().isEqualTo(page);
  }

  private String planOf(String text) {
    return cluster.await(
        cluster.start(
            0,
            one ->
                String.valueOf(
                    one.runAndCommit(one.prepare("EXPLAIN " + text), Map.of(), _ -> {}).plan())));
  }
}
