package keystone.sim.fault;

/**
 * What can go wrong. Each seed enables a random subset, so that rare combinations get their turn.
 */
public enum Fault {
  KILL,
  STOP,
  POWER_LOSS,
  POWER_LOSS_OF_ALL,
  PAUSE,
  ISOLATE,
  ONE_WAY_CUT,
  BAD_WEATHER,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_DISK,
  FULL_DISK,
  FAILING_SYNC,
  BLOB_ERRORS,
  BLOB_OUTAGE,
  MOVES,
  DRAIN,
  LATE,
  LOSSY,
  SLOW_DISK,
  STUTTER,
  ZONE_CUT,
  WRONG_BUCKET,
  LEADER_CUT,
  UPGRADE,
  MAINTENANCE
}
