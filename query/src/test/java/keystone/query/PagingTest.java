package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import keystone.query.testing.MemoryDatabase;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of any sizes fit together, although each read's rows are shuffled and split anew. */
final class PagingTest {
  private static final MemoryDatabase DATABASE = new MemoryDatabase(1);

  @BeforeAll
  static void load() {
    DATABASE.run("CREATE CONSTRAINT FOR (v:V) REQUIRE v.id IS UNIQUE");
    DATABASE.run("UNWIND range(0, 39) AS i CREATE (:V {id: i, g: i % 5}), (:W {id: i, g: i % 7})");
    DATABASE.run("MATCH (v:V) WHERE v.id % 3 = 0 SET v:Second");
    DATABASE.run(
        """
        UNWIND range(0, 199) AS i MATCH (a:V {id: i * i % 40}), (b:V {id: (i * 7 + i / 40) % 40})
        CREATE (a)-[:R {id: i, t: i % 9, f: 1.0 / (i % 13 + 3)}]->(b), (b)-[:S {id: i + 200, t: i % 4}]->(a)
        """);
    DATABASE.run(
        "UNWIND range(0, 59) AS i MATCH (a:V {id: i % 40}), (b:V {id: i * 11 % 7}) CREATE (a)-[:S {id: i + 400}]->(b)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (n:V) RETURN n.id",
        "MATCH (n) RETURN n",
        "MATCH (n:Second) RETURN n.id",
        "MATCH (n:V|W) WHERE n.g > 0 RETURN n",
        "MATCH (n:V) WHERE n.g IN range(1, 100001) RETURN n.id",
        "MATCH ()-[r:R]->() RETURN r.id",
        "MATCH (a)-[r:R]-() RETURN a.id, r.id",
        "MATCH ()-[r]->() RETURN r",
        "MATCH (:V {id: 1})-[r]-(b) RETURN r.id, b.id",
        "MATCH (:V {id: 1})-[r]-() RETURN type(r)",
        "MATCH (a:V)-[r:R]->()-[s:S]->() RETURN r.id, s.id",
        "MATCH (a:V)-[r]-()-[s]-() WHERE s.t > r.t + 5 RETURN r.id, s.id",
        "MATCH (a:V {id: 1})-[r]-()-[s]-()-[t]-(a) RETURN r.id, s.id, t.id",
        "MATCH (a:V), (b:V {id: 4}) WITH a, b MATCH (a)-[r]-(b) RETURN r.id",
        "MATCH (:V {id: 1})-[r:R]->()-[s:R]->(c) WHERE s.t > r.t RETURN DISTINCT c.id",
        "MATCH (:V {id: 1})-->()-->(c) RETURN c.id, count(*)",
        "MATCH (a:V)-[r:R]->() RETURN a.id, collect(r.id)",
        "MATCH ()-[r:R]->() WITH collect(r.id) AS ids UNWIND ids AS id RETURN id",
        "MATCH (a:V) RETURN a.id, COLLECT { MATCH (a)--(b) RETURN b.id } AS ids ORDER BY ids[0], a.id",
        "MATCH (a:V)-[r:R]->() RETURN r.t AS t, count(*) % 2 AS odd ORDER BY odd",
        "MATCH (a:V), (b:W) WHERE a.g = b.g RETURN a.id, b.id",
        "MATCH (a:V), (b:W) RETURN a.id, b.id",
        "MATCH (a:V) OPTIONAL MATCH (a)-[r:R]->() RETURN a.id, r.id",
        "MATCH (a:V) CALL (a) { MATCH (a)-[r:R]->() RETURN r UNION MATCH (a)-[r:S]->() RETURN r } RETURN r.id",
        "CALL () { MATCH (n:V) RETURN n UNION ALL MATCH (n:W) RETURN n } RETURN n",
        "UNWIND [1, 4, 1, 9] AS id MATCH (:V {id: id})-[r]->() RETURN r.id",
        "MATCH (n:V) RETURN n.id ORDER BY n.g",
        "MATCH ()-[r:R]->() RETURN r.id ORDER BY r.t DESC",
        "MATCH (:V {id: 1})-[r]-() RETURN r.id ORDER BY r.t",
        "MATCH (:V {id: 1})-[r:R*1..3]->() RETURN [e IN r | e.id]",
        "MATCH (a:V)-[r:R*0..2]->() RETURN a.id, [e IN r | e.id]",
        "MATCH (a:V)-[*1..3]-(b) RETURN DISTINCT a.id, b.id",
        "MATCH (:V {id: 1}) (()-[r:R]->()-[s:S]->()){1,2} () RETURN [e IN r + s | e.id]",
        "MATCH p = shortestPath((:V {id: 3})-[*]-(b:V)) WHERE b.id <> 3 RETURN p",
        "MATCH p = allShortestPaths((:V {id: 3})-[*]-(b:V)) WHERE b.id <> 3 RETURN p",
        "MATCH p = SHORTEST 3 (:V {id: 1})-[:R]-+(b:V) RETURN p",
        "MATCH p = SHORTEST 2 (:V {id: 1})-[:R]->(:V)-[:S]->(b) RETURN p",
        "MATCH (b:V) MATCH p = SHORTEST 2 (:V {id: 1})-[:R]->+(:Second)-[:S]->+(b) RETURN p"
      })
  void pagesFitTogether(String statement) {
    List<List<@Nullable Object>> whole = DATABASE.run(statement + " SKIP 0").rows();
    assertThat(whole).hasSizeGreaterThan(5).hasSameSizeAs(DATABASE.run(statement).rows());

    List<List<@Nullable Object>> paged =
        new ArrayList<>(DATABASE.run(statement + " LIMIT 2").rows());
    for (long size = 1; paged.size() < whole.size(); size = 2 * size + 1) {
      long skip = paged.size();
      paged.addAll(
          DATABASE
              .run(statement + " SKIP $skip LIMIT $size", Map.of("skip", skip, "size", size))
              .rows());
      assertThat(paged).hasSize((int) Math.min(whole.size(), skip + size));
    }

    assertThat(paged).isEqualTo(whole);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:V) CALL (a) { MATCH (a)-[r]-() RETURN r SKIP 1 LIMIT 2 } RETURN r.id ORDER BY r.id",
        "MATCH ()-[r:R]->() RETURN r.t AS t, sum(r.f) AS total ORDER BY total, t LIMIT 9",
        "MATCH (a:V) WHERE a.id IN [1, 4] MATCH (a)-[r*1..3]-() RETURN [e IN r | e.id] SKIP 70000 LIMIT 9",
        "MATCH (:V {id: 0})-[r*1..5]-() RETURN [e IN r | e.id] SKIP 400000 LIMIT 9"
      })
  void everyRunGivesTheSamePage(String statement) {
    List<List<@Nullable Object>> first = DATABASE.run(statement).rows();

    assertThat(first).isNotEmpty();
    assertThat(DATABASE.run(statement).rows()).isEqualTo(first);
    assertThat(DATABASE.run(statement).rows()).isEqualTo(first);
  }

  @Test
  void aUniqueConstraintKeepsTheOrderOfAScan() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (u:U) REQUIRE u.id IS UNIQUE");
    database.run("CREATE CONSTRAINT FOR (u:U) REQUIRE u.code IS UNIQUE");
    database.run("UNWIND range(1, 30) AS i CREATE (:U {id: i, code: i})");
    String page = "MATCH (u:U) WHERE u.code IN range(1, 20) RETURN u.id SKIP 5 LIMIT 10";
    List<List<@Nullable Object>> scanned =
        database.run("CYPHER disable=key_lookups " + page).rows();

    assertThat(database.run(page).rows()).hasSize(10).isEqualTo(scanned);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a:V)-[r:R]->(b) RETURN r.id ORDER BY r.t",
        "MATCH (a:V)-[r:R]->(b) RETURN count(*) LIMIT 1",
        "MATCH (a:V) WITH a ORDER BY a.g RETURN collect(a)",
        "MATCH (:V {id: 1})-->()-[r:R]->(c) RETURN c.id AS id, sum(r.t) AS total ORDER BY total DESC, id LIMIT 10"
      })
  void readsWhoseOrderNoPageShowsDoNotPayForIt(String statement) {
    assertThat(DATABASE.run(statement).graph().reads())
        .isNotEmpty()
        .noneMatch(read -> read.limit().stable());
  }

  @Test
  void aRowsPathsComeInTheSameOrderWhicheverRowsShareItsBatch() {
    String pages =
        "UNWIND $ids AS id RETURN COLLECT { MATCH (a:V {id: id})-[r*3]-(a) RETURN r LIMIT 3 } AS page";
    List<Long> ids = LongStream.range(0, 40).boxed().toList();

    assertThat(DATABASE.run(pages, Map.of("ids", ids)).rows())
        .isEqualTo(
            ids.stream()
                .map(id -> DATABASE.run(pages, Map.of("ids", List.of(id))).rows().getFirst())
                .toList());
  }
}
