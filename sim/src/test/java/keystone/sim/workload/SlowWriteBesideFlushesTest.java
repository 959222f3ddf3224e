package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork;
import org.junit.jupiter.api.Test;

/** A node that is short of memory flushes past any snapshot that is two seconds old (F1, W2). */
final class SlowWriteBesideFlushesTest {
  private static final String SLOW = "MATCH (a:A {id: 1})-[:T*40]->(b) SET a.n = b.id";

  private final CalmCluster cluster = new CalmCluster(1, NodeSettings.withMemory(1 << 20));

  @Test
  void aWriteOfSixSecondsCommitsWhileOthersFillTheMemory() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 41) AS i CREATE (:A {id: i, n: 0})");
    cluster.run(
        0, "UNWIND range(1, 40) AS i MATCH (a:A {id: i}), (b:A {id: i + 1}) CREATE (a)-[:T]->(b)");
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));

    CompletableFuture<String> write =
        cluster.start(0, transaction -> CalmCluster.autoCommit(transaction, SLOW, Map.of()));
    for (int i = 0; i < 2_000 && !write.isDone(); i++) {
      cluster.run(1, "MERGE (a:A {id: 0}) SET a.text = '" + "x".repeat(8_000) + "'");
      cluster.simulation.runFor(Duration.ofMillis(20));
    }

    assertThat(write).isCompleted();
    assertThat(cluster.run(1, "MATCH (a:A {id: 1}) RETURN a.n")).isEqualTo("[41]");
  }
}
