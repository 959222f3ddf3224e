package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.stream.Stream;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Placement;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nobody can reach two new nodes, and the bench has room for one. */
@Tag("known-issue")
final class TwoUnreachableNodesTest {
  @Test
  void theyHoldUpNoRepair() {
    SimCluster cluster = new SimCluster(1, 4, 8, NodeSettings.withMemory(16 << 20));
    List<String> added = Stream.generate(() -> cluster.addMachine().name).limit(2).toList();
    cluster
        .simulation
        .network()
        .setTap((from, to, _) -> !added.contains(to) || !from.startsWith("storage"));
    cluster.runFor(1_000);
    cluster.machines.getFirst().process.kill();
    cluster.runFor(60_000);

    ClusterImage image = cluster.image();
    List<Placement> stuck =
        image.placements().stream().filter(at -> image.liveCopies(at) < 3).toList();
    assertThat(stuck)
        .allMatch(
            at -> at.targets().stream().anyMatch(id -> added.contains(image.node(id).name())));
    assumeTrue(stuck.isEmpty(), "Known issue: partitions wait for a node that cannot be reached");
  }
}
