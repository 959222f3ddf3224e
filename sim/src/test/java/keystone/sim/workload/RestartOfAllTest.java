package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import keystone.proxy.access.Identity;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimProcess;
import org.junit.jupiter.api.Test;

/** Every process is killed, and started again. */
final class RestartOfAllTest {
  private static final String RETAIN =
      "CALL keystone.setRetention('T', 'ts', duration({days: %d}))";

  private final CalmCluster calm = new CalmCluster(4);

  @Test
  void aSettingIsNotOutdatedByOneFromBeforeTheRestart() {
    calm.run(0, RETAIN.formatted(30));

    atAProxyThatStartsFirst((proxy, identity) -> {
      try (Transaction transaction = proxy.begin(TransactionOptions.DEFAULT, identity)) {
        return CalmCluster.autoCommit(transaction, RETAIN.formatted(60), Map.of());
      }
    });

    assertThat(calm.run(2, "CALL keystone.retentions() YIELD retention RETURN retention.days"))
        .isEqualTo("[60]");
  }

  @Test
  void aClusterWithUsersLetsNobodySignInWithoutAName() {
    calm.run(0, "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'admin'})");

    assertThatThrownBy(() -> atAProxyThatStartsFirst((_, identity) -> identity))
        .hasMessageContaining("Sign in with");
  }

  @Test
  void newNodesDoNotWaitOutTheSilenceOfTheOld() {
    Machine node = calm.cluster.storage().getFirst();
    int incarnation = calm.cluster.incarnation(node);
    calm.cluster.machines().forEach(Machine::kill);
    long startNanos = calm.simulation.nowNanos();

    calm.cluster.machines().forEach(Machine::start);
    calm.runUntil(() -> calm.cluster.incarnation(node) != incarnation);

    assertThat(Duration.ofNanos(calm.simulation.nowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(750));
  }

  private <T> T atAProxyThatStartsFirst(BiFunction<ProxyLoop, Identity, T> client) {
    calm.cluster.machines().forEach(Machine::kill);
    SimProcess process = calm.simulation.newProcess("early");
    ProxyLoop proxy =
        new ProxyCore(
                process,
                process,
                calm.cluster.directoryAddresses(),
                null,
                TransactionLimits.DEFAULT)
            .newLoop(process, process);
    CompletableFuture<T> result =
        Fiber.submit(
            process, () -> client.apply(proxy, proxy.signIn(Map.of(), "here", () -> false)));
    calm.simulation.runFor(Duration.ofSeconds(2));
    calm.cluster.machines().forEach(Machine::start);
    return calm.await(result);
  }
}
