package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A label is first used as a second label while its key is being declared (C1). */
final class KeyBesideFirstUseTest {
  private final CalmCluster cluster = new CalmCluster(4);

  @Test
  void theConstraintIsMadeWhicheverComesFirst() {
    cluster.run(0, "CREATE (:A)");
    for (int step = 0; step < 60; step++) {
      String label = "K" + step;
      CompletableFuture<String> declared =
          start(
              0, "CREATE CONSTRAINT %1$s_id FOR (k:%1$s) REQUIRE k.id IS UNIQUE".formatted(label));
      cluster.simulation.runFor(Duration.ofMillis(step).dividedBy(4));
      CompletableFuture<String> used = start(1, "MATCH (a:A) SET a:" + label);
      cluster.runUntil(() -> declared.isDone() && used.isDone());
      assertThat(declared).isCompleted();
      // A label that became a key cannot be added to a vertex, and one that was added has no key.
      String isKey =
          "SHOW CONSTRAINTS YIELD name, isKey WHERE name = '" + label + "_id' RETURN isKey";
      assertThat(cluster.run(0, isKey)).isEqualTo("[" + used.isCompletedExceptionally() + "]");
    }
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return cluster.start(proxy, transaction -> autoCommit(transaction, statement, Map.of()));
  }
}
