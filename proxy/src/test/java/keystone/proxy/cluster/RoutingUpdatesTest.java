package keystone.proxy.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingUpdatesTest {
  private static final int PARTITIONS = 300;

  private final Random random = new Random(3);
  private final RoutingUpdates updates = new RoutingUpdates();
  private ClusterImage image = ClusterImage.EMPTY;

  @ParameterizedTest
  @ValueSource(ints = {3, 127})
  void aRoutingThatFollowsChangesEqualsOneThatIsMadeAfresh(int nodes) {
    form(nodes);
    for (int step = 0; step < 300; step++) {
      for (int changes = random.nextInt(3); changes >= 0; changes--) {
        int id = random.nextInt(image.nodes().size() + (step > 200 ? 1 : 0));
        if (random.nextBoolean()) {
          apply(List.of(node(id, 1 + random.nextInt(5) / 4, random.nextInt(4) > 0)), List.of());
        } else {
          apply(List.of(), List.of(placement(random.nextInt(PARTITIONS))));
        }
      }

      assertThat(contents(updates.at(image))).isEqualTo(contents(new RoutingUpdates().at(image)));
    }
  }

  @Test
  void aNodesDeathTouchesOnlyItsOwnPartitions() {
    form(30);
    Routing before = updates.at(image);

    apply(List.of(node(4, 1, false)), List.of());
    Routing after = updates.at(image);

    for (int partition = 0; partition < PARTITIONS; partition++) {
      if (image.placement(partition).copyOn(4) == null) {
        assertThat(after.copies(partition)).isSameAs(before.copies(partition));
      } else {
        assertThat(before.copies(partition)).hasSize(6);
        assertThat(after.copies(partition)).hasSize(4);
      }
    }
  }

  private static List<Object> contents(Routing routing) {
    return List.of(
        IntStream.range(0, PARTITIONS).mapToObj(routing::copies).map(Arrays::toString).toList(),
        IntStream.range(0, routing.nodeLimit())
            .mapToObj(node -> routing.zone(node) + Arrays.toString(routing.completeSerials(node)))
            .toList(),
        routing.zoneCount());
  }

  private void form(int nodes) {
    apply(IntStream.range(0, nodes).mapToObj(id -> node(id, 1, true)).toList(), List.of());
    updates.at(image);
    apply(List.of(), IntStream.range(0, PARTITIONS).mapToObj(this::placement).toList());
  }

  private void apply(List<NodeInfo> nodes, List<Placement> placements) {
    image =
        image.with(
            new ImageDelta(
                image.version(),
                image.version() + 1,
                1,
                nodes,
                placements,
                null,
                null,
                List.of(),
                OwnerRecord.NONE,
                Level.NEWEST,
                0));
  }

  private NodeInfo node(int id, int incarnation, boolean alive) {
    Address address = Address.loopback(100 + id);
    NodeProfile profile = new NodeProfile("n" + id, "z" + random.nextInt(4), address, address);
    return new NodeInfo(
        id, 0, profile, incarnation, 0, alive, false, Slowness.NONE, Levels.OF_THIS_BUILD, false);
  }

  private Placement placement(int partition) {
    List<Integer> nodes = random.ints(0, image.nodes().size()).distinct().limit(3).boxed().toList();
    List<CopyId> copies =
        nodes.stream()
            .map(id -> new CopyId(id, image.node(id).incarnation(), random.nextInt(1000)))
            .toList();
    return new Placement(partition, 0, 1, 1, copies, nodes);
  }
}
