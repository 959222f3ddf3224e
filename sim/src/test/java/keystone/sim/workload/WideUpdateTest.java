package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A statement has more rows than it can reserve, and proxy 1 writes ever different ones (I4). */
final class WideUpdateTest {
  private static final int ROWS = 8_000;

  private final CalmCluster cluster = new CalmCluster(64, NodeSettings.withMemory(256 << 20));

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "UNWIND range(1, " + ROWS + ") AS i CREATE (:A {id: i, score: 0})");
    cluster.run(0, "CREATE (:B {seen: 0})-[:T]->(:B)");
    cluster
        .simulation
        .network()
        .setUplink("proxy-0", new SimNetwork.Uplink(Duration.ofMillis(30).toNanos(), 0));
  }

  @Test
  void anUpdateCommitsAndItsRivalsWaitForOneReplay() {
    String update = "MATCH (a:A) SET a.score = a.score + 1";
    Duration alone = cluster.await(time(0, update));
    assertCommitsBeside(update, "SET a.seen = timestamp()", alone.plusSeconds(1));
    assertThat(cluster.run(1, "MATCH (a:A) RETURN sum(a.score)")).isEqualTo("[" + 2 * ROWS + "]");
  }

  @Test
  void soDoesADelete() {
    assertCommitsBeside(
        "MATCH (a:A) DETACH DELETE a", "CREATE (:B)-[:T]->(a)", Duration.ofSeconds(3));
    assertThat(cluster.run(1, "MATCH (a:A) RETURN count(a)")).isEqualTo("[0]");
  }

  private void assertCommitsBeside(String wide, String rival, Duration longestWait) {
    CompletableFuture<Duration> statement = time(0, wide);
    List<CompletableFuture<Duration>> rivals = new ArrayList<>();
    List<CompletableFuture<Duration>> others = new ArrayList<>();
    for (int i = 0; i < 2_000 && !statement.isDone(); i++) {
      rivals.add(time(1, "MATCH (a:A {id: " + (1 + i * 997 % ROWS) + "}) " + rival));
      others.add(time(1, "CREATE (:B)"));
      cluster.simulation.runFor(Duration.ofMillis(20));
    }
    assertThat(statement).isCompleted();
    assertThat(rivals.stream().map(cluster::await))
        .allMatch(wait -> wait.compareTo(longestWait) < 0);
    assertThat(others.stream().map(cluster::await)).allMatch(wait -> wait.toMillis() < 200);
  }

  private CompletableFuture<Duration> time(int proxy, String statement) {
    long startNanos = cluster.simulation.nowNanos();
    return cluster.start(
        proxy,
        transaction -> {
          CalmCluster.autoCommit(transaction, statement, Map.of());
          return Duration.ofNanos(cluster.simulation.nowNanos() - startNanos);
        });
  }
}
