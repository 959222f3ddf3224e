package keystone.directory.balance;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/**
 * What a plan asks of every partition, kept from each plan to the next. The placements lie all over
 * the heap, so a plan reads only those that have changed, and those that it may change.
 */
final class Layout {
  private final List<Placement> placements = new ArrayList<>();
  private final List<List<Integer>> targets = new ArrayList<>();

  /** Nodes have few peers, so many partitions can share one list. */
  private final Map<List<Integer>, List<Integer>> distinctTargets = new HashMap<>();

  private final BitSet settled = new BitSet();
  private final BitSet ledByFirstTarget = new BitSet();
  private List<NodeInfo> nodes = List.of();

  @SuppressWarnings("ReferenceEquality") // Comparing placements would read them.
  void follow(ClusterImage image) {
    boolean afresh = !runTheSameCopies(image.nodes()) || distinctTargets.size() > targets.size();
    if (afresh) {
      placements.clear();
      targets.clear();
      distinctTargets.clear();
    }
    nodes = image.nodes();
    for (int partition = 0; partition < image.partitionCount(); partition++) {
      Placement placement = image.placement(partition);
      if (partition == placements.size()) {
        placements.add(placement);
        targets.add(List.of());
      } else if (placements.set(partition, placement) == placement) {
        continue;
      }
      targets.set(partition, distinctTargets.computeIfAbsent(placement.targets(), same -> same));
      settled.set(partition, image.isSettled(placement));
      ledByFirstTarget.set(partition, placement.primary().node() == placement.targets().getFirst());
    }
  }

  int partitionCount() {
    return targets.size();
  }

  List<Integer> targets(int partition) {
    return targets.get(partition);
  }

  /** As {@link ClusterImage#isSettled}. */
  boolean isSettled(int partition) {
    return settled.get(partition);
  }

  boolean areAllLedByFirstTargets() {
    return ledByFirstTarget.cardinality() == partitionCount();
  }

  private boolean runTheSameCopies(List<NodeInfo> next) {
    return next.size() >= nodes.size()
        && IntStream.range(0, nodes.size())
            .allMatch(id ->
                next.get(id).alive() == nodes.get(id).alive()
                    && next.get(id).incarnation() == nodes.get(id).incarnation());
  }
}
