package keystone.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Map;
import keystone.query.result.Summary;
import keystone.query.testing.MemoryDatabase;
import org.junit.jupiter.api.Test;

/** EXPLAIN needs no parameter, not even one that names a label or a type. */
final class ExplainTest {
  private final MemoryDatabase database = new MemoryDatabase(1);

  @Test
  void aNameThatIsNotGivenDrawsNoWarning() {
    Summary summary =
        database.run("EXPLAIN MATCH (n:$($label))-[:$($type)]->() RETURN n").summary();

    assertThat(summary.plan()).isNotNull();
    assertThat(summary.warnings()).isEmpty();
  }

  @Test
  void aNameThatIsGivenIsPlannedWith() {
    database.run("CREATE CONSTRAINT FOR (n:K) REQUIRE n.id IS UNIQUE");
    String statement = "EXPLAIN MATCH (n:$($label) {id: 1}) SET n:$($other)";

    assertThat(database.run(statement, Map.of("label", "K")).summary().plan())
        .asString()
        .contains("by key");
    assertThat(database.run(statement, Collections.singletonMap("label", null)).summary().plan())
        .asString()
        .doesNotContain("by key");
  }
}
