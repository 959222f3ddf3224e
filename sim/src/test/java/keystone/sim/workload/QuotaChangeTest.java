package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A team's quota is lifted through proxy 0, while proxy 1 has no other work. */
final class QuotaChangeTest {
  private static final Duration PROMISE = Duration.ofMillis(200);

  private final CalmCluster cluster = new CalmCluster(2);

  @BeforeEach
  void addUsers() {
    cluster.run(0, "CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    administer("setUser('ana', {password: 'ana-secret', role: 'write', team: 'fraud'})");
  }

  /** The pauses fall at different points between an idle proxy's ticks. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 2060, 2120, 2180})
  void aTransactionThatWaitsToPayGoesOn(int pauseMillis) {
    administer("setTeam('fraud', {cpuMillis: 1})");
    CompletableFuture<String> write = start("CREATE (:Note {v: range(1, 20000)})");
    cluster.simulation.runFor(Duration.ofMillis(pauseMillis));
    assertThat(write).isNotDone();

    administer("setTeam('fraud', {cpuMillis: null})");
    cluster.simulation.runFor(PROMISE);
    assertThat(write).isCompletedWithValue("");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300})
  void theNextStatementHasTheNewQuotaOfMemory(int pauseMillis) {
    String large =
        "UNWIND range(1, 200000) AS i WITH collect(toString(i)) AS texts RETURN size(texts)";
    administer("setTeam('fraud', {memoryBytes: 1048576})");
    cluster.simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<String> refused = start(large);
    cluster.runUntil(refused::isDone);
    assertThat(refused.exceptionNow()).hasMessageContaining("its team");

    administer("setTeam('fraud', {memoryBytes: null})");
    cluster.simulation.runFor(Duration.ofMillis(pauseMillis));
    assertThat(cluster.await(start(large))).isEqualTo("[200000]");
  }

  private CompletableFuture<String> start(String statement) {
    Identity ana = cluster.identityOf("ana");
    return cluster.start(
        1,
        ana,
        TransactionOptions.DEFAULT,
        transaction -> CalmCluster.autoCommit(transaction, statement, Map.of()));
  }

  private void administer(String call) {
    cluster.run(0, cluster.identityOf("root"), "CALL keystone." + call);
  }
}
