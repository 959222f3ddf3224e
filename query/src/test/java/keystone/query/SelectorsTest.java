package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On small random graphs, a search gives what listing every path does. */
final class SelectorsTest {
  private static final List<String> SELECTORS =
      List.of("ANY SHORTEST", "SHORTEST 3", "ALL SHORTEST", "SHORTEST 2 GROUPS", "SHORTEST 50");
  private static final List<String> LINKS =
      List.of(
          "-[:R]-+",
          "-[:S]->*",
          "-[:R]->",
          "--",
          "-[:S]-+",
          "-[]-{2,5}",
          "-[:R|S]->{0,2}",
          "-[WHERE true]-+",
          " (()-[:R]-()-[]->())+ ",
          " ((:A)-[:R]-())+ ",
          " ((:A)--(:A))+ ",
          " ((:A)-->())* ");
  private static final List<String> NODES = List.of("()", "()", "(:A)", "({k: 1})", "(a)");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void searchingAgreesWithListing(int seed) {
    Random random = new Random(seed);
    MemoryDatabase database = graph(random, seed);
    for (int i = 0; i < 60; i++) {
      StringBuilder path = new StringBuilder("(a)");
      for (int links = random.nextInt(3); links > 0; links--) {
        path.append(any(LINKS, random)).append(any(NODES, random));
      }
      path.append(any(LINKS, random)).append("(b)");
      String where = random.nextInt(4) == 0 ? " WHERE length(p) % 3 > 0" : "";
      String selected =
          "MATCH %s (p = %s%s) RETURN a.k, b.k, length(p)"
              .formatted(any(SELECTORS, random), path, where);
      for (String text : List.of(selected, "MATCH " + path + " RETURN DISTINCT a.k, b.k")) {
        assertThat(database.run(text).rows())
            .as(text)
            .containsExactlyInAnyOrderElementsOf(database.run("CYPHER disable=all " + text).rows());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aSearchOfAWholePatternBindsWhatListingDoes(int seed) {
    Random random = new Random(seed);
    MemoryDatabase database = graph(random, seed);
    int searched = 0;
    for (int i = 0; i < 60; i++) {
      String text =
          "%s MATCH %s (p = %s%s(m%s)%s%s%s%s) RETURN a.k, b.k, m.k, p, length(p), %s"
              .formatted(
                  any(
                      List.of(
                          "",
                          "MATCH (a)",
                          "MATCH (a) OPTIONAL",
                          "MATCH (b:A) OPTIONAL",
                          "MATCH (a:A), (b), (m:A)"),
                      random),
                  any(List.of("ALL SHORTEST", "SHORTEST 2 GROUPS"), random),
                  any(List.of("(a)", "(a {k: 1})", "(a:A WHERE a.k = 2)"), random),
                  any(
                      List.of(
                          "-[r]-+",
                          "-[r:R]->*",
                          "<-[r]-+",
                          " ((x)-[r]-(y)--() WHERE x.k <> y.k)+ "),
                      random),
                  any(List.of("", ":A", " WHERE m.k <> 3"), random),
                  any(LINKS, random),
                  any(List.of("()-[e]-", "(:A)-[e WHERE e:R]-", "()-[e]->{0,1}"), random),
                  any(List.of("(b)", "(b {k: 4})", "(b:A)"), random),
                  any(List.of("", "", " WHERE length(p) % 3 > 0"), random),
                  any(List.of("r, e", "1"), random));
      assertThat(database.run(text).rows())
          .as(text)
          .containsExactlyInAnyOrderElementsOf(database.run("CYPHER disable=all " + text).rows());
      String plan = String.valueOf(database.run("EXPLAIN " + text).summary().plan());
      searched += plan.contains("PatternByLength") ? 1 : 0;
    }
    assertThat(searched).isGreaterThan(10);
  }

  private static MemoryDatabase graph(Random random, int seed) {
    MemoryDatabase database = new MemoryDatabase(seed);
    database.run("UNWIND range(0, 5) AS k CREATE (v {k: k}) WITH v WHERE k % 3 > 0 SET v:A");
    for (int edge = 0; edge < 7; edge++) {
      database.run(
          "MATCH (a {k: %d}), (b {k: %d}) CREATE (a)-[:%s]->(b)"
              .formatted(random.nextInt(6), random.nextInt(6), random.nextBoolean() ? "R" : "S"));
    }
    return database;
  }

  private static String any(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
