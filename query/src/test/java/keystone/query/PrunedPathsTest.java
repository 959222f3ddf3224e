package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Long patterns whose answers need few of their paths list few, and give what listing all does. */
final class PrunedPathsTest {
  private static final List<String> LINKS =
      List.of(
          "-[r:R*1..4]-",
          "-[r:R*]->",
          "<-[r:R*0..3]-",
          "-[r:R]-+",
          "-[r:R*2..3]-",
          "-[r:R*2..]-",
          "-[r:R*3..6]-",
          "-[r:R*2..]->",
          " (()-[r:R]-(y WHERE y.open)){2,} ",
          " (()-[r:R]-()--())+ ",
          " (()-[r:R]->()<--())* ",
          " (()-[r:R]-()--()-->()){1,2} ",
          " (()-[r:R]-(y WHERE y.open)--()){2,} ",
          " (()-[r:R]-(y WHERE y.open))+ ",
          " ((y)-[r:R]-(z) WHERE y.k <= z.k OR z.open){1,4} ",
          " ((y)-[r:R]-(z) WHERE y.k <> z.k - 1){1,3} ",
          " ((y WHERE y.open)-[r:R]-()){0,5} ",
          " ((y)-[r:R]-() WHERE startNode(r) = y OR r.ok)+ ");
  private static final List<String> ENDINGS =
      List.of(
          "RETURN DISTINCT a.k, b.k",
          "RETURN a.k, b.k, min(length(p))",
          "RETURN a.k, min(size(r)), count(DISTINCT b)",
          "WITH a, b, length(p) AS n RETURN a.k, b.k, min(n)",
          "WITH a, b, length(p) AS n WHERE n > 2 RETURN a.k, b.k, min(n)",
          "WITH DISTINCT a, b, length(p) AS n RETURN a.k, min(n), count(*)",
          "RETURN a.k, b.k, min(length(p)), max(length(p))",
          "RETURN a.k, b.k, min(length(p)), count(*)",
          "RETURN a.k, length(p) % 2, min(length(p))",
          "RETURN a.k, b.k, min(-length(p))",
          "OPTIONAL MATCH (b)-[:R]->(c) WHERE c.k < length(p) RETURN a.k, c.k, min(length(p))",
          "MATCH (b)-[:R]->(c) RETURN a.k, c.k, min(length(p))");
  private static final List<String> PARTS =
      List.of(
          "all(n IN nodes(p)[1..-1] WHERE n.open)",
          "all(n IN nodes(p)[1..] WHERE n.open)",
          "none(n IN nodes(p)[..-1] WHERE n.open)",
          "NOT any(n IN tail(nodes(p))[..-1] WHERE n.k % 3 = 0)",
          "all(n IN nodes(p)[1..length(p)] WHERE n.k > a.k)",
          "all(n IN nodes(p)[1..size(nodes(p)) - 1] WHERE n.open)",
          "all(n IN tail(tail(nodes(p))) WHERE n.open)",
          "all(n IN nodes(p)[2..-2] WHERE n.open)",
          "none(n IN nodes(p)[3..-1] WHERE n.open)",
          "all(n IN nodes(p)[..size(nodes(p)) - 3] WHERE n.open)",
          "all(e IN r[2..-2] WHERE e.ok)",
          "all(e IN tail(r)[2..] WHERE e.ok)",
          "all(e IN r[0..] WHERE e.ok)",
          "all(e IN r[1..] WHERE e.ok)",
          "all(e IN relationships(p)[1..-1] WHERE e.ok)",
          "none(e IN r[..-1] WHERE e.ok)");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aSearchForEndsOrLeastLengthsAgreesWithListing(int seed) {
    Random random = new Random(seed);
    MemoryDatabase database = randomGraph(random);
    for (String link : LINKS) {
      for (String ending : ENDINGS) {
        String pattern =
            any(
                List.of("p = (a)#(b)", "(b) MATCH p = (a)#(b)", "p = (a)#(a) WITH *, a AS b"),
                random);
        agree(database, "MATCH " + pattern.replace("#", link) + " " + ending);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aTestOfPartOfAPathAgreesWithListing(int seed) {
    Random random = new Random(seed);
    MemoryDatabase database = randomGraph(random);
    for (String part : PARTS) {
      for (String match :
          List.of(
              "MATCH p = (a)#(b) WHERE %s",
              "MATCH (b) WITH b SKIP 0 MATCH p = (a)#(b) WHERE %s",
              "MATCH (a), (b) WHERE a <> b MATCH p = shortestPath((a)#(b)) WHERE %s",
              "MATCH (a), (b) WHERE a <> b MATCH p = allShortestPaths((a)#(b)) WHERE %s",
              "MATCH SHORTEST 3 (p = (a)#(b) WHERE %s)")) {
        String link =
            match.contains("SHORTEST")
                ? any(List.of("-[r:R]-{1,4}", "-[r:R]->*"), random)
                : any(List.of("-[r:R*..4]-", "-[r:R*0..]->"), random);
        agree(database, match.formatted(part).replace("#", link) + " RETURN a.k, b.k, length(p)");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void whatAPathRecallsAgreesWithListing(int seed) {
    Random random = new Random(seed);
    MemoryDatabase database = randomGraph(random);
    database.run("MATCH (a)-[r]->(b) SET r.at = nullIf((a.k * 5 + b.k * 3 + id(r)) % 9, 4)");
    for (String link :
        List.of(
            "((y)-[r:R]->()){1,3}",
            "((y)-[r:R]-()){0,3}",
            "(()<-[r:R]-(y))+",
            "(()-[r:R]-(y)--()){1,2}")) {
      for (String test :
          List.of(
              "true",
              "all(e IN r WHERE e.ok)",
              "none(v IN y WHERE v.k = 2)",
              "all(v IN nodes(p) WHERE v.open)",
              "all(v IN nodes(p)[1..-1] WHERE v.open)",
              "all(i IN range(0, size(r) - 2) WHERE r[i].at < r[i + 1].at)",
              "all(i IN range(1, size(y) - 1) WHERE y[i - 1].k <= y[i].k + r[i - 1].at)",
              "all(i IN range(1, length(p) - 1) WHERE relationships(p)[i - 1].at <= relationships(p)[i].at)",
              "allReduce(s = {at: 0}, e IN r | {at: e.at, ok: e.at > s.at}, s.ok)",
              "allReduce(s = {}, e IN r | {was: s.at, at: e.at}, s.was IS NULL OR s.was < s.at)",
              "allReduce(at = a.k, e IN relationships(p) | CASE WHEN e.at >= at THEN e.at END, at IS NOT NULL)",
              "allReduce(n = 0, y IN y | n + y.k, 0 <= n - 1 < 7 AND y.open) AND allReduce(n = 0, e IN r | n + 1, n <= b.k)")) {
        for (String match :
            List.of(
                "p = #(a) @ (b)",
                "(b) WITH b SKIP 0 MATCH p = #(a) @ (b)",
                "(a) WITH a, a AS b MATCH p = #(a) @ (b)")) {
          agree(
              database,
              "MATCH %s WHERE %s RETURN %s"
                  .formatted(
                      match
                          .replace("@", link)
                          .replace("#", any(List.of("", "", "ACYCLIC "), random)),
                      test,
                      any(List.of("DISTINCT a.k, b.k", "a.k, b.k, [e IN r | id(e)]"), random)));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void theShortestByAnOrderAreThoseOfListing(int seed) {
    Random random = new Random(seed);
    MemoryDatabase database = randomGraph(random);
    for (String link : LINKS) {
      for (String where : List.of("true", "b.open AND length(p) % 3 > 0", any(PARTS, random))) {
        String match =
            "MATCH %s WHERE %s "
                .formatted(
                    any(
                            List.of(
                                "p = (a {k: 1})#(b)",
                                "(b) MATCH p = (a)#(b)",
                                "p = (a {k: 2})#(b {k: 3})"),
                            random)
                        .replace("#", link),
                    where);
        agree(database, match + "RETURN length(p) AS n ORDER BY n SKIP 2 LIMIT 9");
        agree(
            database,
            match
                + "WITH p, a, r ORDER BY length(p), [e IN relationships(p) | id(e)], a.k LIMIT 3 RETURN p");
        agree(database, match + "RETURN DISTINCT length(p) AS n ORDER BY n LIMIT 3");

        String sorted = match + "RETURN p ORDER BY length(p) ";
        assertThat(
                Stream.of("LIMIT 0", "LIMIT 2", "SKIP 2 LIMIT 5", "SKIP 7")
                    .flatMap(page -> database.run(sorted + page).rows().stream())
                    .toList())
            .as(sorted)
            .isEqualTo(database.run(sorted + "SKIP 0").rows());
      }
    }
  }

  /** Fourteen accounts that have all paid each other have millions of paths of seven payments. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "all(i IN range(0, size(r) - 2) WHERE r[i].at < r[i + 1].at)",
        "all(i IN range(1, size(y) - 1) WHERE y[i - 1].k < y[i].k)",
        "allReduce(at = -1, e IN r | CASE WHEN e.at > at THEN e.at END, at IS NOT NULL)"
      })
  void aRingInTimeOrderListsOnlyPathsInThatOrder(String inOrder) {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("UNWIND range(0, 13) AS k CREATE ({k: k})");
    database.run("MATCH (a), (b) WHERE a <> b CREATE (a)-[:R {at: a.k}]->(b)");
    database.limitCheckpoints(400_000);
    assertThat(
            database
                .run(
                    "MATCH (a {k: 0}) ((y)-[r:R]->()){7} (a) WHERE " + inOrder + " RETURN count(*)")
                .rows())
        .hasToString("[[1716]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "MATCH p = (:G {id: 0})-[:R]-+(:G {id: 143}) RETURN min(length(p)); [[22]]",
        "MATCH (:G {id: 0})-[:R*2..]-(x) RETURN count(DISTINCT x); [[144]]",
        "MATCH (:G {id: 0})-[:R*3..]->(x) RETURN count(DISTINCT x); [[138]]",
        "MATCH p = (:G {id: 0})-[:R*4..]-(:G {id: 1}) RETURN min(length(p)); [[5]]",
        "MATCH (:G {id: 0}) (()-[:R]-()-[:R]-())+ (x) RETURN count(DISTINCT x); [[72]]",
        "MATCH (:G {id: 0}) (()--()--()--())+ (x) RETURN count(DISTINCT x); [[144]]",
        "MATCH p = (:G {id: 0})-[:R*]-(:G {id: 143}) RETURN size(nodes(p)) ORDER BY length(p) LIMIT 1; [[23]]",
        "MATCH p = (:G {id: 0})-[:R]-+(x) WHERE x.id > 141 RETURN length(p) AS n ORDER BY n LIMIT 2; [[21], [21]]",
        "MATCH p = shortestPath((:G {id: 0})-[:R*]-(:G {id: 143})) WHERE none(n IN nodes(p)[2..-2] WHERE n.id / 12 = 6) RETURN length(p); []",
        "MATCH p = shortestPath((:G {id: 0})-[r:R*]-(:G {id: 143})) WHERE none(e IN r[3..-3] WHERE endNode(e).id / 12 = 6) RETURN length(p); []",
        "MATCH p = (a:G {id: 0})-[:R]-+(a) RETURN min(length(p)); [[4]]",
        "MATCH (:G {id: 0})-[r:R*]-(x) WITH x, min(size(r)) AS n RETURN max(n), count(*); [[22, 144]]",
        "MATCH p = (:G {id: 0})-[:R*]-(x) WITH x, length(p) AS n RETURN min(n); [[1]]",
        "MATCH (:G {id: 0}) (()-[:R]-(y WHERE y.id <> 12))+ (x) RETURN count(DISTINCT x); [[142]]",
        "MATCH (:G {id: 0}) ((y)-[:R]-(z) WHERE y.id < 120 AND z.id < 120)+ (x) RETURN count(DISTINCT x); [[120]]",
        "MATCH p = shortestPath((:G {id: 0})-[:R*]-(:G {id: 143})) WHERE all(n IN nodes(p)[1..-1] WHERE n.id % 12 = 11 OR n.id < 12) RETURN length(p); [[22]]",
        "MATCH p = shortestPath((:G {id: 0})-[:R*]-(:G {id: 143})) WHERE NOT any(n IN tail(nodes(p)) WHERE n.id / 12 = 6) RETURN length(p); []",
        "MATCH p = shortestPath((:G {id: 0})-[r:R*]-(:G {id: 143})) WHERE none(e IN r[1..-1] WHERE endNode(e).id / 12 = 6) RETURN length(p); []"
      })
  void itEndsOnAGrid(String statement, String right) {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (g:G) REQUIRE g.id IS UNIQUE");
    database.run("UNWIND range(0, 143) AS i CREATE (:G {id: i})");
    database.run(
        """
        MATCH (a:G) UNWIND [CASE WHEN a.id % 12 < 11 THEN a.id + 1 END, a.id + 12] AS k
        MATCH (b:G {id: k}) CREATE (a)-[:R]->(b)
        """);
    database.limitCheckpoints(5_000);

    assertThat(database.run(statement).rows()).hasToString(right);
  }

  private static void agree(MemoryDatabase database, String text) {
    assertThat(database.run(text).rows())
        .as(text)
        .containsExactlyInAnyOrderElementsOf(database.run("CYPHER disable=all " + text).rows());
  }

  /** Small enough to list every path, and with loops and parallel edges by chance. */
  private static MemoryDatabase randomGraph(Random random) {
    MemoryDatabase database = new MemoryDatabase(random.nextLong());
    int vertices = 6;
    for (int k = 0; k < vertices; k++) {
      database.run("CREATE ({k: %d, open: %b})".formatted(k, random.nextInt(3) > 0));
    }
    for (int edge = 0; edge < 8; edge++) {
      database.run(
          "MATCH (a {k: %d}), (b {k: %d}) CREATE (a)-[:R {ok: %b}]->(b)"
              .formatted(random.nextInt(vertices), random.nextInt(vertices), random.nextBoolean()));
    }
    return database;
  }

  private static String any(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
