package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.step;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeSettings;
import keystone.runtime.Fiber;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A transaction that has been told that its MERGE created something stays the winner (W12). */
final class RacingMergeTest {
  private static final String MERGE =
      "MERGE (d:Device {id: 1}) ON CREATE SET d.owner = $me RETURN d.owner";

  private final CalmCluster cluster = new CalmCluster(4, NodeSettings.withMemory(16 << 20));
  private final CompletableFuture<Boolean> goOn = new CompletableFuture<>();

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (d:Device) REQUIRE d.id IS UNIQUE");
    cluster.run(0, "CREATE (:Device {id: 0, owner: 0, seen: 0})");
  }

  @Test
  void itsLockHoldsWhileItsNextPrepareIsOnTheWay() {
    CompletableFuture<String> first = signUp(0);
    cluster.simulation.runFor(Duration.ofMillis(50));
    CompletableFuture<String> second = signUp(1);
    cluster.simulation.runFor(Duration.ofMillis(50));

    cluster.losesPrepares = prepare -> prepare.changes().toString().contains("1234");
    goOn.complete(true);
    cluster.simulation.runFor(Duration.ofMillis(200));
    cluster.losesPrepares = _ -> false;

    assertThat(cluster.await(first)).isEqualTo("[0]");
    assertThat(cluster.await(second)).isEqualTo("[0]");
  }

  @Test
  void itDoesNotMeetItsOwnLockIfTheAbortIsLost() {
    cluster.losesOutcomes = true;
    goOn.complete(true);
    CompletableFuture<String> alone = signUp(0);
    cluster.simulation.runFor(Duration.ofMillis(200));
    assertThat(alone).isCompletedWithValue("[0]");
  }

  private CompletableFuture<String> signUp(int proxy) {
    return cluster.start(
        proxy,
        transaction -> {
          String owner = step(transaction, MERGE, Map.of("me", (long) proxy));
          Fiber.await(goOn);
          if (proxy == 0) {
            step(transaction, "MATCH (d:Device {id: 1}) SET d.seen = 1234", Map.of());
          }
          transaction.commit();
          return owner;
        });
  }
}
