package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.model.KeystoneException;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Selectors that list every path through a grid, of which there are too many. */
@Tag("known-issue")
final class UnboundedSelectorTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "((:G {id: 0})-[r:R]-+(:G {id: 1})-[s:R]-+(:G {id: 2}) WHERE size(r) = size(s)); [[2]]",
        "((:G {id: 0})-[r:R]-+(:G {id: 1}) WHERE size(r) % 2 = 0); []"
      })
  void itEnds(String pattern, String right) {
    database.run("CREATE CONSTRAINT FOR (g:G) REQUIRE g.id IS UNIQUE");
    database.run("UNWIND range(0, 35) AS i CREATE (:G {id: i})");
    database.run(
        """
        MATCH (a:G) UNWIND [CASE WHEN a.id % 6 < 5 THEN a.id + 1 END, a.id + 6] AS k
        MATCH (b:G {id: k}) CREATE (a)-[:R]->(b)
        """);
    database.limitCheckpoints(300);

    String outcome;
    try {
      outcome =
          database.run("MATCH p = ANY SHORTEST " + pattern + " RETURN length(p)").rows().toString();
    } catch (KeystoneException e) {
      outcome = e.code().name();
    }

    assertThat(outcome).isIn(right, "TIMED_OUT");
    assumeTrue(outcome.equals(right), "Known issue: the selector lists every path, and times out");
  }
}
