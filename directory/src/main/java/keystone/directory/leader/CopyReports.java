package keystone.directory.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back partitions that have no live in-sync copy, from what their restarted nodes report.
 *
 * <p>Every member of the last set held every replicated record. A folder that lacks a committed
 * write is known to be old, and vouches for nothing. A doubtful one does not by itself. Of two
 * others that have a copy, the higher holds every record, even if one lacks its last manifest.
 */
final class CopyReports {
  private static final Logger LOG = LoggerFactory.getLogger(CopyReports.class);

  /** How long to wait for the last node. If its log is the same, that saves it a join. */
  private static final long STRAGGLER_NANOS = SECONDS.toNanos(1);

  private static final Comparator<PartitionRequest.ReportCopy> BY_LOG_END =
      Comparator.comparing(PartitionRequest.ReportCopy::hasCopy)
          .thenComparingLong(PartitionRequest.ReportCopy::lastEpoch)
          .thenComparingLong(PartitionRequest.ReportCopy::lastIndex);

  /** What a node's folder holds of the process that the set names. */
  private enum Folder {
    WHOLE,
    /** Nothing is known of that process, which was an earlier release's. */
    DOUBTFUL,
    /** It has less than that process is known to have written, or is another folder. */
    OLD
  }

  private static final class Reports {
    final long epoch;
    final Map<Integer, PartitionRequest.ReportCopy> byNode = new TreeMap<>();
    final Map<Integer, List<LogPosition>> runsByNode = new TreeMap<>();

    /** The nodes that have reported since the newest process first did. */
    final Set<Integer> stillThere = new TreeSet<>();

    long lastArrivalNanos;
    boolean allOld;

