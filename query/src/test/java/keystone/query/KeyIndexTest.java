package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Neo4j lists an index for each unique constraint, which JDBC's {@code getIndexInfo} reads. */
final class KeyIndexTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @BeforeEach
  void declare() {
    database.run("CREATE CONSTRAINT ids FOR (k:K) REQUIRE k.id IS UNIQUE");
  }

  @Test
  void aKeyIsListedAsAnIndex() {
    String show = "SHOW INDEXES YIELD name, state, labelsOrTypes, properties, owningConstraint";
    List<?> listed = database.run(show).rows();
    assertThat(listed)
        .isEqualTo(List.of(List.of("ids", "ONLINE", List.of("K"), List.of("id"), "ids")));
  }

  @Test
  void itCanBeAwaited() {
    assertThat(database.run("CALL db.awaitIndex('ids', 0)").rows()).isEmpty();
  }
}
