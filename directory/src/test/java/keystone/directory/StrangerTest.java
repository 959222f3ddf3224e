package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.directory.Refusal;
import org.junit.jupiter.api.Test;

/** Another cluster's directory runs at an address that a node still lists. */
final class StrangerTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);

  @Test
  void itsRefusalsStopNoNodeThatItsOwnDirectoryServes() {
    assertIsServed(startNodeBesideAStranger());
  }

  @Test
  void norOneThatStartsWhileItsOwnIsDown() {
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    StandInNode node = startNodeBesideAStranger();
    cluster.runMillis(5_000);
    IntStream.range(0, 3).forEach(cluster::startMember);

    assertIsServed(node);
  }

  private StandInNode startNodeBesideAStranger() {
    Address old = new Address("stranger", 1);
    cluster.spawn("stranger").listen(old, (from, _, _) -> from.send(Refusal.OTHER_CLUSTER));
    SimProcess process = cluster.spawn("n0");
    List<Address> listed = Stream.concat(Stream.of(old), cluster.members.stream()).toList();
    return new StandInNode(process, process, cluster.disk("n0"), listed, "n0", "");
  }

  private void assertIsServed(StandInNode node) {
    cluster.runMillis(10_000);
    assertThat(node.failure).isNull();
    assertThat(cluster.image().node(cluster.id("n0")).alive()).isTrue();
  }
}
