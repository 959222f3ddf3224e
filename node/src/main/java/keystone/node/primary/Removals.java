package keystone.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import keystone.wire.directory.PartitionRequest;

/**
 * Frees a single partition of a member that benching has left in it (P10a): because only one link
 * is cut, too many nodes are out, or the set could not spare the node until now.
 */
record Removals(Primaries node) {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(600);

  /** A term lasts this long before it is given up, so that the role does not race round. */
  private static final int LEAST_TERM_TICKS = 20;

  void check(Primary primary) {
    List<Follower> backups = primary.backups();
    boolean ownDiskStalled = isOwnDiskStalled();
    // If the backups' disks are as slow as its own, no change would gain anything.
    boolean ownFault =
        ownDiskStalled ? noBackupOwes(backups) : allBackupsStalled(primary) && !hasJoiner(primary);
    boolean spare = backups.size() > 1;
    if ((ownFault && primary.ticksInOffice() >= LEAST_TERM_TICKS)
        || (spare
            && node.image().isBenched(primary.placement().primary())
            && !anyBenched(backups))) {
      node.agent().send(new PartitionRequest.Resign(primary.partition(), primary.epoch()));
    } else if (spare && !ownDiskStalled) {
      Follower worst = null;
      for (int i = 0; i < backups.size(); i++) {
        Follower backup = backups.get(i);
        if (isStalled(backup) || (worst == null && node.image().isBenched(backup.id()))) {
          worst = backup;
        }
      }
      if (worst != null) {
        node.agent()
            .send(
                new PartitionRequest.RemoveCopy(primary.partition(), primary.epoch(), worst.id()));
      }
    }
  }

  boolean isOwnDiskStalled() {
    return node.disk().owesAnswer() && node.disk().delayNanos() > stalledNanos();
  }

  boolean allBackupsStalled(Primary primary) {
    List<Follower> backups = primary.backups();
    for (int i = 0; i < backups.size(); i++) {
      if (!isStalled(backups.get(i))) {
        return false;
      }
    }
    return !backups.isEmpty();
  }

  /** Whether writes have waited too long for a copy that has been quiet for this many ticks. */
  boolean isStall(int quietTicks) {
    return quietTicks * TICK_NANOS > stalledNanos();
  }

  private boolean isStalled(Follower backup) {
    return isStall(backup.stalledTicks()) && node.image().isAlive(backup.id());
  }

  private long stalledNanos() {
    return node.shortage().patienceNanos(STALLED_NANOS);
  }

  /** A joiner that answers can take the stalled backup's place. */
  private static boolean hasJoiner(Primary primary) {
    Join join = primary.join();
    return join != null && join.follower() != null;
  }

  private boolean anyBenched(List<Follower> backups) {
    return backups.stream().anyMatch(backup -> node.image().isBenched(backup.id()));
  }

  private boolean noBackupOwes(List<Follower> backups) {
    return backups.stream()
        .noneMatch(backup -> node.peers().ofNode(backup.id().node()).health().owesAnswer());
  }
}
