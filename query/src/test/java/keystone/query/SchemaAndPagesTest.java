package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No schema command changes a page, not even by the names or keys that it brings. */
final class SchemaAndPagesTest {
  private static final List<String> COMMANDS =
      Stream.concat(
              Stream.of(
                  "CREATE INDEX FOR (n:Archived) ON (n.p)",
                  "CREATE INDEX FOR (n:Mule) ON (n.p)",
                  "CREATE CONSTRAINT FOR (n:Group) REQUIRE n.g IS UNIQUE",
                  "CREATE INDEX FOR (n:B) ON (n.g)"),
              IntStream.range(0, 14).mapToObj("CREATE INDEX FOR (n:Empty%d) ON (n.p)"::formatted))
          .toList();

  private final MemoryDatabase database = new MemoryDatabase(1);

  SchemaAndPagesTest() {
    database.run("CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    database.run(
        "UNWIND range(0, 19) AS i CREATE (:A:Mule {id: i, g: i % 2})<-[:R {n: i}]-(:B {id: i, g: i % 3})");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (x {g: 1})",
        "MATCH (x) WHERE x.g IN [2, 0]",
        "MATCH (x) WHERE x.id IN [9, 3, 7, 1, 12]",
        "MATCH (x) WHERE NOT x:Archived",
        "MATCH (x:%)",
        "MATCH (x:!B)--(y)",
        "MATCH (y)--(x:A|Archived)",
        "MATCH (x:Mule), (y:B)",
        "MATCH (x:Mule)<-[:R]-(y)",
        "MATCH (x:Mule) WHERE x.id IN [9, 3, 7, 1, 12]",
        "MATCH (y:B {g: 0}), (z:B)-->(x:Mule) WHERE x.id IN [9, 3, 7]",
        "UNWIND [2, 1] AS g MATCH (x {g: g})",
        "UNWIND [3, 1, 3] AS i OPTIONAL MATCH (x {id: i})"
      })
  void pagesStayTheSame(String match) {
    List<?> before = pagesOf(match);
    for (String command : COMMANDS) {
      database.run(command);
      assertThat(pagesOf(match)).as(command).isEqualTo(before);
    }
  }

  private List<?> pagesOf(String match) {
    return Stream.of(
            "%s RETURN * LIMIT 7", "PROFILE %s RETURN * SKIP 2", "%s RETURN * ORDER BY x.g LIMIT 9")
        .map(form -> database.run(form.formatted(match)).rows())
        .toList();
  }

  @Test
  void aConstraintOnEdgesChangesNoPage() {
    Set<?> pages =
        pagesWithAndWithout(
            "CREATE CONSTRAINT FOR ()-[s:S]-() REQUIRE s.i IS UNIQUE",
            "UNWIND range(1, 20) AS i CREATE (:A {id: i})-[:S {i: i}]->(:B {g: 0, h: 0})",
            "MATCH (b:B {g: 0, h: 0})<-[s:S]-() WHERE s.i IN range(1, 20) RETURN s.i LIMIT 9");
    assertThat(pages).singleElement().isNotEqualTo(List.of());
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("selectors.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aConstraintOnTheEndsChoosesNoOtherShortestPath(int seed) {
    Random random = new Random(seed);
    int withRows = 0;
    for (int i = 0; i < 60; i++) {
      Supplier<String> link =
          () -> any(random, "-[:R]->+", "<-[:R]-+", "-[:R]-+", "-[:R]-{1,9}", "<-[:R]-*", "--");
      String query =
          "MATCH p = %s (:A {%s: 0})%s()%s(:A {%s: 3}) UNWIND relationships(p) AS r RETURN r.n %s SKIP 0"
              .formatted(
                  any(random, "ANY SHORTEST", "ANY SHORTEST", "SHORTEST 2"),
                  any(random, "u", "u", "id", "g"),
                  link.get(),
                  link.get(),
                  any(random, "u", "u", "id", "g"),
                  any(random, "", "AS n, count(*) ORDER BY n"));
      String data =
          """
          UNWIND %s AS e MERGE (a:A {id: e[0], u: e[0], g: e[0] / 3 * 3}) MERGE (b:A {id: e[1], u: e[1], g: e[1] / 3 * 3})
          CREATE (a)-[:R {n: e[2]}]->(b)
          """
              .formatted(
                  IntStream.range(0, 9)
                      .mapToObj(n -> List.of(random.nextInt(5), random.nextInt(5), n))
                      .toList());

      var pages =
          pagesWithAndWithout("CREATE CONSTRAINT FOR (a:A) REQUIRE a.u IS UNIQUE", data, query);
      assertThat(pages).as(data + query).hasSize(1);
      withRows += pages.contains(List.of()) ? 0 : 1;
    }
    assertThat(withRows).isGreaterThan(20);
  }

  private static String any(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Nothing builds a constraint in memory, so it comes before the data. */
  private static Set<?> pagesWithAndWithout(String constraint, String data, String query) {
    return Stream.of("RETURN 1", constraint)
        .map(command -> {
          MemoryDatabase each = new MemoryDatabase(1);
          List.of("CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE", command, data)
              .forEach(each::run);
          return each.run(query).rows();
        })
        .collect(Collectors.toSet());
  }

  @Test
  void aLimitEndsTheScansOfSeveralLabels() {

    assertThat(database.run("MATCH (x:A|B) RETURN elementId(x) LIMIT 5").graph().rowsRead())
        .isLessThanOrEqualTo(10);
  }
}
