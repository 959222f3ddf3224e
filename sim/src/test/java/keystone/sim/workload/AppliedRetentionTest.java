package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Test;

/** A call that fails while it waits for its retention's first cutoff. */
final class AppliedRetentionTest {
  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void noFailureDeniesARetentionThatStands() {
    Set<ErrorCode> codes = new HashSet<>();
    for (int timeoutMillis = 1; timeoutMillis < 40; timeoutMillis += 4) {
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
                  codes.add(e.code());
                  return e.code() != ErrorCode.PARTLY_APPLIED;
                }
              });
      if (cluster.await(denied)) {
        assertThat(cluster.run(0, "CALL keystone.retentions()")).doesNotContain(type + ",");
      }
    }
    assertThat(codes).contains(ErrorCode.PARTLY_APPLIED);
  }
}
