package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records of their last labels (K13) do not lower how many vertices one commit can delete. */
final class LargeDeleteTest {
  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(3 << 20));

  @ParameterizedTest
  @ValueSource(strings = {":File", ":File:Open"})
  void theLimitIsTheSameWithASecondLabel(String labels) {
    cluster.run(0, "CREATE CONSTRAINT FOR (f:File) REQUIRE f.n IS KEY");
    cluster.run(
        0,
        "UNWIND range(1, 20000) AS n CALL (n) { CREATE (%s {n: n}) } IN TRANSACTIONS"
            .formatted(labels));

    assertThat(deleteUpTo(20_000)).contains("most of a storage node's memory");
    assertThat(deleteUpTo(19_500)).isEqualTo("[19500]");
    assertThat(cluster.run(1, "MATCH (f:File) RETURN count(f)")).isEqualTo("[500]");
  }

  private String deleteUpTo(int last) {
    return cluster.outcome(
        0,
        Identity.ANONYMOUS,
        "MATCH (f:File) WHERE f.n <= %d DELETE f RETURN count(*)".formatted(last));
  }
}
