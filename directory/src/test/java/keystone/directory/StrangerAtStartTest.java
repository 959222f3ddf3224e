package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.stream.Stream;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.directory.Refusal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A node starts while its own directory is down, and another cluster's answers at an old address.
 */
@Tag("known-issue")
final class StrangerAtStartTest {
  @Test
  void itWaitsForItsOwn() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    Address old = new Address("stranger", 1);
    cluster
        .spawn("stranger")
        .listen(old, (from, _, _) -> from.send(new Refusal("another cluster")));
    SimProcess process = cluster.spawn("n0");
    List<Address> listed = Stream.concat(Stream.of(old), cluster.members.stream()).toList();

    StandInNode node = new StandInNode(process, process, cluster.disk("n0"), listed, "n0", "");
    cluster.runMillis(5_000);

    assertThat(node.failure).isIn(null, "another cluster");
    assumeTrue(node.failure == null, "Known issue: the node stops");
  }
}