    Reports(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final InheritedCopies inherited;
  private final Map<Integer, Reports> byPartition = new TreeMap<>();
  private final Set<String> warnings = new HashSet<>();

  CopyReports(Loop loop, DirectoryState state, Rounds rounds) {
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    inherited = new InheritedCopies(state);
  }

  /** Takes a report that names the current epoch. */
  void add(PartitionRequest.ReportHistory report) {
    inherited.add(report);
  }

  /** Takes a report that names the current epoch. */
  void add(PartitionRequest.ReportCopy report, List<LogPosition> runs) {
    CopyId named = state.image().placement(report.partition()).copyOn(report.copy().node());
    if (named == null || named.equals(report.copy())) {
      return;
    }
    if (named.incarnation() == report.copy().incarnation()) {
      rounds.propose(new Command.Change(report));
      return;
    }
    Reports reports = byPartition.get(report.partition());
    if (reports == null || reports.epoch != report.epoch()) {
      reports = new Reports(report.epoch());
      byPartition.put(report.partition(), reports);
    }
    reports.runsByNode.put(named.node(), runs);
    PartitionRequest.ReportCopy before = reports.byNode.put(named.node(), report);
    if (before == null) {
      reports.lastArrivalNanos = loop.nowNanos();
    }
    if (before == null || before.copy().incarnation() != report.copy().incarnation()) {
      reports.stillThere.clear();
    }
    reports.stillThere.add(named.node());
  }

  /** The partitions that no folder can bring back (Q1). */
  List<Integer> lost() {
    return byPartition.entrySet().stream()
        .filter(entry ->
            entry.getValue().allOld && state.isCurrent(entry.getKey(), entry.getValue().epoch))
        .map(Map.Entry::getKey)
        .toList();
  }

  void check() {
    byPartition
        .entrySet()
        .removeIf(entry -> !state.isCurrent(entry.getKey(), entry.getValue().epoch));
    if (byPartition.isEmpty()) {
      return;
    }
    if (inherited.isUnopened() && awaitsInheritedLogs()) {
      return;
    }
    Optional<String> lost = inherited.lostWrite();
    if (lost.isPresent()) {
      warn(state.image().placement(0), "stays down, like all others, since " + lost.get());
    } else {
      Set<String> disputants = inherited.disputants();
      byPartition
          .entrySet()
          .removeIf(entry -> {
            Placement placement = state.image().placement(entry.getKey());
            return !isDisputed(placement, disputants) && recover(placement, entry.getValue());
          });
    }
  }

  /** Any one of them may hold the only proof that another has lost writes. */
  private boolean awaitsInheritedLogs() {
    Set<String> absent = new TreeSet<>();
    for (Placement placement : state.image().placements()) {
      placement.inSync().stream()
          .filter(copy -> !hasShownItsLog(placement.partition(), copy))
          .forEach(copy -> absent.add(state.image().node(copy.node()).name()));
    }
    if (!absent.isEmpty() && byPartition.values().stream().allMatch(this::hasWaited)) {
      warn(
          state.image().placement(0),
          "waits, like all others, for %s, since this is the first start after release 0.2.0 or 0.1.0. Start a node that is lost with an empty folder"
              .formatted(absent));
    }
    return !absent.isEmpty();
  }

  private boolean hasShownItsLog(int partition, CopyId named) {
    Reports reports = byPartition.get(partition);
    PartitionRequest.ReportCopy report = reports == null ? null : reports.byNode.get(named.node());
    return report != null
        && state.image().isAlive(report.copy())
        && (!report.hasCopy() || inherited.hasHistoryOf(partition, named));
  }

  private boolean hasWaited(Reports reports) {
    return loop.nowNanos() - reports.lastArrivalNanos >= STRAGGLER_NANOS;
  }

  /** A log that is foreign in one partition is so in all, whether or not they show it. */
  private boolean isDisputed(Placement placement, Set<String> disputants) {
    boolean disputed =
        placement.inSync().stream()
            .anyMatch(copy ->
                inherited.isInherited(copy)
                    && disputants.contains(state.image().node(copy.node()).name()));
    if (disputed) {
      warn(
          placement,
          "stays down, since the logs of %s are not all this cluster's. Start the node that has another's log with its own folder, or with an empty one"
              .formatted(disputants));
    }
    return disputed;
  }

  private boolean recover(Placement placement, Reports reports) {
    ClusterImage image = state.image();
    if (image.liveCopies(placement) > 0) {
      return false;
    }
    List<PartitionRequest.ReportCopy> usable =
        reports.byNode.values().stream().filter(report -> image.isAlive(report.copy())).toList();
    int kept = 0;
    int withCopy = 0;
    int whole = 0;
    boolean mayBeReplaced = false;
    for (PartitionRequest.ReportCopy report : usable) {
      Folder folder = folderOf(report, placement, reports);
      kept += folder != Folder.OLD ? 1 : 0;
      withCopy += folder != Folder.OLD && report.hasCopy() ? 1 : 0;
      whole += folder == Folder.WHOLE && report.hasCopy() ? 1 : 0;
      mayBeReplaced |= folder == Folder.OLD && !reports.stillThere.contains(report.copy().node());
    }
    reports.allOld = usable.size() == placement.inSync().size() && kept == 0;
    boolean waited = hasWaited(reports);
    if (usable.size() < placement.inSync().size() && !(withCopy >= 2 && waited && whole > 0)) {
      if (waited && usable.size() >= 2) {
        warn(placement, "waits for its other nodes, since those that are back may lack writes");
      }
      return false;
    }
    if (kept == 0) {
      warn(
          placement,
          "stays down, since each of its nodes has an old, empty or damaged folder. If no better one can be found, run 'keystone admin rebuild'");
      return false;
    }
    // A node that was stopped to be given its own folder counts as alive for a while. Its word that
    // it has nothing must not let a doubtful folder win.
    if (withCopy > 0 && whole == 0 && mayBeReplaced) {
      return false;
    }
    PartitionRequest.ReportCopy highest = Collections.max(usable, BY_LOG_END);
    List<CopyId> copies =
        usable.stream()
            .filter(report -> BY_LOG_END.compare(report, highest) == 0)
            .map(PartitionRequest.ReportCopy::copy)
            .sorted(
                Comparator.comparing(
                    copy -> placement.targets().indexOf(copy.node()), Integer::compareUnsigned))
            .toList();
    rounds.propose(new Command.Recover(placement.partition(), placement.epoch(), copies));
    return true;
  }

  /**
   * "No copy" means "never written" only from a disk that would know. An earlier release noted no
   * positions, and its log may have lost a file unnoticed.
   */
  private Folder folderOf(PartitionRequest.ReportCopy report, Placement placement, Reports all) {
    CopyId named = requireNonNull(placement.copyOn(report.copy().node()));
    if (state.logPositions().of(named.incarnation()) == 0) {
      return report.hasCopy() ? Folder.DOUBTFUL : Folder.OLD;
    }
    List<LogPosition> runs = all.runsByNode.getOrDefault(named.node(), List.of());
    return state.logPositions().isAheadOf(named.incarnation(), runs) ? Folder.OLD : Folder.WHOLE;
  }

  /** Many partitions share a fate, so only the first is named. */
  private void warn(Placement placement, String fate) {
    if (warnings.add(fate)) {
      LOG.error("Partition {} {}", placement.partition(), fate);
    }
  }
}
