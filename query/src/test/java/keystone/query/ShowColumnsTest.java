package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShowColumnsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SHOW FUNCTIONS YIELD name, description RETURN *; [name, description]",
        "SHOW FUNCTIONS YIELD name AS z, description AS y WHERE z <> '' RETURN *, 1 AS a; [z, y, a]",
        "SHOW FUNCTIONS YIELD name, description RETURN *, 1 AS name; [description, name]",
        "SHOW FUNCTIONS YIELD name, description RETURN *, count(*) AS c ORDER BY name; [name, description, c]",
        "UNWIND [1] AS z UNWIND [2] AS y SHOW FUNCTIONS YIELD name, description RETURN *; [y, z, name, description]",
        "SHOW FUNCTIONS YIELD name AS z, description AS y SHOW PROCEDURES YIELD name RETURN *; [z, y, name]",
        "SHOW CURRENT USER YIELD user, roles RETURN *; [user, roles]",
        "CALL dbms.components() YIELD name, edition RETURN *; [edition, name]"
      })
  void aStarKeepsTheOrderThatShowYields(String statement, String columns) {
    assertThat(new MemoryDatabase(1).run("EXPLAIN " + statement).columns()).hasToString(columns);
  }
}
