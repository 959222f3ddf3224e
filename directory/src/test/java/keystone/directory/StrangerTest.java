package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.directory.Refusal;
import org.junit.jupiter.api.Test;

/** Another cluster's directory runs at an address that a node still lists. */
final class StrangerTest {
  @Test
  void itsRefusalsStopNoNodeThatItsOwnDirectoryServes() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
    Address old = new Address("stranger", 1);
    cluster
        .spawn("stranger")
        .listen(old, (from, _, _) -> from.send(new Refusal("another cluster")));
    SimProcess process = cluster.spawn("n0");
    List<Address> listed = Stream.concat(Stream.of(old), cluster.members.stream()).toList();

    StandInNode node = new StandInNode(process, process, cluster.disk("n0"), listed, "n0", "");
    cluster.runMillis(10_000);

    assertThat(node.failure).isNull();
    assertThat(cluster.image().node(cluster.id("n0")).alive()).isTrue();
  }
}
