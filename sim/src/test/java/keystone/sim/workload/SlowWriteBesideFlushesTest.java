package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is short of memory flushes past any snapshot that is two seconds old (F1, W2). */
final class SlowWriteBesideFlushesTest {
  private static final String SLOW = "MATCH (a:A {id: 1})-[:T*40]->(b) SET a.n = b.id";

  private final CalmCluster cluster = new CalmCluster(1, NodeSettings.withMemory(1 << 20));

  @Test
  void aWriteOfSixSecondsCommitsWhileOthersFillTheMemory() {
    CompletableFuture<String> write = startSlowWrite(SLOW);
    for (int i = 0; i < 2_000 && !write.isDone(); i++) {
      cluster.run(1, "MERGE (a:A {id: 0}) SET a.text = '" + "x".repeat(8_000) + "'");
      cluster.simulation.runFor(Duration.ofMillis(20));
    }

    assertThat(write).isCompleted();
    assertThat(cluster.run(1, "MATCH (a:A {id: 1}) RETURN a.n")).isEqualTo("[41]");
  }

  /** Primaries cannot check so old a snapshot, so its replay moves to a new one (I5). */
  @Test
  void soDoesOneOfOverAMinute() {
    CompletableFuture<String> write =
        startSlowWrite(
            "MATCH (a:A {id: 1}) "
                + "MATCH (a)-[:T*40]->(b) MATCH (b)<-[:T*40]-(c) WITH c AS a ".repeat(6)
                + "SET a.n = a.n + 1");
    for (int i = 0; i < 2_000 && !write.isDone(); i++) {
      cluster.run(1, "MERGE (a:A {id: 0}) SET a.text = '" + "x".repeat(8_000) + "'");
      cluster.simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(write).isCompleted();
    assertThat(cluster.run(1, "MATCH (a:A {id: 1}) RETURN a.n")).isEqualTo("[1]");
  }

  /** They would fill their team's share during each of its runs (W14). */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 40})
  void alsoWhileQuickWritesAreRefusedForRoom(int hops) {
    CompletableFuture<String> write =
        startSlowWrite(
            SLOW.replace("40", String.valueOf(hops)) + ", a.text = '" + "x".repeat(30_000) + "'");
    for (int writer = 0; writer < 48; writer++) {
      keepWriting(100 + writer, write);
    }
    cluster.await(write);

    assertThat(cluster.run(1, "MATCH (a:A {id: 1}) RETURN a.n")).isEqualTo("[" + (hops + 1) + "]");
  }

  /** These need from three tenths of the room to most of it, which the others must leave. */
  @ParameterizedTest
  @ValueSource(ints = {100_000, 230_000, 300_000})
  void alsoWhileSoManyWriteThatThereIsSeldomRoom(int length) {
    CompletableFuture<String> write =
        startSlowWrite(SLOW + ", a.text = '" + "x".repeat(length) + "'");

    for (int writer = 0; writer < 48; writer++) {
      keepWriting(100 + writer, write);
    }

    cluster.await(write);
    assertThat(cluster.run(1, "MATCH (a:A {id: 1}) RETURN a.n")).isEqualTo("[41]");
  }

  private void keepWriting(int id, CompletableFuture<?> until) {
    if (!until.isDone()) {
      String heavy = "MERGE (a:A {id: " + id + "}) SET a.text = $text";
      Map<String, String> text = Map.of("text", "x".repeat(8_000));
      cluster
          .start(1, transaction -> CalmCluster.autoCommit(transaction, heavy, text))
          .whenComplete((_, _) -> keepWriting(id, until));
    }
  }

  private CompletableFuture<String> startSlowWrite(String statement) {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, 41) AS i CREATE (:A {id: i, n: 0})");
    cluster.run(
        0, "UNWIND range(1, 40) AS i MATCH (a:A {id: i}), (b:A {id: i + 1}) CREATE (a)-[:T]->(b)");
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(150).toNanos(), 0));

    return cluster.start(
        0, transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }
}
