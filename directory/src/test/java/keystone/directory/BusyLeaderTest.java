package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.directory.client.ProxySession;
import keystone.simkit.SimProcess;
import org.junit.jupiter.api.Test;

/** A leader is not replaced for work that its successor would have too (T5). */
final class BusyLeaderTest {
  private static final int STALL_MILLIS = 60;

  @Test
  void itMayTakeItsTimeOverAFailoverOfManyPartitions() {
    SimulatedCluster cluster = loaded(16_384);
    int leader = cluster.group.leader();
    int node = cluster.id("n0");

    cluster.process("n0").kill();
    cluster.simulation.runUntil(
        () -> !cluster.core(leader).state().image().node(node).alive(), Duration.ofSeconds(5));
    stall(cluster, leader);

    assertThat(cluster.group.leader()).isEqualTo(leader);
  }

  @Test
  void oneThatHasBeenBusyIsWaitedForUntilItHasLongBeenIdle() {
    SimulatedCluster cluster = loaded(4);
    int leader = cluster.group.leader();
    for (int millis = 0; millis < 1000; millis++) {
      cluster.process("d" + leader).addCpuNanos(MILLISECONDS.toNanos(1));
      cluster.runMillis(1);
    }

    stall(cluster, leader);
    assertThat(cluster.group.leader()).isEqualTo(leader);

    cluster.runMillis(31_000);
    cluster.process("d" + leader).pause();
    cluster.runMillis(80);
    assertThat(cluster.group.leader()).isNotEqualTo(leader);
  }

  private static void stall(SimulatedCluster cluster, int member) {
    cluster.process("d" + member).pause();
    cluster.runMillis(STALL_MILLIS);
    cluster.process("d" + member).resume();
    cluster.runMillis(500);
  }

  private static SimulatedCluster loaded(int partitions) {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(partitions, 3);
    // Members start with a long election timeout.
    cluster.runMillis(11_000);
    ProxySession session = cluster.startProxy("p0", () -> Long.MAX_VALUE);
    cluster.runMillis(100);
    askForVersions(cluster.process("p0"), session);
    cluster.runMillis(300);
    return cluster;
  }

  private static void askForVersions(SimProcess proxy, ProxySession session) {
    proxy.schedule(
        MILLISECONDS.toNanos(2),
        () -> {
          session.nextVersion(_ -> {});
          askForVersions(proxy, session);
        });
  }
}
