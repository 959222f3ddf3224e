package keystone.acceptance.tools;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class JdbcErrorTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(2);

  @Test
  void anExceptionsOwnMessageNamesTheCause() throws SQLException {
    try (Connection connection =
            DriverManager.getConnection("jdbc:neo4j://127.0.0.1:" + cluster.port());
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.executeQuery("RETURN misspelt"))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("misspelt");
    }
  }
}
