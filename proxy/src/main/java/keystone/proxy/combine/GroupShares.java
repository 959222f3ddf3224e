package keystone.proxy.combine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.model.change.Change;
import keystone.model.change.RowChanges;
import keystone.model.change.UsedKeys;

/**
 * What each partition is sent of a group. It stores one change for each row, as it does for any
 * transaction. A statement's own changes of rows go only to the feed, inside its capture (D20).
 */
final class GroupShares {
  /**
   * Where a statement's changes go in a share. A rebuild gives an edge to the witnesses that came
   * last before it, unless a capture lies between (Q6), so no edge may follow another's witness.
   */
  private enum Place {
    CAPTURED_OR_WITHOUT_WITNESS,
    WITNESS_WITH_EDGES,
    WITNESS_ALONE
  }

  private GroupShares() {}

  /** Takes the layers in the order in which they ran, and the net change of each row. */
  static SortedMap<Integer, List<Change>> of(
      List<Layer> layers, Collection<Change> rows, int partitionCount) {
    SortedMap<Integer, List<Change>> shares = new TreeMap<>();
    for (Change row : rows) {
      shareOf(row.vertex().partition(partitionCount), shares).add(row);
    }
    for (Place place : Place.values()) {
      for (int number = 0; number < layers.size(); number++) {
        for (var own : layers.get(number).shares().entrySet()) {
          if (placeOf(own.getValue()) == place) {
            add(number, own.getValue(), shareOf(own.getKey(), shares));
          }
        }
      }
    }
    shares.values().forEach(GroupShares::beginWithCapture);
    return shares;
  }

  private static Place placeOf(List<Change> own) {
    // A capture comes first, or else a witness does.
    if (UsedKeys.witnessedBy(own.getFirst()) == null) {
      return Place.CAPTURED_OR_WITHOUT_WITNESS;
    }
    return own.stream().anyMatch(Change.EdgeChange.class::isInstance)
        ? Place.WITNESS_WITH_EDGES
        : Place.WITNESS_ALONE;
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
