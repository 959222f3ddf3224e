package keystone.proxy.combine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.model.change.Change;
import keystone.model.change.RowChanges;

/**
 * What each partition is sent of a group. It stores one change for each row, as it does for any
 * transaction. A statement's own changes of rows go only to the feed, inside its capture (D20).
 */
final class GroupShares {
  private GroupShares() {}

  /** Takes the layers in the order in which they ran, and the net change of each row. */
  static SortedMap<Integer, List<Change>> of(
      List<Layer> layers, Collection<Change> rows, int partitionCount) {
    SortedMap<Integer, List<Change>> shares = new TreeMap<>();
    for (Change row : rows) {
      shareOf(row.vertex().partition(partitionCount), shares).add(row);
    }
    for (int i = 0; i < layers.size(); i++) {
      int number = i;
      layers
          .get(i)
          .shares()
          .forEach((partition, own) -> add(number, own, shareOf(partition, shares)));
    }
    shares.values().forEach(GroupShares::beginWithCapture);
    return shares;
  }

  private static void add(int number, List<Change> own, List<Change> share) {
    for (Change change : own) {
      if (change instanceof Change.Capture capture) {
        List<Change> rows = own.stream().filter(RowChanges::isOne).toList();
        share.add(
            new Change.Capture(
                capture.vertex(), capture.origin(), new Change.Capture.Statement(number, rows)));
      } else if (!RowChanges.isOne(change)) {
        share.add(change);
      }
    }
  }

  /** It passes only rows, and what no user sees (D1). */
  private static void beginWithCapture(List<Change> share) {
    for (int at = 0; at < share.size(); at++) {
      if (share.get(at) instanceof Change.Capture) {
        share.addFirst(share.remove(at));
        return;
      }
    }
  }

  private static List<Change> shareOf(int partition, SortedMap<Integer, List<Change>> shares) {
    return shares.computeIfAbsent(partition, _ -> new ArrayList<>());
  }
}
