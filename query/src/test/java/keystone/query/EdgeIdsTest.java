package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.model.read.Filter;
import keystone.model.read.ReadSpec;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import keystone.query.testing.MemoryDatabase;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edges' ids of both forms, and the plans that start from them. */
final class EdgeIdsTest {
  private static final String EDGES =
      """
      UNWIND range(0, 11) AS i MATCH (a:A {id: i % 4}), (b:A {id: i * i % 3})
      CREATE (a)-[:$(['R', 'S'][i % 2]) {n: i + $x}]->(b)
      """;

  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void load() {
    database.run("CREATE CONSTRAINT FOR (n:A) REQUIRE n.id IS UNIQUE");
    database.run("UNWIND range(0, 3) AS i CREATE (:A {id: i})");
    rows(EDGES, 0L);
    database.locateNewEdges();
    rows(EDGES, 100L);
  }

  @Test
  void onlyNewEdgesTellTheirPlace() {
    assertThat(idOf(1)).matches("e:\\d+");
    assertThat(idOf(101)).matches("e:\\d+:\\d+:[\\w-]+");
    for (List<@Nullable Object> row : rows("MATCH p = ()<-[r]-() RETURN elementId(r), r, p", 0L)) {
      ResultRelationship edge = (ResultRelationship) Objects.requireNonNull(row.get(1));
      ResultPath path = (ResultPath) Objects.requireNonNull(row.get(2));
      assertThat(row.getFirst())
          .isEqualTo(edge.elementId())
          .isEqualTo(path.relationships().getFirst().elementId());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (a)-[r]->(b) WHERE ID(r) IN $x RETURN a.id, r, b.id",
        "MATCH (a)<-[r:R]-(b:A) WHERE ID(r) IN $x AND r.n > 2 RETURN a.id, r.n, b.id",
        "MATCH (a)-[r:!R]-(b) WHERE ID(r) IN $x RETURN a.id, type(r), startNode(r).id, b.id",
        "MATCH (a)-[r]-(a) WHERE ID(r) IN $x RETURN a.id, r.n",
        "MATCH ()-[r:Nothing]-() WHERE ID(r) IN $x RETURN count(*)",
        "UNWIND $x AS i OPTIONAL MATCH p = ()-[r]-() WHERE ID(r) = i RETURN i, p",
        "UNWIND [1, 1] AS i MATCH ()-[r]->() WHERE ID(r) IN $x RETURN count(*)",
        "UNWIND $x AS i RETURN i, COUNT { ()-[r]-() WHERE i = ID(r) }",
        "MATCH ()-[r]->(), ()-[s]->() WHERE ID(r) IN $x AND ID(s) IN $x RETURN r.n, s.n",
        "MATCH (a)-[s]-()-[r]->()-[*0..1]->(c) WHERE ID(r) IN $x RETURN a.id, s.n, r.n, c.id",
        "MATCH ()-[r]->() WHERE ID(r) IN $x RETURN r.n ORDER BY r.n DESC LIMIT 3",
        "UNWIND $x AS i OPTIONAL MATCH p = (a:A)-[r]->()-[s*0..1]-(c) WHERE ID(r) = i RETURN i, a, p, s, c.id",
        "UNWIND $x AS i MATCH (a:A)-[r]-(b) WHERE ID(r) IN [i] AND r.n > 2 RETURN a.id, r.n, b.id",
        "UNWIND [0, 1] AS i OPTIONAL MATCH (a:None)-[r]->() WHERE ID(r) = $x[1 / i] RETURN i, a"
      })
  void aSeekGivesWhatAScanDoes(String form) {
    for (String function : List.of("id", "elementId")) {
      List<@Nullable Object> ids = new ArrayList<>();
      rows("MATCH ()-[r]->() WHERE r.n % 3 < 2 RETURN " + function + "(r)", 0L)
          .forEach(ids::addAll);
      ids.add(null);
      ids.addAll(List.of(Objects.requireNonNull(ids.getFirst()), 6.0, 7.5, -1L, "e:", List.of(5L)));
      String statement = form.replace("ID(", function + "(");

      assertThat(rows(statement, ids))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(rows("CYPHER disable=all " + statement, ids));
    }
  }

