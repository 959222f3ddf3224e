package keystone.directory.leader;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import keystone.directory.state.DirectoryState;
import keystone.runtime.Loop;
import keystone.wire.directory.FollowerStatus;
import keystone.wire.history.FollowerReport;
import keystone.wire.history.HistoryBounds;

/**
 * Times the oldest change that the archive lacks, and that each of its copies does. Every member
 * does, so that an election does not start the count again.
 */
public final class ArchiveLag {
  private record Copy(FollowerReport report, Backlog uncopied, Backlog unpruned) {
    FollowerStatus status(long loggedLagMillis) {
      long timedMillis = Math.ceilDiv(uncopied.age().toNanos(), 1_000_000);
      return new FollowerStatus(
          report.bucket(),
          report.through() > 0,
          timedMillis == 0 ? 0 : Math.max(timedMillis, loggedLagMillis),
          unpruned.age().toMillis(),
          report.trouble());
    }
  }

  private final Loop loop;
  private final Backlog unarchived;
  private Map<String, Copy> copies = Map.of();
  private List<FollowerReport> reports = List.of();

  public ArchiveLag(Loop loop) {
    this.loop = loop;
    unarchived = new Backlog(loop);
  }

  /** Call it after each entry. */
  public void follow(DirectoryState state) {
    HistoryBounds bounds = state.history().bounds(state.version());
    follow(bounds.frontier(), state.changedAt());
    followCopies(state.followers(), bounds.start(), state.changedAt());
  }

  void follow(long frontier, long changedAt) {
    unarchived.follow(frontier, changedAt);
  }

  void followCopies(List<FollowerReport> latest, long start, long changedAt) {
    if (!latest.equals(reports)) {
      reports = latest;
      Map<String, Copy> earlier = copies;
      copies = new TreeMap<>();
      for (FollowerReport report : latest) {
        Copy known = earlier.get(report.bucket());
        copies.put(
            report.bucket(),
            known == null
                ? new Copy(report, new Backlog(loop), new Backlog(loop))
                : new Copy(report, known.uncopied, known.unpruned));
      }
    }
    for (Copy copy : copies.values()) {
      // A copy that has nothing yet lacks even a graph that has never changed.
      copy.uncopied.follow(copy.report.through(), Math.max(1, changedAt));
      copy.unpruned.follow(copy.report.swept(), start);
    }
  }

  /** Takes the log's dates, which reach back to before this member began to time a copy. */
  List<FollowerStatus> followers(Function<FollowerReport, OptionalLong> behindSinceMillis) {
    long nowMillis = loop.epochMillis();
    return copies.values().stream()
        .map(
            copy -> copy.status(nowMillis - behindSinceMillis.apply(copy.report).orElse(nowMillis)))
        .toList();
  }

  /** For how long this member has known of the oldest change that the archive lacks. */
  Duration ofArchive() {
    return unarchived.age();
  }

  /** What operators are told of an archive that is a minute behind. */
  Optional<String> stalled() {
    Duration behind = unarchived.age();
    return behind.toMinutes() == 0
        ? Optional.empty()
        : Optional.of(
            "The archive lacks the writes of the last "
                + behind.toSeconds()
                + " s. It needs every partition, and the bucket");
  }
}
