package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.neo4j.driver.AccessMode;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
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
  @CsvSource({
    "SHOW CURRENT USER, SCHEMA_WRITE",
    "SHOW DATABASES, SCHEMA_WRITE",
    "CALL dbms.components(), SCHEMA_WRITE",
    "SHOW INDEXES, READ_ONLY",
    "TERMINATE TRANSACTIONS 'none', READ_ONLY",
    "EXPLAIN TERMINATE TRANSACTIONS 'neo4j-transaction-1', READ_ONLY"
  })
  void anAdministrativeCommandHasNeo4jsType(String statement, QueryType type) {
    try (Session session = CLUSTER.driver().session()) {
      assertThat(session.run(statement).consume().queryType()).isEqualTo(type);
    }
  }

  @Test
  void explainNeedsNoParameterForALabel() {
    try (Session session = CLUSTER.driver().session()) {
      assertThat(session.run("EXPLAIN CREATE (:$($label))").consume().hasPlan()).isTrue();
    }
  }

  @Test
  void aUnicodeEscapeIsReadOutsideQuotes() {
    assertThat(CLUSTER.query("RETURN 1 \\u002B 1").getFirst().get(0).asInt()).isEqualTo(2);
  }

  @Test
  void variablesBeforeShowOutliveItsYield() {
    assertThat(
            CLUSTER.query("UNWIND [1] AS d SHOW FUNCTIONS YIELD name RETURN *").getFirst().keys())
        .containsExactly("d", "name");
  }
}
