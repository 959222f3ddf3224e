package keystone.store.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.store.history.HistoryLayout.Entry;
import keystone.wire.history.Dating;
import keystone.wire.history.Lineage;

/**
 * What the names in a bucket prove of one cluster's state at a time (A14, A16).
 *
 * @param points its checkpoints, and the ends of the epochs that follow one, in order
 */
record Timeline(List<Entry> points) {
  /**
   * Leaves out the points that the cluster had given up by a time (K20). It has then dated a later
   * point at a version that is no later, and in another history.
   *
   * @param lineages reads a point's
   */
  Timeline surviving(Instant time, Function<Entry, Lineage> lineages) {
    Set<Entry> givenUp = new HashSet<>();
    Map<Entry, Lineage> read = new HashMap<>();
    List<Entry> byVersion = new ArrayList<>(points);
    byVersion.sort(StoredHistory.IN_ORDER.thenComparingLong(point -> -point.timeMillis()));
    Entry newest = null;
    for (Entry point : byVersion) {
      if (point.time().isAfter(time)) {
        continue;
      }
      if (newest == null
          || !newest.layout().equals(point.layout())
          || newest.timeMillis() <= point.timeMillis()) {
        newest = point;
      } else {
        Lineage later = read.computeIfAbsent(newest, lineages);
        if (!later.equals(Lineage.UNKNOWN)
            && later.hadPartedFrom(read.computeIfAbsent(point, lineages), newest.through())) {
          givenUp.add(point);
        }
      }
    }
    return new Timeline(points.stream().filter(point -> !givenUp.contains(point)).toList());
  }

  /** The last point at or before a time. It throws if a later one may be that of the time. */
  Optional<Entry> lastUntil(Instant time) {
    Optional<Entry> last =
        points.reversed().stream()
            .filter(point -> !point.time().isAfter(time))
            // A point's own time means it, although a later owner epoch may have begun before.
            .max(Comparator.comparing(point -> point.time().equals(time)));
    last.filter(point -> !point.time().equals(time))
        .ifPresent(point -> requireNoDoubt(point, time));
    return last;
  }

  /** The first later epoch that is surely after the time shows that the rest are too. */
  private void requireNoDoubt(Entry certain, Instant time) {
    List<Entry> doubtful =
        points.subList(points.indexOf(certain) + 1, points.size()).stream()
            .filter(Entry::isEpoch)
            .takeWhile(
                epoch -> !Instant.ofEpochMilli(epoch.dating().earliestMillis()).isAfter(time))
            .toList();
    if (!doubtful.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "the archive was held up at %s, or the cluster's clocks disagreed then. The point dated %s holds no later write, but may lack earlier ones. The one dated %s lacks none, but may hold later ones. Give one of those two times"
              .formatted(time, certain.time(), doubtful.getLast().time()));
    }
  }

  /** Throws unless the archive goes on from the last point until a time, or ends about then. */
  void requireStateAt(Instant time, RestorePoint last) {
    Instant reached = Instant.ofEpochMilli(last.timeMillis());
    List<Entry> later = points.stream().filter(point -> point.isAfter(last)).toList();
    if (reached.equals(time)
        || later.stream()
            .anyMatch(next ->
                next.isEpoch()
                    && next.layout().equals(last.layout())
                    && next.after() <= last.version())) {
      return;
    }
    if (!later.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "the bucket does not show what was written between %s and %s, so it cannot give the graph of %s. Give one of the first two times"
              .formatted(reached, later.getFirst().time(), time));
    }
    if (time.isAfter(reached.plusMillis(Dating.RESOLUTION_MILLIS))) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "the bucket's history ends at %s, and does not show whether anything was written between then and %s. Give the first time, or 'latest'"
              .formatted(reached, time));
    }
  }
}
