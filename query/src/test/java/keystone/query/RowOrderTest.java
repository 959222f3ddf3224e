package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.query.testing.MemoryDatabase;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows keep the order that a clause gave them, even when they are far more than one batch. */
final class RowOrderTest {
  private static final MemoryDatabase DATABASE = new MemoryDatabase(1);

  @BeforeAll
  static void loadStars() {
    DATABASE.run("CREATE CONSTRAINT FOR (h:Hub) REQUIRE h.id IS UNIQUE");
    DATABASE.run(
        """
        UNWIND range(1, 8) AS id CREATE (h:Hub {id: id})
        WITH h, id UNWIND range(1, 9000) AS i CREATE (h)-[:R]->(:Leaf {hub: id})
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (:Hub {id: id})-->(n)",
        "MATCH (:Hub {id: id})-[*1..2]->(n)",
        "MATCH (n:Leaf {hub: id})",
        "OPTIONAL MATCH (:Hub {id: id})-->(n)",
        "CALL (id) { MATCH (n:Leaf {hub: id}) RETURN n }",
        "CALL (id) { MATCH (:Hub {id: id})-->(n) FOREACH (x IN [] | CREATE ()) RETURN n }"
      })
  void manyResultsComeRowByRow(String clause) {
    List<List<@Nullable Object>> rows =
        DATABASE
            .run("UNWIND [8, 1, 7, 2, 6, 3, 5, 4] AS id " + clause + " RETURN id, n.hub")
            .rows();
    List<@Nullable Object> runs = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      if (i == 0 || !rows.get(i).equals(rows.get(i - 1))) {
        runs.add(rows.get(i).getFirst());
      }
    }
    assertThat(rows.size()).isEqualTo(72_000);
    assertThat(runs).containsExactly(8L, 1L, 7L, 2L, 6L, 3L, 5L, 4L);
  }
}
