package keystone.directory.admission;

import java.util.Collection;
import java.util.function.Function;
import keystone.directory.admission.AdmissionMessages.Standing;
import keystone.model.io.Levels;

/**
 * Takes a stopped cluster, whose format level this build can read but not work at, to the build's
 * oldest (V8). Each member does it alone, so all must come to the same log.
 */
final class LevelSkip {
  private LevelSkip() {}

  /** A member of another build would adopt the log as it is, or at another level. */
  static boolean isDue(History chosen, Levels build, Collection<Standing> others) {
    return chosen.clusterId() != 0
        && chosen.level() < build.oldest()
        && others.stream().allMatch(other -> build.equals(other.build()));
  }

  /** The log with one more version, as a snapshot that every build of that level can read. */
  static StoredLog to(int level, StoredLog log, Function<StoredLog, History> replay) {
    LogEnd end = new LogEnd(log.end().term(), log.end().index() + 1);
    return StoredLog.ofSnapshot(end, replay.apply(log).snapshotAfterSkip(level, end.index()));
  }
}
