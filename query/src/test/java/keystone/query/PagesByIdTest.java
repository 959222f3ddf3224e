package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pages in the order of ids, as Spark's connector reads them. */
final class PagesByIdTest {
  private static final int EDGES = 60_000;
  private static final String MATCH =
      "MATCH (source:A) MATCH (target:A) MATCH (source)-[rel:T]->(target) RETURN rel.n, rel.text ";

  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void load() {
    database.run("UNWIND range(1, 30) AS i CREATE (:A {id: i})");
    database.run(
        "MATCH (a:A), (b:A {id: 1}) UNWIND range(1, $n / 30) AS i CREATE (a)-[:T {n: a.id * $n + i, text: $text + i}]->(b)",
        Map.of("n", (long) EDGES, "text", "x".repeat(200)));
  }

  @Test
  void aLatePageTakesOnlyItsOwnMemory() {
    List<?> all = database.run(MATCH + "ORDER BY id(rel)").rows();
    database.limitMemory(20 << 20);
    for (int skip : new int[] {0, 8_000, 33_333, EDGES - 10, EDGES}) {
      assertThat(database.run(MATCH + "ORDER BY id(rel) SKIP " + skip + " LIMIT 5000").rows())
          .isEqualTo(all.subList(skip, Math.min(EDGES, skip + 5000)));
    }
  }

  @Test
  void tiesAndDescendingOrderAreAsInAPlainSort() {
    for (String order :
        List.of("id(rel) DESC", "id(source), rel.n DESC", "id(source) DESC, rel.n")) {
      assertThat(database.run(MATCH + "ORDER BY " + order + " SKIP 20100 LIMIT 3000").rows())
          .isEqualTo(database.run(MATCH + "ORDER BY " + order).rows().subList(20_100, 23_100));
    }
  }
}
