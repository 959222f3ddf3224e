package keystone.bulk.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import keystone.bulk.BulkException;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.catalog.Retention;
import keystone.proxy.system.Administration;
import keystone.wire.directory.ClusterTime;

/** The time that ids resume from. One that is early would give out those of lost writes again. */
public final class RestoreClock {
  private static final Duration TOLERANCE = Duration.ofMinutes(10);

  private RestoreClock() {}

  /** The time to give a backup. One from a fast clock would stand in the way of its restore. */
  public static Instant forBackup(Instant own, ClusterSession session) {
    return forBackup(own, of(session));
  }

  static Instant forBackup(Instant own, Instant ofCluster) {
    return own.isAfter(ofCluster.plus(TOLERANCE)) ? ofCluster : own;
  }

  static Instant of(ClusterSession session) {
    return Instant.ofEpochSecond(session.call(Administration::secondsNearestOwn));
  }

  /** One bad time source steps every clock but the members', which ignore it while they run. */
  static void requireNoLongStep(ClusterTime time) {
    if (time.doubtSeconds() > Retention.MAX_GAP_SECONDS) {
      throw new BulkException(
          "the directory's members say %s, and the storage nodes %s. Ids resume from the time, so put the clocks right first, and restart the members."
              .formatted(
                  Instant.ofEpochSecond(time.membersSeconds()),
                  Instant.ofEpochSecond(time.nodesSeconds())));
    }
  }

  /** Returns the latest of the three, unless they show that a clock is wrong. */
  static Instant vouch(Instant own, Instant ofCluster, Instant backupTaken) {
    if (Duration.between(own, ofCluster).abs().compareTo(TOLERANCE) > 0) {
      throw new BulkException(
          "this machine's clock says %s, and the directory's %s. Ids resume from the time, so put the wrong one right first."
              .formatted(own, ofCluster));
    }
    if (own.plus(TOLERANCE).isBefore(backupTaken)) {
      throw new BulkException(
          "the clocks say %s, but the backup was taken later, at %s. Ids resume from the time, so put the clocks right first. If it was the backup's that was wrong, add --ignore-backup-time."
              .formatted(own, backupTaken));
    }
    return Collections.max(List.of(own, ofCluster, backupTaken));
  }
}
