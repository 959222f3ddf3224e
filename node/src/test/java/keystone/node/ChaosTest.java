package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import keystone.node.SimCluster.Machine;
import keystone.simkit.SimNetwork.Weather;
import keystone.wire.directory.AdminCommand;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults under writes. Every answer on the way is checked, and at the end every replica. */
final class ChaosTest {
  static LongStream seeds() {
    // A higher -Dkeystone.seeds finds rarer bugs, by how much was not measured. It is low to keep
    // the suite short; raise it after a change to replication. See journal/replication.md.
    return LongStream.range(0, Long.getLong("keystone.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noFaultChangesAnAnswer(long seed) {
    SimCluster cluster = new SimCluster(seed, 3 + (int) (seed % 3), 4);
    RandomGenerator random = cluster.simulation.random();
    Ledger ledger = new Ledger(cluster);
    cluster
        .simulation
        .network()
        .setWeather(new Weather(0.02, 0.02, 0.03, MILLISECONDS.toNanos(700), 500_000));
    cluster.admin(new AdminCommand.Churn(cluster.machines.size() > 3 ? 25 : 0));
    ledger.keepWriting(4);
    for (int step = 0; step < 25; step++) {
      strike(cluster, random);
      cluster.runFor(random.nextLong(1_200));
      ledger.check();
    }
    cluster.simulation.network().setWeather(Weather.CALM);
    heal(cluster);
    cluster.admin(new AdminCommand.Churn(0));
    ledger.stopWriting();
    ledger.checkAll();
    assertThat(cluster.machines).allMatch(machine -> machine.failure == null);
    assertThat(ledger.committed()).isPositive();
  }

  private static void strike(SimCluster cluster, RandomGenerator random) {
    Machine machine = cluster.machines.get(random.nextInt(cluster.machines.size()));
    Machine other = cluster.machines.get(random.nextInt(cluster.machines.size()));
    switch (random.nextInt(12)) {
      case 0 -> machine.process.kill();
      case 1 -> {
        machine.losePower();
        machine.restart();
      }
      case 2 -> machine.process.pause();
      case 3 -> cluster.simulation.network().cut(machine.name, other.name);
      case 4 -> cluster.simulation.network().cut("directory", machine.name);
      case 5 -> cluster.simulation.network().cut(machine.name, "directory");
      case 6 -> machine.diskDelayNanos = MILLISECONDS.toNanos(random.nextLong(1_500));
      case 7 -> {
        cluster.machines.forEach(Machine::losePower);
        cluster.machines.forEach(Machine::restart);
      }
      default -> heal(cluster);
    }
  }

  private static void heal(SimCluster cluster) {
    cluster.simulation.network().healCuts();
    for (Machine machine : cluster.machines) {
      machine.diskDelayNanos = 0;
      machine.process.resume();
      if (!machine.process.isAlive() && machine.failure == null) {
        machine.restart();
      }
    }
  }
}
