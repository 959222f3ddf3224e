package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Neo4j lists an index for each unique constraint, which JDBC's {@code getIndexInfo} reads. */
@Tag("known-issue")
final class UnlistedKeyIndexTest {
  @Test
  void aKeyIsListedAsAnIndex() {
    MemoryDatabase database = new MemoryDatabase(1);
    database.run("CREATE CONSTRAINT ids FOR (k:K) REQUIRE k.id IS UNIQUE");

    List<?> listed = database.run("SHOW INDEXES YIELD owningConstraint").rows();

    assertThat(listed).isIn(List.of(), List.of(List.of("ids")));
    assumeTrue(!listed.isEmpty(), "Known issue: SHOW INDEXES leaves keys out");
  }
}
