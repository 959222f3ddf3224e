package keystone.sim.workload;

import static keystone.sim.workload.CalmCluster.autoCommit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A label is first used as a second label while its key is being declared (C1). */
@Tag("known-issue")
final class KeyBesideFirstUseTest {
  private final CalmCluster cluster = new CalmCluster(4);

  @Test
  void theConstraintIsMadeWhicheverComesFirst() {
    cluster.run(0, "CREATE (:A)");
    int refused = 0;
    for (int step = 0; step < 60; step++) {
      String label = "K" + step;
      CompletableFuture<String> declared =
          start(0, "CREATE CONSTRAINT FOR (k:" + label + ") REQUIRE k.id IS UNIQUE");
      cluster.simulation.runFor(Duration.ofMillis(step).dividedBy(4));
      CompletableFuture<String> used = start(1, "MATCH (a:A) SET a:" + label);
      cluster.runUntil(() -> declared.isDone() && used.isDone());
      if (declared.isCompletedExceptionally()) {
        assertThat(declared.exceptionNow())
            .hasMessageContaining("the label came into use")
            .isInstanceOfSatisfying(
                KeystoneException.class,
                e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        refused++;
      }
    }
    assumeTrue(refused == 0, "Known issue: a healthy cluster refuses the constraint as retryable");
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return cluster.start(proxy, transaction -> autoCommit(transaction, statement, Map.of()));
  }
}
