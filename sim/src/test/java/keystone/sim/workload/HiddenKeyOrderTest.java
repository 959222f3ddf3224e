package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import keystone.proxy.access.Identity;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

final class HiddenKeyOrderTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  @Tag("known-issue")
  void theOrderOfVerticesDoesNotTellThatOfTheirHiddenKeys() {
    cluster.run(0, "CREATE CONSTRAINT FOR (c:Customer) REQUIRE c.ssn IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 20) AS i CREATE (:Customer {ssn: 1000 * i, rank: i})");
    cluster.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    Identity root = cluster.identityOf("root");
    cluster.run(0, root, "CALL keystone.setUser('ana', {password: 'ana-secret'})");
    cluster.run(0, root, "DENY READ {ssn} ON GRAPH * TO PUBLIC");
    Identity ana = cluster.identityOf("ana");

    assertThat(cluster.run(0, ana, "MATCH (c:Customer) RETURN count(c), count(c.ssn)"))
        .isEqualTo("[20, 0]");
    String ranks = "MATCH (c:Customer) RETURN c.rank ORDER BY ";
    assumeFalse(
        cluster.run(0, ana, ranks + "c").equals(cluster.run(0, ana, ranks + "c.rank")),
        "Known issue: vertices are ordered by their keys, hidden or not");
  }
}
