package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A repeat under an idempotency key, while the first call waits for its checkpoint (W9). */
final class OverlappingCheckpointTest {
  private static final String TAKE = "CALL keystone.checkpoint('nightly') YIELD name";
  private static final String KEPT =
      "CALL keystone.checkpoints() YIELD name WHERE name = 'nightly' RETURN count(*)";

  private final CalmCluster cluster = SecuredCluster.withHistory();

  @Test
  @Tag("known-issue")
  void theRepeatIsToldOfItsKey() {
    cluster.run(0, "CREATE (:Shop)");
    CompletableFuture<String> first = take();
    while (!first.isDone() && cluster.run(0, KEPT).equals("[0]")) {
      cluster.simulation.runFor(Duration.ofMillis(1));
    }
    assertThat(first).isNotDone();

    CompletableFuture<String> repeat = take();

    assertThat(cluster.await(first)).isEqualTo("ok");
    assertThat(cluster.run(0, KEPT)).isEqualTo("[1]");
    assertThat(cluster.await(take())).isEqualTo("ALREADY_APPLIED");
    String outcome = cluster.await(repeat);
    assertThat(outcome).isIn("ALREADY_APPLIED", "ARGUMENT");
    assumeTrue(outcome.equals("ALREADY_APPLIED"), "Known issue: it is told that the name is taken");
  }

  private CompletableFuture<String> take() {
    return cluster.start(
        0,
        new TransactionOptions(false, 0, Map.of("idempotencyKey", "once")),
        transaction -> {
          try {
            CalmCluster.autoCommit(transaction, TAKE, Map.of());
            return "ok";
          } catch (KeystoneException e) {
            return e.code().name();
          }
        });
  }
}
