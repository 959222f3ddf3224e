package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement means the same, and has the same plan, whatever its variables are called. */
final class ReusedNamesTest {
  private static final String ROWS = "UNWIND [{k: 1}, {k: 1}, {k: 1}] AS § WITH §.k AS k ";
  private static final String MERGED =
      "MATCH (m:K {id: k}) CALL apoc.refactor.mergeNodes([m]) YIELD node AS x ";

  /** Each § is once a name of its own, and once x, which another variable has too. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        ROWS + MERGED + "SET x.n = x.n + 1",
        ROWS + MERGED + "CALL (x) { WITH x WHERE x.n < 2 SET x.n = x.n + 1 CREATE (:Payout) }",
        ROWS + MERGED + "FOREACH (i IN [1, 2] | SET x.n = x.n + i)",
        ROWS + "MATCH (x:K {id: k}) SET x.n = x.n + 1",
        ROWS + "MATCH (m:K {id: k}) FOREACH (x IN [m, m] | SET x.n = x.n + 1)",
        ROWS + "MATCH (m:K {id: k}) SET m.n = reduce(s = 1, x IN [m] | s + x.n)",
        "UNWIND [{n: 1}, {n: 2}] AS § MATCH (m:K {id: 1}) SET m.n = [x IN [m] | x.n][0] + §.n",
        "CALL () { UNWIND [1, 1] AS § RETURN § AS k } " + MERGED + "SET x.n = x.n + 1",
        "FOREACH (§ IN [1] | CREATE (:Note)) WITH 1 AS one UNWIND [1, 1] AS k "
            + MERGED
            + "SET x.n = x.n + 1",
        "UNWIND [1, 2] AS § RETURN § AS r UNION ALL UNWIND [1, 1] AS k "
            + MERGED
            + "SET x.n = x.n + 1 RETURN 0 AS r",
        "CALL () { UNWIND [null] AS § RETURN § AS x UNION ALL MATCH (m:K) RETURN m AS x } UNWIND [1, 2] AS i SET x.n = x.n + i",
        "MATCH (§:K) CALL { WITH § WITH DISTINCT 1 AS one WHERE NOT EXISTS { (x:Once) } CREATE (:Once) }",
        "MATCH (§:K) CALL { WITH § WITH count(*) AS c ORDER BY COUNT { (x:Once) } CREATE (:Once) }",
        "MATCH (§:K) WITH §.n AS x ORDER BY x DESC LIMIT 2 RETURN collect(x) AS r",
        "MATCH (§:K) RETURN §.id AS x ORDER BY x",
        "MATCH (§:K) RETURN §.id AS r, count(*) + size([x IN [{id: 7}] WHERE x.id = 7]) AS c",
        "MATCH (§:K) WHERE any(x IN [1, 2] WHERE x = 1) MATCH (§)-->(m) RETURN m.id",
        "MATCH (:K {id: 1})-[§*1..2]->(m) WHERE all(x IN § WHERE x.w > 0) RETURN m.id",
        "MATCH § = (:K {id: 1})-[r*1..2]->(m) WHERE all(x IN range(1, size(r) - 1) WHERE r[x - 1].w < r[x].w) RETURN m.id",
        "MATCH (:K {id: 1})-[r*1..2]->(m) WHERE allReduce(§ = 0, x IN r | x, x.w < 2) RETURN m.id",
        "MATCH (:K {id: 1}) ((§)-[r]->(y))+ (m) WHERE all(x IN y WHERE x.id > 1) RETURN m.id",
        "MATCH (§:K) RETURN COLLECT { MATCH (m:K {id: 2}) RETURN m.id AS x ORDER BY x } AS r",
        ROWS + "MATCH (x:K {id: k}) CALL (x) { SET x.n = x.n + 1 } IN TRANSACTIONS OF 2 ROWS"
      })
  void aNameMayComeBack(String form) {
    String apart = form.replace("§", "zq");
    String reused = form.replace("§", "x");

    assertThat(outcome(reused)).isEqualTo(outcome("CYPHER disable=all " + apart));
    assertThat(plan(reused)).isEqualTo(plan(apart).replace("zq", "x"));
  }

  @Test
  void columnsKeepTheirNames() {
    assertThat(graph().run("UNWIND [1] AS x WITH x + 1 AS x RETURN x + 1 AS x, x AS y").columns())
        .containsExactly("x", "y");
  }

  private static String plan(String statement) {
    return graph().run("EXPLAIN " + statement).summary().toString();
  }

  /** Its rows, and the graph that it leaves. */
  private static List<List<String>> outcome(String statement) {
    MemoryDatabase database = graph();
    return List.of(statement, "MATCH (v) RETURN labels(v), v.id, v.n").stream()
        .map(text -> database.run(text).rows().stream().map(String::valueOf).sorted().toList())
        .toList();
  }

  private static MemoryDatabase graph() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT FOR (v:K) REQUIRE v.id IS UNIQUE");
    database.run(
        "CREATE (:K {id: 1, n: 0})-[:R {w: 1}]->(:K {id: 2, n: 5})-[:R {w: 2}]->(:K {id: 3, n: 7})");
    return database;
  }
}
