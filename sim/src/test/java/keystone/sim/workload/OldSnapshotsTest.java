package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimDisk;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.Tick;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes return from snapshots, and only a proxy has told the directory what they lack (P7). */
final class OldSnapshotsTest {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final CalmCluster cluster = new CalmCluster(1);
  private final List<Machine> nodes = cluster.cluster.storage();
  private boolean finished;

  @BeforeEach
  void silenceTheNodes() {
    cluster.run(0, "CREATE (:A)");
    cluster.simulation.runFor(Duration.ofSeconds(5));
    cluster
        .simulation
        .network()
        .setTap((_, _, message) -> {
          finished |= message instanceof Tick tick && !tick.work().finished().isEmpty();
          return !(message instanceof Heartbeat);
        });
  }

  @Test
  void theyLackAnAcknowledgedWrite() {
    List<SimDisk> snapshots = snapshots();
    cluster.run(0, "CREATE (:A)");

    assertTheWriteSurvives(snapshots);
  }

  @Test
  void theyLackTheOutcomeOfOneThatIsFinished() {
    cluster.run(0, "CREATE (:A)");
    List<SimDisk> snapshots = snapshots();
    cluster.simulation.runUntil(() -> finished, LIMIT);

    assertTheWriteSurvives(snapshots);
  }

  private List<SimDisk> snapshots() {
    return nodes.stream().limit(2).map(node -> node.disk().copy()).toList();
  }

  private void assertTheWriteSurvives(List<SimDisk> snapshots) {
    nodes.forEach(Machine::losePower);
    cluster.simulation.network().setTap((_, _, _) -> true);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    for (int i = 0; i < snapshots.size(); i++) {
      nodes.get(i).swapDisk(snapshots.get(i));
      nodes.get(i).start();
    }
    cluster.simulation.runFor(Duration.ofSeconds(5));
    CompletableFuture<String> count =
        cluster.start(1, at -> CalmCluster.autoCommit(at, "MATCH (a:A) RETURN count(a)", Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    nodes.getLast().start();

    assertThat(cluster.await(count)).isEqualTo("[2]");
  }
}
