package keystone.directory.raft;

/**
 * Notices that a follower hears heartbeats, but is never sent the entries that they say are
 * committed.
 *
 * <p>JRaft's leader can lose track of a snapshot, and then sends that follower nothing more for as
 * long as its term lasts. It counts heartbeats and not time, so that a pause is no stall.
 */
final class StallWatch {
  /** About five seconds. */
  private static final int FIRST_PATIENCE = 100;

  private long appliedIndex;
  private long heartbeats;
  private long patience = FIRST_PATIENCE;

  /**
   * Takes a heartbeat, and says whether to force a new term. That would end a snapshot's download
   * too, so each wait is twice the last, until one is long enough.
   */
  boolean isStalled(long committedIndex, long appliedNow) {
    if (appliedNow != appliedIndex || appliedNow >= committedIndex) {
      appliedIndex = appliedNow;
      heartbeats = 0;
      patience = FIRST_PATIENCE;
      return false;
    }
    if (++heartbeats < patience) {
      return false;
    }
    heartbeats = 0;
    patience *= 2;
    return true;
  }
}
