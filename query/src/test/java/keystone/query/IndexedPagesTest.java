package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.Function;
import keystone.query.testing.MemoryDatabase;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Random patterns give the same pages with and without indexes. */
final class IndexedPagesTest {
  private static final List<String> NODES =
      List.of(
          "",
          "",
          ":V",
          ":V {g: 1}",
          ":V {g: 0}",
          ":V {x: 3}",
          ":V {x: k}",
          ":V|W {g: 1, h: 0}",
          ":W {x: 1}",
          ":V {id: 4}");
  private static final List<String> LINKS =
      List.of(
          "-[#:R]->",
          "<-[#:R]-",
          "-[#]-",
          "-[#:S {t: 1}]->",
          "-[#:R*0..2]->",
          "<-[#:R*2..4 {t: k}]-",
          "-[#:S*1..5]->",
          " (()-[#:S]->() WHERE #.t > 0){2,4} ",
          ", ");
  private static final List<String> TERMS =
      List.of(
          "true",
          "n0.x = n1.x",
          "n1.id IN [1, 5, 9]",
          "n1.x > 2",
          "n0 <> n1",
          "n1.id < 6",
          "EXISTS { (n1)-[:S]->() }");
  private static final List<String> ENDS =
      List.of(
          "RETURN * LIMIT 7",
          "RETURN DISTINCT n0, n1 SKIP 2 LIMIT 40",
          "RETURN n1, count(*) LIMIT 5");

  private final MemoryDatabase plain = loaded();
  private final MemoryDatabase indexed = loaded();

  IndexedPagesTest() {
    indexed.run("CREATE INDEX FOR (v:V) ON (v.x)");
    indexed.run("CREATE INDEX FOR (w:W) ON (w.x)");
    indexed.run("CREATE INDEX FOR ()-[s:S]-() ON (s.t)");
  }

  private static MemoryDatabase loaded() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (v:V) REQUIRE v.id IS UNIQUE");
    database.run(
        "UNWIND range(0, 13) AS i CREATE (:V {id: i, g: i % 2, h: 0, x: i % 5})-[:R {t: 1}]->(:W {id: i, g: 1, h: i % 2, x: i % 3})");
    database.run(
        """
        UNWIND range(0, 17) AS i MATCH (a:V {id: i % 14}), (b:V {id: i * 5 % 13}), (c:V {id: i * 3 % 11})
        CREATE (a)-[:R {t: i % 2}]->(b), (b)-[:S {t: i % 3}]->(c)
        """);
    return database;
  }

  @Property(tries = 500, seed = "1")
  void pagesAreTheSame(@ForAll long seed) {
    Random random = new Random(seed);
    Function<List<String>, String> any = choices -> choices.get(random.nextInt(choices.size()));
    StringBuilder text = new StringBuilder("UNWIND [1, 3] AS k ");
    text.append(random.nextInt(4) == 0 ? "OPTIONAL MATCH" : "MATCH")
        .append(" (n0")
        .append(any.apply(NODES))
        .append(")");
    for (int node = 1, last = 1 + random.nextInt(2); node <= last; node++) {
      text.append(any.apply(LINKS).replace("#", "r" + node))
          .append("(n%d%s)".formatted(node, any.apply(NODES)));
    }
    String page = text + " WHERE " + any.apply(TERMS) + " " + any.apply(ENDS);

    assertThat(indexed.run(page).rows()).as(page).isEqualTo(plain.run(page).rows());
  }
}
