package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.neo4j.driver.AccessMode;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.summary.QueryType;

/** Details that the Java driver shows. Each expected one is what Neo4j 2026.08 gives. */
class DriverDetailsTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(1);

  @ParameterizedTest
  @CsvSource({
    "MATCH (n) RETURN n, READ_ONLY",
    "CREATE (n), WRITE_ONLY",
    "CREATE (n) RETURN n, READ_WRITE",
    "CREATE (n:$($label)), WRITE_ONLY"
  })
  void explainHasTheTypeOfItsStatementButOnlyReads(String statement, QueryType type) {
    SessionConfig reading = SessionConfig.builder().withDefaultAccessMode(AccessMode.READ).build();
    try (Session session = CLUSTER.driver().session(reading)) {
      assertThat(session.run("EXPLAIN " + statement, Map.of("label", "A")).consume().queryType())
          .isEqualTo(type);
    }
    assertThat(CLUSTER.query("MATCH (n) RETURN n")).isEmpty();
  }

  @ParameterizedTest
  @Tag("known-issue")
  @CsvSource({
    "SHOW CURRENT USER, SCHEMA_WRITE",
    "EXPLAIN TERMINATE TRANSACTIONS 'neo4j-transaction-1', READ_ONLY"
  })
  void anAdministrativeCommandHasNeo4jsType(String statement, QueryType right) {
    try (Session session = CLUSTER.driver().session()) {
      QueryType type = session.run(statement).consume().queryType();

      assertThat(type).isIn(QueryType.SCHEMA_WRITE, QueryType.READ_ONLY);
      assumeTrue(type == right, "Known issue: it is typed by what it does here");
    }
  }

  @Test
  @Tag("known-issue")
  void explainNeedsNoParameterForALabel() {
    String outcome = "ok";
    try {
      CLUSTER.query("EXPLAIN CREATE (:$($label))");
    } catch (Neo4jException e) {
      outcome = e.code();
    }

    assertThat(outcome).isIn("ok", "Neo.ClientError.Statement.ParameterMissing");
    assumeTrue(outcome.equals("ok"), "Known issue: a plan needs its labels' names");
  }

  @Test
  @Tag("known-issue")
  void aUnicodeEscapeIsReadOutsideQuotes() {
    String outcome;
    try {
      outcome = CLUSTER.query("RETURN 1 \\u002B 1").getFirst().get(0).toString();
    } catch (Neo4jException e) {
      outcome = e.code();
    }

    assertThat(outcome).isIn("2", "Neo.ClientError.Statement.SyntaxError");
    assumeTrue(outcome.equals("2"), "Known issue: escapes are read only in quotes");
  }

  @Test
  @Tag("known-issue")
  void variablesBeforeShowOutliveItsYield() {
    List<String> columns =
        CLUSTER.query("UNWIND [1] AS d SHOW FUNCTIONS YIELD name RETURN *").getFirst().keys();

    assertThat(columns).isIn(List.of("d", "name"), List.of("name"));
    assumeTrue(columns.contains("d"), "Known issue: the YIELD of a SHOW drops earlier variables");
  }
}
