package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.value.ElementIds;
import keystone.query.result.ResultRelationship;
import keystone.query.testing.MemoryDatabase;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The numbers that {@code id()} gives. */
final class IdsTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void load() {
    database.run("CREATE CONSTRAINT FOR (n:Account) REQUIRE n.id IS UNIQUE");
    database.run(
        """
        UNWIND [0, 1, -1, 4398046511103, 4398046511104, 9223372036854775807, '', 'ann'] AS key
        CREATE (:Account {id: key})-[:HAS]->(:Note), ()
        """);
  }

  @Test
  void everyIdSurvivesADoubleAndFindsItsVertexAlone() {
    List<List<@Nullable Object>> all = rows("MATCH (n) RETURN id(n), elementId(n)", 0);
    assertThat(all).hasSize(24);
    for (List<@Nullable Object> row : all) {
      long id = (Long) Objects.requireNonNull(row.getFirst());
      assertThat(id).isBetween(0L, (1L << 53) - 1);
      for (String test : List.of("id(n) = $x", "id(n) IN [$x, $x, null]", "id(n) + 0 = $x")) {
        assertThat(rows("MATCH (n) WHERE " + test + " RETURN id(n), elementId(n)", (double) id))
            .containsExactly(row);
      }
    }
  }

  @Test
  void anEdgeNamesItsEndsByTheirIds() {
    for (List<@Nullable Object> row : rows("MATCH (a)-[e]->(b) RETURN e, id(a), id(b)", 0)) {
      ResultRelationship edge = (ResultRelationship) Objects.requireNonNull(row.getFirst());
      assertThat(row).endsWith(edge.startId(), edge.endId());
    }
  }

  @Test
  void whatIsNoVertexsIdFindsNothing() {
    long one = idOf(1);
    for (Object id : List.of(one + 0.5, one + 1, -1L, 1L << 52, 1L << 60, "1", List.of(one))) {
      assertThat(rows("MATCH (n) WHERE id(n) = $x RETURN n", id)).as("%s", id).isEmpty();
    }
    assertThat(rows("MATCH (n:Note) WHERE id(n) = $x RETURN n", one)).isEmpty();
  }

  @Test
  void aKeyWithAnothersPlacementHasAnIdOfItsOwn() {
    // An integer key that equals a string's stand-in has the same hash.
    rows("CREATE (:Account {id: $x})", VertexHash.ofText("ann"));
    assertThat(rows("MATCH (a:Account) RETURN count(DISTINCT id(a)) = count(*)", 0))
        .containsExactly(List.of(true));
  }

  @Test
  void aHashedIdDependsOnTheSecret() {
    VertexId vertex = VertexId.of(1, "ann");
    assertThat(ElementIds.id(vertex, 1)).isNotEqualTo(ElementIds.id(vertex, 3));
  }

  @Test
  void aStatementThatMeetsTwoVerticesWithOneIdFails() {
    // Found by a search, with this database's secret of 0.
    long first = -1940226117073890L;
    long twin = -121825137098528L;
    long id = idOf(twin);
    rows("CREATE (:Account {id: $x})", first);
    assertThat(rows("MATCH (n) WHERE id(n) = $x RETURN n.id", id)).containsExactly(List.of(first));
    rows("CREATE (:Account {id: $x})-[:HAS]->(:Note)", twin);

    for (String statement :
        List.of(
            "MATCH (n) WHERE id(n) = $x RETURN n LIMIT 1",
            "MATCH (n:Account) WHERE id(n) IN [$x] DETACH DELETE n",
            "MATCH (n) WITH id(n) AS i WHERE i = $x RETURN i",
            "MATCH (:Note) WITH 1 AS one MATCH (a:Account) RETURN count(DISTINCT id(a))")) {
      assertThatThrownBy(() -> rows(statement, id)).as(statement).hasMessageContaining("elementId");
    }
    long other = idOf(-1);
    assertThat(rows("MATCH (n) WHERE id(n) = $x RETURN n.id", other)).containsExactly(List.of(-1L));
  }

  private long idOf(long key) {
    Catalog catalog = database.begin().catalog();
    return ElementIds.id(VertexId.of(catalog.labels().token("Account"), key), catalog.idSecret());
  }

  private List<List<@Nullable Object>> rows(String statement, Object x) {
    return database.run(statement, Map.of("x", x)).rows();
  }
}
