package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.Database;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy is told to stop just after its only peer has returned. */
final class QuietDriverTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  private final Simulation simulation = new Simulation(1);
  private final List<Runnable> askForTable = new ArrayList<>();
  private final SimCluster cluster =
      new SimCluster(
          simulation,
          new Scenario(3, 0, 2, 2, false, List.of()),
          NodeSettings.tiny(),
          new Observer(),
          this::proxyStarted);

  @ParameterizedTest
  @CsvSource({"true, 16, 19", "false, 6, 9"})
  void itServesLongerIfATableNamesNoOther(boolean asked, int leastSeconds, int mostSeconds) {
    cluster.machines().forEach(Machine::start);
    simulation.runUntil(() -> cluster.isFullyReplicated() && askForTable.size() == 2, LIMIT);
    Machine peer = cluster.proxies().get(0);
    Machine last = cluster.proxies().get(1);
    peer.kill();
    simulation.runFor(Duration.ofSeconds(3));
    if (asked) {
      askForTable.get(1).run();
    }
    peer.start();
    simulation.runFor(Duration.ofSeconds(1));

    long startNanos = simulation.nowNanos();
    last.stop();
    simulation.runUntil(last::hasHandedOver, LIMIT);

    assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos))
        .isBetween(Duration.ofSeconds(leastSeconds), Duration.ofSeconds(mostSeconds));
  }

  private void proxyStarted(SimProcess process, Database database) {
    askForTable.add(
        () -> simulation.await(Fiber.submit(process, () -> database.proxies(all -> all)), LIMIT));
  }
}
