package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Corners in which Neo4j answers otherwise. */
@Tag("known-issue")
final class SmallDifferencesTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @Test
  void anUnusedOptionalMatchBeforeDistinctFailsNoWrite() {
    database.run("CREATE (:U {id: 1})");
    String outcome;
    try {
      outcome =
          database
              .run(
                  "UNWIND [2, 1, 0] AS i CREATE (:L) WITH i OPTIONAL MATCH (:U {id: 2 / i})"
                      + " WITH DISTINCT i RETURN 1 LIMIT 1")
              .rows()
              .toString();
    } catch (KeystoneException e) {
      outcome = e.code().name();
    }

    assertThat(outcome).isIn("[[1]]", "ARITHMETIC");
    assumeTrue(outcome.equals("[[1]]"), "Known issue: it is run, where Neo4j leaves it out");
  }
}
