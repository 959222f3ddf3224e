package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import keystone.model.KeystoneException;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.transaction.TransactionOptions;
import keystone.proxy.waiting.Workers;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.simkit.SimProcess;
import org.junit.jupiter.api.Test;

/** A long statement's timeout ends while a worker is still planning it. */
final class AbandonedPlanningTest {
  private final CalmCluster cluster = new CalmCluster(2);
  private final SimProcess process = cluster.simulation.newProcess("planner");
  private final Queue<Runnable> plans = new ArrayDeque<>();
  private boolean startsPlanning;

  @Test
  void itsTeamStillPays() {
    cluster.run(0, "CALL keystone.setUser('ana', {password: 'ana-secret', role: 'admin'})");
    cluster.run(0, cluster.identityOf("ana"), "CALL keystone.setTeam('ana', {cpuMillis: 50})");
    ProxyLoop proxy =
        new ProxyCore(
                process,
                process,
                cluster.cluster.directoryAddresses(),
                null,
                TransactionLimits.DEFAULT,
                new Workers(plans::add),
                Workers.INLINE,
                true)
            .newLoop(slowWhilePlanning(), process);
    cluster.simulation.runFor(Duration.ofSeconds(2));
    CompletableFuture<String> abandoned = start(proxy, "RETURN 1" + " ".repeat(10_000));
    cluster.runUntil(() -> !plans.isEmpty());

    startsPlanning = true;
    plans.remove().run();

    assertThat(cluster.await(abandoned)).contains("timeout");
    assertThat(cluster.await(start(proxy, "RETURN 1"))).startsWith("OVERLOADED");
  }

  private CompletableFuture<String> start(ProxyLoop proxy, String statement) {
    return Fiber.submit(
        process,
        () -> {
          try (Transaction open =
              proxy.begin(
                  new TransactionOptions(false, 5000, Map.of()), cluster.identityOf("ana"))) {
            return CalmCluster.autoCommit(open, statement, Map.of());
          } catch (KeystoneException e) {
            return e.code() + ": " + e.getMessage();
          }
        });
  }

  /** Ten seconds pass once the worker has first read the clock. */
  private Loop slowWhilePlanning() {
    return (Loop)
        Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, arguments) -> {
              Object result = method.invoke(process, arguments);
              if (startsPlanning) {
                startsPlanning = false;
                cluster.simulation.runFor(Duration.ofSeconds(10));
              }
              return result;
            });
  }
}
