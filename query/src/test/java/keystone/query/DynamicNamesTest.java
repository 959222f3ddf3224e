package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New labels and types that rows give. */
final class DynamicNamesTest {
  private static final String GRAPH =
      "MATCH (v) OPTIONAL MATCH (v)-[r]->() RETURN labels(v), v.i, type(r)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE (:$('L' + i % 40) {i: i})",
        "CREATE (:Old:$('L' + i % 40) {i: i})-[:$('T' + i % 20)]->()",
        "MERGE (:$('L' + i % 40) {i: i % 80})"
      })
  void thoseOfABatchAreMadeTogether(String clause) {
    String statement = "UNWIND range(0, 119) AS i " + clause;
    MemoryDatabase together = new MemoryDatabase(1);
    MemoryDatabase apart = new MemoryDatabase(1);
    List.of(together, apart).forEach(database -> database.run("CREATE (:Old)"));
    long before = together.begin().catalog().version();

    together.run(statement);
    apart.run("CYPHER disable=all " + statement);

    assertThat(together.begin().catalog().version() - before).isBetween(1L, 3L);
    assertThat(together.run(GRAPH).rows())
        .containsExactlyInAnyOrderElementsOf(apart.run(GRAPH).rows());
  }

  @Test
  void aLaterRowDoesNotDecideWhichLabelOfAListComesFirst() {
    String statement = "UNWIND [['B', 'A'], ['A']] AS names CREATE (v:$(names)) RETURN labels(v)";

    assertThat(new MemoryDatabase(1).run(statement).rows())
        .isEqualTo(new MemoryDatabase(1).run("CYPHER disable=all " + statement).rows());
  }
}
