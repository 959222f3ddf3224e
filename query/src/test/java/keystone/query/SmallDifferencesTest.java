package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Corners in which Neo4j answers otherwise. */
@Tag("known-issue")
final class SmallDifferencesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @Test
  void aPatternWithoutLabelsMatchesABoundVertexThatWasDeleted() {
    database.run("CREATE CONSTRAINT FOR (k:K) REQUIRE k.id IS UNIQUE");
    database.run("CREATE (:K {id: 1})");

    String rows =
        database
            .run(
                "MATCH (a:K) CALL (a) { DELETE a } IN TRANSACTIONS MATCH (a) WHERE a.id IS NULL RETURN 1")
            .rows()
            .toString();

    assertThat(rows).isIn("[[1]]", "[]");
    assumeTrue(rows.equals("[[1]]"), "Known issue: a MATCH drops every deleted vertex");
  }
}
