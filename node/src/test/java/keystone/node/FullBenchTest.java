package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork.Uplink;
import keystone.wire.directory.NodeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bench's one place is taken when another node is plainly slow, or cannot be reached (P10). */
final class FullBenchTest {
  private static final NodeSettings SETTINGS = NodeSettings.withMemory(16 << 20);

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void newNodesThatNobodyCanReachHoldUpNoRepair(int count) {
    SimCluster cluster = new SimCluster(1, 4, 8, SETTINGS);
    List<String> added = Stream.generate(() -> cluster.addMachine().name).limit(count).toList();
    cluster
        .simulation
        .network()
        .setTap((from, to, _) -> !added.contains(to) || !from.startsWith("storage"));
    cluster.runFor(1_000);
    cluster.machines.getFirst().process.kill();
    cluster.runFor(60_000);

    assertThat(cluster.image().placements()).allMatch(at -> cluster.image().liveCopies(at) == 3);
  }

  @Test
  void aSlowDiskIsBenchedBesideANodeThatIsMildlyLate() {
    SimCluster cluster = new SimCluster(3, 12, 48, SETTINGS);
    new Ledger(cluster).keepWriting(20);
    SimCluster.Machine mild = cluster.machines.getFirst();
    SimCluster.Machine slow = cluster.machines.getLast();
    cluster.simulation.network().setUplink(mild.name, new Uplink(MILLISECONDS.toNanos(45), 0));
    cluster.runFor(2_000);
    assertThat(benched(cluster)).containsExactly(mild.name);

    slow.diskDelayNanos = MILLISECONDS.toNanos(200);
    cluster.runFor(700);

    assertThat(benched(cluster)).containsExactlyInAnyOrder(mild.name, slow.name);
  }

  private static List<String> benched(SimCluster cluster) {
    return cluster.image().nodes().stream()
        .filter(NodeInfo::isBenched)
        .map(NodeInfo::name)
        .toList();
  }
}