  @Test
  void aLookupReadsOnlyItsEdge() {
    for (long n : new long[] {1, 101}) {
      var outcome =
          database.run("MATCH ()-[r]->() WHERE elementId(r) = $x RETURN r.n", Map.of("x", idOf(n)));

      assertThat(outcome.rows()).containsExactly(List.of(n));
      assertThat(outcome.graph().rowsRead()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:Rare)-[r]->() WHERE ID(r) = $x",
        "MATCH (:Rare)-->()-[r]->() WHERE ID(r) = $x",
        "MATCH ()-[:RARE]->()-[r]->() WHERE ID(r) = $x",
        "MATCH ()-[r:R {n: 0}]->() WHERE ID(r) = $x",
        "UNWIND [$x] AS i OPTIONAL MATCH (:Rare)-[r]->() WHERE ID(r) IN [i]"
      })
  void anIdThatTellsNoPlaceLeavesANarrowerStartAlone(String form) {
    database.run("MATCH (a:A {id: 0}) CREATE (:Rare)-[:RARE]->(a)");
    String byElementId = form.replace("ID(", "elementId(") + " RETURN count(r)";

    assertThat(readsOf(form.replace("ID(", "id(") + " RETURN count(r)", 1L))
        .noneMatch(EdgeIdsTest::scansIds);
    assertThat(readsOf(byElementId, idOf(0))).noneMatch(EdgeIdsTest::scansIds);
    assertThat(readsOf(byElementId, idOf(100)))
        .noneMatch(read -> read instanceof ReadSpec.Scan || read instanceof ReadSpec.EdgeScan);
  }

  @Test
  void aShortIdThatTheTransactionHasSeenBeatsALabel() {
    List<ReadSpec> reads =
        readsOf(
            "MATCH (:A {id: 1})-[e]->() WITH elementId(e) AS i MATCH (:A)-[r]->() WHERE elementId(r) = i RETURN r.n",
            0L);

    assertThat(reads).allMatch(ReadSpec.Expand.class::isInstance);
  }

  private static boolean scansIds(ReadSpec read) {
    return read instanceof ReadSpec.EdgeScan scan
        && scan.filters().stream().anyMatch(filter -> filter.property() == Filter.EDGE_ID);
  }

