package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Test;

/** A statement that sets a retention, and times out at any point of its course. */
final class AppliedRetentionTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void noFailureDeniesARetentionThatStands() {
    Set<Boolean> outcomes = new HashSet<>();
    cluster.delayMessages(Duration.ofMillis(10));
    for (int timeoutMillis = 1; timeoutMillis < 300; timeoutMillis += 10) {
      String type = "PAID" + timeoutMillis;
      String text =
          "CALL keystone.setRetention('"
              + type
              + "', 'ts', duration({days: 30})) MATCH (n) RETURN count(n)";
      CompletableFuture<Boolean> denied =
          cluster.start(
              0,
              new TransactionOptions(false, timeoutMillis, Map.of()),
              transaction -> {
                try {
                  autoCommit(transaction, text, Map.of());
                  return false;
                } catch (KeystoneException e) {
                  return true;
                }
              });
      boolean failed = cluster.await(denied);
      outcomes.add(failed);
      assertThat(cluster.run(0, "CALL keystone.retentions()").contains(type + ","))
          .isEqualTo(!failed);
    }
    assertThat(outcomes).containsExactlyInAnyOrder(true, false);
  }
}
