package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.proxy.access.Identity;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.transaction.TransactionOptions;
import keystone.proxy.waiting.Workers;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import org.junit.jupiter.api.Test;

/** Proxy 0 is asked about proxies that all advertise one load balancer's address (W18). */
final class SharedAddressTest {
  private static final Address BALANCER = new Address("balancer", 7687);
  private static final String NOTES =
      "SHOW TRANSACTIONS YIELD currentQuery WHERE currentQuery STARTS WITH 'CREATE' RETURN count(*)";

  private final CalmCluster cluster = new CalmCluster(2);
  private int started;
  private final Twin first = startTwin("a:7687");
  private final Twin second = startTwin("b:7687");

  private record Twin(SimProcess process, ProxyLoop proxy) {}

  @Test
  void theTransactionsOfEachAreShownAndTerminated() {
    openWriteOn(first, "One");
    openWriteOn(second, "Two");

    assertThat(ask(NOTES)).isEqualTo("[2]");
    String id =
        ask(
            "SHOW TRANSACTIONS YIELD * WHERE currentQuery = 'CREATE (:Two)' AND proxy = 'balancer:7687' RETURN transactionId");
    assertThat(ask("TERMINATE TRANSACTION " + id.replaceAll("[\\[\\]]", "'")))
        .contains("terminated");
  }

  @Test
  void driversAreGivenTheAddressOnce() {
    assertThat(first.proxy.lastKnownProxies().stream().map(KnownProxy::address))
        .containsOnlyOnce(BALANCER);
  }

  @Test
  void oneThatIsPausedIsMissedThoughAnotherServesAndAThirdStarts() {
    openWriteOn(second, "Two");
    second.process.pause();
    cluster.simulation.runFor(Duration.ofSeconds(4));
    startTwin("c:7687");

    assertThat(ask(NOTES)).contains("balancer:7687 has fallen silent");
    assertThat(ask("TERMINATE TRANSACTION 'any'")).contains("fallen silent");
    second.process.resume();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(ask(NOTES)).isEqualTo("[1]");
  }

  @Test
  void oneThatRestartsIsNotMissed() {
    openWriteOn(second, "Two");
    second.process.kill();
    startTwin("b:7687");
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(ask(NOTES)).isEqualTo("[0]");
  }

  @Test
  void norIsOneThatWentLongBeforeTheAskedOneStarted() {
    cluster.killProxy(1);
    cluster.simulation.runFor(Duration.ofSeconds(25));
    cluster.killProxy(0);
    cluster.cluster.proxies().getFirst().start();
    cluster.simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.outcome(2, Identity.ANONYMOUS, NOTES)).isEqualTo("[0]");
  }

  private Twin startTwin(String socket) {
    SimProcess process = cluster.simulation.newProcess("twin-" + started++);
    ProxyCore core =
        new ProxyCore(
            process,
            process,
            cluster.cluster.directoryAddresses(),
            BALANCER,
            socket,
            TransactionLimits.DEFAULT,
            Workers.INLINE,
            Workers.INLINE,
            false);
    Twin twin = new Twin(process, core.newLoop(process, process));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    return twin;
  }

  private void openWriteOn(Twin twin, String label) {
    CompletableFuture<String> done =
        Fiber.submit(
            twin.process,
            () -> {
              Transaction open = twin.proxy.begin(TransactionOptions.DEFAULT, Identity.ANONYMOUS);
              return CalmCluster.step(open, "CREATE (:%s)".formatted(label), Map.of());
            });
    cluster.await(done);
  }

  private String ask(String statement) {
    return cluster.outcome(0, Identity.ANONYMOUS, statement);
  }
}
