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
 * @param rivals for a point that may have been given up, the epoch that may have taken its place
 */
record Timeline(List<Entry> points, Map<Entry, Entry> rivals) {
  /**
   * Leaves out the points that the cluster had given up by a time (K20). It has then dated a later
   * point at a version that is no later, and in another history.
   *
   * @param lineages reads a point's
   * @param forks judges the epochs that have none
   */
  static Timeline surviving(
      List<Entry> points, Instant time, Function<Entry, Lineage> lineages, Forks forks) {
    Set<Entry> givenUp = new HashSet<>();
    Map<Entry, Entry> rivals = new HashMap<>();
    Forks.Verdict verdict = Forks.Verdict.KEPT;
    Map<Entry, Lineage> read = new HashMap<>();
    List<Entry> byVersion = new ArrayList<>(points);
    byVersion.sort(StoredHistory.IN_ORDER.thenComparingLong(point -> -point.timeMillis()));
    Entry newest = null;
    Entry newestEpoch = null;
    for (Entry point : byVersion) {
      if (point.time().isAfter(time)) {
        continue;
      }
      if (newest == null
          || !newest.layout().equals(point.layout())
          || newest.timeMillis() <= point.timeMillis()) {
        newest = point;
        newestEpoch = point.isEpoch() ? point : newestEpoch;
        verdict = Forks.Verdict.KEPT;
        continue;
      }
      Lineage later = read.computeIfAbsent(newest, lineages);
      Lineage own = later.equals(Lineage.UNKNOWN) ? later : read.computeIfAbsent(point, lineages);
      if (!own.equals(Lineage.UNKNOWN)) {
        verdict =
            later.hadPartedFrom(own, newest.through())
                ? Forks.Verdict.GIVEN_UP
                : Forks.Verdict.KEPT;
      } else if (point.isEpoch()) {
        // A checkpoint names no header, and so shares the verdict on the epoch before it.
        verdict = newestEpoch == null ? Forks.Verdict.KEPT : forks.on(point, newestEpoch);
      }
      if (verdict == Forks.Verdict.GIVEN_UP) {
        givenUp.add(point);
      } else if (verdict == Forks.Verdict.DOUBTFUL) {
        rivals.put(point, newest);
      }
    }
    return new Timeline(points.stream().filter(point -> !givenUp.contains(point)).toList(), rivals);
  }

  /** Throws if the last point until a time may be of a history that had been given up by then. */
  void requireOneHistory(Instant time) {
    Entry last = lastUntil(time).filter(point -> !point.time().equals(time)).orElse(null);
    Entry rival = last == null ? null : rivals.get(last);
    if (last != null && rival != null) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "the bucket has two histories. If the cluster was put back to a snapshot, give the time %s. If a clock was set back, or for the history that was given up, give %s"
              .formatted(rival.time(), last.time()));
    }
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
    List<Entry> following =
        later.stream()
            .filter(next ->
                next.isEpoch()
                    && next.layout().equals(last.layout())
                    && next.after() <= last.version())
            .toList();
    boolean isNear = !time.isAfter(reached.plusMillis(Dating.RESOLUTION_MILLIS));
    if (reached.equals(time)
        || following.stream().anyMatch(next -> isNear || next.dating().showsStops())) {
      return;
    }
    if (!following.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "an earlier release archived nothing between %s and %s, and did not record whether the cluster was idle or the archive held up. If it was idle until %s, give the first time. The second lacks no write, but may hold later ones"
              .formatted(reached, following.getFirst().time(), time));
    }
    if (!later.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "the bucket does not show what was written between %s and %s, so it cannot give the graph of %s. Give one of the first two times"
              .formatted(reached, later.getFirst().time(), time));
    }
    if (!isNear) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "the bucket's history ends at %s, and does not show whether anything was written between then and %s. Give the first time, or 'latest'"
              .formatted(reached, time));
    }
  }
}
