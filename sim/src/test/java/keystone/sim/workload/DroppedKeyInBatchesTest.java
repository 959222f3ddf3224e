package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** A label whose key is dropped generates the ids that its deleted vertices had. */
final class DroppedKeyInBatchesTest {
  private static final String PURGE =
      "MATCH (j:Job) WITH j ORDER BY j.id DESC CALL (j) { DELETE j } IN TRANSACTIONS OF 1 ROW";

  private final CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(64 << 20));

  @Test
  void laterBatchesLeaveTheNewVerticesAlone() {
    cluster.run(0, "CREATE CONSTRAINT jobs FOR (j:Job) REQUIRE j.id IS UNIQUE");
    cluster.run(0, "UNWIND range(0, 399) AS id CREATE (:Job {id: id})");
    CompletableFuture<String> purge =
        cluster.start(0, transaction -> CalmCluster.autoCommit(transaction, PURGE, Map.of()));
    while (!purge.isDone() && cluster.run(0, "MATCH (j:Job) RETURN count(*)").equals("[400]")) {
      // Its first batch has yet to commit.
    }

    cluster.run(0, "MATCH (j:Job) DELETE j");
    cluster.run(0, "DROP CONSTRAINT jobs");
    cluster.run(0, "UNWIND range(1, 20) AS i CREATE (:Job)");
    assertThat(purge).isNotDone();
    cluster.await(purge);

    assertThat(cluster.run(0, "MATCH (j:Job) RETURN count(*)")).isEqualTo("[20]");
  }
}
