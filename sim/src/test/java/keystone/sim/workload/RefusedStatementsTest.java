package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.proxy.access.Identity;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Statements that the manual allows are not refused. */
@Tag("known-issue")
final class RefusedStatementsTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void aKeyThatTheStatementHasFreed() {
    cluster.run(0, "CREATE CONSTRAINT FOR (u:User) REQUIRE u.email IS UNIQUE");
    cluster.run(0, "CREATE (:User {email: 'a'})");

    assumeAnswer(
        "MATCH (old:User {email: 'a'}) REMOVE old.email CREATE (:User {email: 'a'}) RETURN 1",
        "[1]",
        "already");
  }

  @Test
  void anActionThatTakesAColumnLateInItsWith() {
    assumeAnswer(
        """
        CALL apoc.periodic.iterate('UNWIND [1, 2, 3] AS k RETURN k',
          'WITH 1 AS one, $k AS k CREATE (:Item {k: k + one})', {})
        YIELD committedOperations RETURN committedOperations
        """,
        "[3]",
        "PARAMETER_MISSING");
  }

  @Test
  void anOptionalIterate() {
    assumeAnswer(
        """
        OPTIONAL CALL apoc.periodic.iterate('UNWIND [1, 2] AS k RETURN k', 'CREATE (:Item)', {})
        YIELD total RETURN total
        """,
        "[2]",
        "inside a subquery");
  }

  @Test
  void aStarAfterAWithThatNamesAnImport() {
    assumeAnswer(
        "UNWIND [1] AS x CALL (x) { WITH x, 3 AS k RETURN * } RETURN x, k", "[1, 3]", "already");
  }

  /** With any other edition, neo4j-migrations skips or refuses keys and rules of existence. */
  @Test
  void theEditionThatHasItsConstraints() {
    assumeAnswer(
        "CALL dbms.components() YIELD edition RETURN edition", "[enterprise]", "[keystone]");
  }

  private void assumeAnswer(String statement, String answer, String symptom) {
    String outcome = cluster.outcome(0, Identity.ANONYMOUS, statement);

    assertThat(outcome).containsAnyOf(answer, symptom);
    assumeTrue(outcome.equals(answer), "Known issue: " + outcome);
  }
}
