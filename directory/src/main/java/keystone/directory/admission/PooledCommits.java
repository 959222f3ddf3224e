package keystone.directory.admission;

import java.util.Collection;
import java.util.function.Function;
import keystone.directory.state.DirectoryState;

/**
 * Each member of an earlier release dropped its log at other times, so each remembers other
 * commits. Whichever comes to lead must know them all, to tell that a node's log lacks one (P7).
 */
final class PooledCommits {
  private PooledCommits() {}

  /** The chosen log, with a snapshot that also has the finished commits of the others. */
  static StoredLog addTo(
      StoredLog chosen, Collection<StoredLog> all, Function<StoredLog, History> replay) {
    if (chosen.snapshot().length == 0) {
      return chosen;
    }
    DirectoryState state = DirectoryState.restore(chosen.snapshot());
    all.stream()
        .map(log -> replay.apply(certainPartOf(log, chosen.end())))
        .filter(history -> history.clusterId() == state.image().clusterId())
        .flatMap(history -> history.finishedVersions().stream())
        .forEach(state.recentCommits()::noteFinished);
    return chosen.withSnapshot(state.snapshot());
  }

  /** A log that ends in another term may have entries that were never committed. */
  private static StoredLog certainPartOf(StoredLog log, LogEnd chosenEnd) {
    return log.end().term() == chosenEnd.term()
        ? log
        : StoredLog.ofSnapshot(log.snapshotEnd(), log.snapshot());
  }
}
