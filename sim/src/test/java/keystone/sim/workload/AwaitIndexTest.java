package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Waiting for an index can take hours, and must cost the storage nodes nothing meanwhile. */
class AwaitIndexTest {
  private final CalmCluster calm = new CalmCluster(2);

  @Test
  void aLongWaitPinsNothingAndItsTransactionGoesOnAtANewVersion() {
    for (int batch = 0; batch < 5; batch++) {
      calm.run(0, "UNWIND range(1, 40) AS n CREATE (:Account {risk: n})");
    }
    calm.simulation.runFor(Duration.ofSeconds(3));
    calm.cluster.setBlobErrorRate(1);
    calm.run(1, "CREATE INDEX risks FOR (a:Account) ON (a.risk)");
    CompletableFuture<String> counted =
        calm.start(
            0,
            transaction -> {
              CalmCluster.step(transaction, "CALL db.awaitIndex('risks')", Map.of());
              return CalmCluster.step(
                  transaction, "MATCH (a:Account {risk: 7}) RETURN count(*)", Map.of());
            });

    // Longer than a transaction's patience with retries.
    for (int tenths = 0; tenths < 250; tenths++) {
      calm.simulation.runFor(Duration.ofMillis(100));
      assertThat(requireNonNull(calm.latestTick).pins().versions()).isEmpty();
    }
    assertThat(counted).isNotDone();
    calm.cluster.setBlobErrorRate(0);
    calm.run(1, "CREATE (:Account {risk: 7})");

    assertThat(calm.await(counted)).isEqualTo("[6]");
  }
}
