package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import keystone.runtime.Fiber;
import org.junit.jupiter.api.Test;

/** An open transaction locks a vertex again in each statement, before its lock has lapsed (W12). */
final class RenewedLockTest {
  private static final String ACCOUNT = "MATCH (a:Account {id: 1}) ";

  private final CalmCluster cluster = new CalmCluster(4);

  @Test
  void aRivalWaitsOnlyForAFewSeconds() {
    cluster.run(0, "CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    cluster.run(0, "CREATE (:Account {id: 1, seen: 0})");
    var _ =
        cluster.start(
            0,
            transaction -> {
              for (int i = 0; i < 60; i++) {
                CalmCluster.step(transaction, ACCOUNT + "SET a += {}", Map.of());
                Fiber.sleep(Duration.ofMillis(400).toNanos());
              }
              return true;
            });
    cluster.simulation.runFor(Duration.ofMillis(100));

    long startNanos = cluster.simulation.nowNanos();
    cluster.run(1, ACCOUNT + "SET a.seen = 1");
    assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
        .isBetween(Duration.ofSeconds(1), Duration.ofMillis(2_500));
  }
}
