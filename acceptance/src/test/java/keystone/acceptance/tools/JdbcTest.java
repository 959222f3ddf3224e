package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Neo4j's JDBC driver runs statements, and reads the metadata that SQL tools browse. */
class JdbcTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(4);

  @Test
  void readsMetadataAndRows() throws SQLException {
    CLUSTER.query("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    CLUSTER.query("CREATE INDEX risk FOR (a:Account) ON (a.risk)");
    CLUSTER.query("CREATE (:Account {id: 1, risk: 0.5})-[:USED {ts: 7}]->(:Device {serial: 'a'})");
    try (Connection connection =
        DriverManager.getConnection("jdbc:neo4j://127.0.0.1:" + CLUSTER.port())) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(metadata.getDatabaseProductName()).contains("Neo4j");
      assertThat(metadata.getDatabaseMajorVersion()).isEqualTo(5);
      assertThat(metadata.getUserName()).isNotNull();
      assertThat(metadata.isReadOnly()).isFalse();
      assertThat(column(metadata.getCatalogs(), "TABLE_CAT")).contains("neo4j");
      assertThat(column(metadata.getTables(null, null, null, null), "TABLE_NAME"))
          .contains("Account", "Device", "Account_USED_Device");
      assertThat(column(metadata.getColumns(null, null, "Account", null), "COLUMN_NAME"))
          .contains("id", "risk");
      assertThat(column(metadata.getPrimaryKeys(null, null, "Account"), "COLUMN_NAME"))
          .containsExactly("id");
      assertThat(column(metadata.getIndexInfo(null, null, "Account", false, true), "INDEX_NAME"))
          .contains("risk");
      assertThat(column(metadata.getProcedures(null, null, null), "PROCEDURE_NAME"))
          .contains("db.labels");
      assertThat(column(metadata.getFunctions(null, null, null), "FUNCTION_NAME"))
          .contains("toUpper");
      try (PreparedStatement statement =
          connection.prepareStatement(
              "MATCH (:Account {id: $1})-->(d) RETURN d.serial AS serial")) {
        statement.setLong(1, 1);
        assertThat(column(statement.executeQuery(), "serial")).containsExactly("a");
      }
    }
  }

  @Test
  void anAutoCommitStatementHasCommittedWhenItReturns() throws SQLException {
    String count = "MATCH (n:Note) RETURN count(n)";
    try (Connection connection =
            DriverManager.getConnection("jdbc:neo4j://127.0.0.1:" + CLUSTER.port());
        Statement statement = connection.createStatement()) {
      try (ResultSet rows =
          statement.executeQuery("UNWIND range(1, 3000) AS i CREATE (:Note) RETURN i")) {
        assertThat(rows.next()).isTrue();
        assertThat(CLUSTER.query(count).getFirst().get(0).asInt()).isEqualTo(3000);
      }
      statement.executeUpdate("MATCH (n:Note) CALL (n) { DELETE n } IN TRANSACTIONS");
      try (PreparedStatement batch = connection.prepareStatement("CREATE (:Note {v: $1})")) {
        for (int value = 0; value < 3; value++) {
          batch.setInt(1, value);
          batch.addBatch();
        }
        batch.executeBatch();
      }
      assertThat(CLUSTER.query(count).getFirst().get(0).asInt()).isEqualTo(3);

      connection.setAutoCommit(false);
      statement.executeUpdate("CREATE (:Note)");
      connection.rollback();
      assertThat(CLUSTER.query(count).getFirst().get(0).asInt()).isEqualTo(3);
    }
  }

  private static List<String> column(ResultSet rows, String name) throws SQLException {
    try (rows) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(name));
      }
      return values;
    }
  }
}
