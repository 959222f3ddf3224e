package keystone.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of four nodes stands still, while all work for some of their time (P10i). */
final class BusyNodesTest {
  private final SimCluster cluster = new SimCluster(3, 4, 16, NodeSettings.withMemory(64 << 20));
  private final Ledger ledger = new Ledger(cluster);

  @ParameterizedTest
  @CsvSource({"10,85,true", "50,85,false", "50,150,true", "100,380,true"})
  void theBusierTheyAreTheLongerItMay(int busyPercent, int stallMillis, boolean benched) {
    ledger.keepWriting(8);
    work(busyPercent);
    cluster.runFor(5_000);
    Machine stalled = cluster.primaryOf(0);

    stall(stalled, stallMillis);
    cluster.runFor(30);

    assertThat(isBenched(stalled)).isEqualTo(benched);
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void oneThatKeepsStallingIsSoonBenchedAndStaysSo() {
    ledger.keepWriting(8);
    work(50);
    cluster.runFor(5_000);
    Machine stalling = cluster.primaryOf(0);
    for (int stalls = 0; stalls < 5; stalls++) {
      stall(stalling, 60);
    }

    for (int stalls = 0; stalls < 40; stalls++) {
      assertThat(isBenched(stalling)).as("after %d more stalls", stalls).isTrue();
      stall(stalling, 60);
    }
  }

  private void stall(Machine machine, int millis) {
    machine.process.pause();
    cluster.runFor(millis);
    machine.process.resume();
    cluster.runFor(20);
  }

  private boolean isBenched(Machine machine) {
    return requireNonNull(cluster.image().nodeNamed(machine.name)).isBenched();
  }

  private void work(int percent) {
    long stepNanos = MILLISECONDS.toNanos(10);
    cluster.machines.forEach(machine -> machine.process.addCpuNanos(stepNanos * percent / 100));
    cluster.simulation.schedule(stepNanos, () -> work(percent));
  }
}
