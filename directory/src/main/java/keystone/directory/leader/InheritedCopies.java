package keystone.directory.leader;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import keystone.directory.state.DirectoryState;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.PartitionRequest.ReportHistory;

/**
 * An earlier release noted no positions, and tied no log to its folder. At the first start after
 * it, such logs can only be set against each other, and against the commits that the directory
 * remembers (P7).
 */
final class InheritedCopies {
  private final DirectoryState state;
  private final Map<Integer, Map<Integer, ReportHistory>> byPartition = new TreeMap<>();

  /**
   * Processes whose logs have a commit that this directory never made. They are judged as they
   * report, since writes that fail meanwhile may come to take the same transaction id.
   */
  private final Set<Integer> foreignIncarnations = new TreeSet<>();

  InheritedCopies(DirectoryState state) {
    this.state = state;
  }

  /** Takes a report that names the current epoch. */
  void add(ReportHistory report) {
    CopyId named = state.image().placement(report.partition()).copyOn(report.copy().node());
    if (named == null || !isInherited(named)) {
      return;
    }
    byPartition
        .computeIfAbsent(report.partition(), _ -> new TreeMap<>())
        .put(report.copy().node(), report);
    // A state that has the reporting process also has every commit from before its start.
    if (state.image().isAlive(report.copy()) && hasForeignCommit(report)) {
      foreignIncarnations.add(report.copy().incarnation());
    }
  }

  private boolean hasForeignCommit(ReportHistory report) {
    return (report.lastCommit() != null && !state.sessions().mayHaveCommitted(report.lastCommit()))
        || !report.commitVersions().stream().allMatch(state.recentCommits()::mayHaveCommittedAt);
  }

  /** Whether it was a process of an earlier release that held it. */
  boolean isInherited(CopyId named) {
    return named.incarnation() != 0
        && state.logPositions().of(named.incarnation()) == 0
        && !state.image().isAlive(named);
  }

  /** The names of the nodes that cannot have this cluster's log, or of which two cannot both. */
  Set<String> disputants() {
    Set<String> names = new TreeSet<>();
    for (int partition : byPartition.keySet()) {
      List<ReportHistory> reports = currentOf(partition);
      for (ReportHistory one : reports) {
        if (foreignIncarnations.contains(one.copy().incarnation())
            || reports.stream().anyMatch(other -> belies(one, other) || belies(other, one))) {
          names.add(state.image().node(one.copy().node()).name());
        }
      }
    }
    return names;
  }

  /**
   * Why no partition may come back: the logs lack a committed write. Once one has come back, it no
   * longer reports, and the write or the proof of it may be one that only it holds. Ask when every
   * member has reported.
   */
  Optional<String> lostWrite() {
    if (!isUnopened()) {
      return Optional.empty();
    }
    Map<Integer, List<ReportHistory>> reports = new TreeMap<>();
    state
        .image()
        .placements()
        .forEach(at -> reports.put(at.partition(), currentOf(at.partition())));
    List<ReportHistory> all = reports.values().stream().flatMap(List::stream).toList();
    // A partition that has no log left stays down by itself, and any commit may have been its own.
    Optional<Long> unlogged =
        reports.containsValue(List.of()) ? Optional.empty() : unloggedCommit(all);
    if (unlogged.isPresent()) {
      return Optional.of(
          "no node's log has the write that was committed at version " + unlogged.get());
    }
    return all.stream()
        .flatMap(report -> report.farHalves().stream())
        .filter(half -> isMissing(half, reports.getOrDefault(half.partition(), List.of())))
        .findFirst()
        .map(half ->
            "no log of partition %d has its half of an edge that was committed at version %d"
                .formatted(half.partition(), half.version()));
  }

  /** A commit names no partition, so any partition's flush may account for it. */
  private Optional<Long> unloggedCommit(List<ReportHistory> all) {
    long listedAfterVersion =
        all.stream().mapToLong(ReportHistory::listedAfterVersion).max().orElse(0);
    NavigableSet<Long> missing = new TreeSet<>(state.recentCommits().finishedVersions());
    all.forEach(report -> report.commitVersions().forEach(missing::remove));
    return missing.tailSet(listedAfterVersion, false).reversed().stream().findFirst();
  }

  /** Whether this is the first start after such a release, and no partition has come back. */
  boolean isUnopened() {
    return !byPartition.isEmpty()
        && state.image().placements().stream()
            .flatMap(placement -> placement.inSync().stream())
            .allMatch(this::isInherited);
  }

  /** Every member had its prepare, and keeps that until it has the outcome. */
  private static boolean isMissing(ReportHistory.FarHalf half, List<ReportHistory> members) {
    return !members.isEmpty()
        && members.stream()
            .allMatch(log ->
                log.version() < half.version() && !log.pending().contains(half.transaction()));
  }

  boolean hasHistoryOf(int partition, CopyId copy) {
    return currentOf(partition).stream().anyMatch(report -> report.copy().node() == copy.node());
  }

  private List<ReportHistory> currentOf(int partition) {
    return byPartition.getOrDefault(partition, Map.of()).values().stream()
        .filter(at -> state.isCurrent(partition, at.epoch()) && state.image().isAlive(at.copy()))
        .toList();
  }

  /**
   * What one member knows to be replicated, the other has too, unless its log ends before that. So
   * it is with a manifest that has taken effect, and with the records up to a commit's prepare.
   */
  private static boolean belies(ReportHistory one, ReportHistory other) {
    boolean lacksManifest =
        one.baseIndex() > 0
            && !other.hasManifest()
            && (other.lastIndex() >= one.baseIndex() || other.lastTerm() > one.baseTerm());
    return lacksManifest
        || IntStream.range(0, Math.min(one.digests().size(), other.digests().size()))
            .anyMatch(at -> !one.digests().get(at).equals(other.digests().get(at)));
  }
}
