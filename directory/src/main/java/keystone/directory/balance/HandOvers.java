package keystone.directory.balance;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Placement;

/**
 * The partitions whose first target has said that it is warm, and may be made primary (P8c).
 * Putting a backup first among the targets tells it to warm; repeating those targets hands over.
 */
final class HandOvers {
  /** An offer stands until the placement changes. Its node repeats it. */
  private final Map<Integer, Long> offeredAtVersion = new HashMap<>();

  void offer(int node, Placement placement) {
    if (placement.targets().getFirst() == node && placement.primary().node() != node) {
      offeredAtVersion.put(placement.partition(), placement.changedAt());
    }
  }

  boolean isEmpty() {
    return offeredAtVersion.isEmpty();
  }

  BitSet offered(ClusterImage image) {
    offeredAtVersion
        .entrySet()
        .removeIf(offer -> image.placement(offer.getKey()).changedAt() != offer.getValue());
    BitSet partitions = new BitSet();
    offeredAtVersion.keySet().forEach(partitions::set);
    return partitions;
  }
}
