package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.Holdings;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/** Sets what a member keeps up to date about each node against a pass over all placements. */
final class HoldingsCheck {
  private HoldingsCheck() {}

  static void check(DirectoryState state) {
    state.image().nodes().forEach(node -> check(state.nodes().holdings(), state.image(), node));
  }

  private static void check(Holdings holdings, ClusterImage image, NodeInfo node) {
    int id = node.id();
    List<Placement> own = image.placements().stream().filter(each -> each.involves(id)).toList();
    assertThat(holdings.partitionsOf(id).stream().toArray())
        .isEqualTo(own.stream().mapToInt(Placement::partition).toArray());
    assertThat(holdings.isInSync(node)).isEqualTo(image.isInSync(node));
    assertThat(holdings.isTarget(id))
        .isEqualTo(own.stream().anyMatch(each -> each.targets().contains(id)));
    assertThat(holdings.peersOf(id).toArray())
        .isEqualTo(
            IntStream.range(0, image.nodes().size())
                .filter(peer -> peer != id && own.stream().anyMatch(each -> each.involves(peer)))
                .toArray());
    assertThat(holdings.successorsOf(id).sorted().toArray())
        .isEqualTo(
            own.stream()
                .filter(each -> each.primary().node() == id)
                .flatMap(each -> Stream.ofNullable(each.successor()))
                .mapToInt(CopyId::node)
                .distinct()
                .sorted()
                .toArray());
  }
}
