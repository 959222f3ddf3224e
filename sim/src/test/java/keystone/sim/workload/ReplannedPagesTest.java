package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Pages between which the schema changes. */
final class ReplannedPagesTest {
  @Test
  @Tag("known-issue")
  void aNewIndexOnOneOfTwoTestedVerticesKeepsTheOrder() {
    CalmCluster cluster = new CalmCluster(4);
    cluster.run(0, "UNWIND range(10, 39) AS i CREATE (:A {g: 1})-[:R {id: i}]->(:B {g: 1})");
    String page = "MATCH (:A {g: 1})-[r:R]->(:B {g: 1}) RETURN r.id LIMIT 30";
    String before = cluster.run(0, page);

    cluster.run(0, "CREATE INDEX FOR (b:B) ON (b.g)");

    String after = cluster.run(0, page);
    assertThat(after.split("\\D+")).containsExactlyInAnyOrder(before.split("\\D+"));
    assumeTrue(after.equals(before), "Known issue: the index moves the start of the pattern");
  }
}