  private List<ReadSpec> readsOf(String statement, Object x) {
    return database.run(statement, Map.of("x", x)).graph().reads();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE r WITH * MERGE_(a, b)",
        "DELETE r WITH * MERGE_(a, b) CREATE (:A {id: 1})",
        "CALL (r) { DELETE r } IN TRANSACTIONS CALL (a, b) { MERGE_(a, b) FINISH } IN TRANSACTIONS",
        "CALL (r) { DELETE r } CALL (a, b) { MERGE_(a, b) FINISH }",
        "MERGE_(a, c) WITH *, elementId(r) AS moved DELETE r WITH a, b, r, moved AS before MERGE_(a, b)",
        "CALL (a, c) { MERGE_(a, c) FINISH } IN TRANSACTIONS WITH a, b, r, elementId(r) AS before CALL (a, b, r) { DELETE r WITH * MERGE_(a, b) FINISH } IN TRANSACTIONS"
      })
  void aDeletedEdgeKeepsItsIdWhenAMergeGivesItsStartAnotherKey(String writes) {
    String merging =
        writes.replaceAll(
            "MERGE_\\((.), (.)\\)",
            "CALL apoc.refactor.mergeNodes([$1, $2], {properties: 'overwrite'}) YIELD node AS $1$2");

    List<@Nullable Object> ids =
        rows(
                "MATCH (a)-[r {n: 101}]->(), (b:A {id: 3}), (c:A {id: 2}) WITH *, elementId(r) AS before "
                    + merging
                    + " RETURN before, elementId(r)",
                0L)
            .getFirst();

    assertThat(ids.getLast()).isEqualTo(ids.getFirst());
  }

  @Test
  void anotherSpellingFindsNothing() {
    String[] one = idOf(101).split(":", -1);
    String[] other = idOf(102).split(":", -1);
    for (String id :
        List.of(
            "e:" + one[1],
            idOf(1) + ":" + one[2] + ":" + one[3],
            idOf(1).replace("e:", "e:0"),
            "e:0" + idOf(101).substring(2),
            String.join(":", "e", one[1], other[2], one[3]),
            String.join(":", "e", one[1], one[2], other[3]),
            String.join(":", "e", one[1], "9999999", one[3]),
            String.join(":", "e", "9".repeat(19), one[2], one[3]),
            idOf(101).substring(0, idOf(101).length() - 1),
            String.join(":", "e", one[1], one[2], "A"))) {
      assertThat(rows("MATCH ()-[r]-() WHERE elementId(r) = $x RETURN r", id)).as(id).isEmpty();
    }
  }

  @Test
  void aWrongSpellingDoesNotHideTheRightOne() {
    String[] one = idOf(101).split(":", -1);
    String wrong = String.join(":", "e", one[1], one[2], idOf(102).split(":", -1)[3]);

    assertThat(
            rows("MATCH ()-[r]->() WHERE elementId(r) IN $x RETURN r.n", List.of(wrong, idOf(101))))
        .containsExactly(List.of(101L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE r",
        "DETACH DELETE a CREATE (:A {id: 1})",
        "CALL (a) { DETACH DELETE a CREATE (:A {id: 1}) } IN TRANSACTIONS",
        "MATCH (b:A {id: 3}) DELETE r WITH * CALL apoc.refactor.mergeNodes([b, a], {properties: 'discard'}) YIELD node"
      })
  void aDeletedEdgeKeepsItsIdAndIsNotFound(String delete) {
    String id = idOf(101);

    assertThat(rows("MATCH (a)-[r {n: 101}]->() " + delete + " RETURN elementId(r)", 0L))
        .containsExactly(List.of(id));
    assertThat(rows("MATCH ()-[r]->() WHERE elementId(r) = $x RETURN r", id)).isEmpty();
  }

  @Test
  void aStatementFindsItsOwnEdgeByTheIdThatItKeeps() {
    List<List<@Nullable Object>> made =
        rows(
            """
            CREATE (a:A)-[r:NEW {n: 7000}]->() SET a.id = 'late' WITH elementId(r) AS i
            MATCH (b)-[s]->() WHERE elementId(s) = i RETURN i, b.id
            """,
            0L);

    assertThat(made).containsExactly(List.of(idOf(7000), "late"));
  }

  @ParameterizedTest
  @CsvSource({"discard, 3", "overwrite, 1"})
  void aMergeGivesMovedEdgesIdsThatFindThem(String properties, long key) {
    List<String> before = List.of(idOf(101), idOf(103));

    List<List<@Nullable Object>> variables =
        rows(
            """
            MATCH (a)-[r {n: 101}]->(), (b)-[s {n: 103}]->()
            CALL apoc.refactor.mergeNodes([b, a], {properties: $x}) YIELD node RETURN elementId(r), elementId(s)
            """,
            properties);

    List<String> after = List.of(idOf(101), idOf(103));
    // A variable follows the first vertex's edge. The other's is deleted.
    assertThat(variables).containsExactly(List.of(before.getFirst(), after.getLast()));
    assertThat(rows("MATCH (a)-[r]->() WHERE elementId(r) IN $x RETURN a.id, r.n", after))
        .containsExactly(List.of(key, 101L), List.of(key, 103L));
  }

  private String idOf(long n) {
    return (String)
        Objects.requireNonNull(
            rows("MATCH ()-[r {n: $x}]->() RETURN elementId(r)", n).getFirst().getFirst());
  }

  private List<List<@Nullable Object>> rows(String statement, Object x) {
    return database.run(statement, Map.of("x", x)).rows();
  }
}
