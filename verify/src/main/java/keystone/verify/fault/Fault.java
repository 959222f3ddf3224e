package keystone.verify.fault;

import java.util.List;

/** What can be done to a local cluster. */
public enum Fault {
  /** SIGKILL for any one process. */
  KILL,
  KILL_LEADER,
  /** SIGKILL for every process of one role. */
  KILL_ROLE,
  KILL_ALL,
  /** SIGSTOP for any one process, until the round is healed. */
  PAUSE,
  PAUSE_LEADER,
  /** Several short pauses of one process, around the time that it takes to suspect one. */
  STUTTER,
  /** A storage node or directory member is killed, and its folder emptied. */
  EMPTY_DISK,
  /** The same, but its folder is put back as it was in an earlier round. */
  OLD_DISK,
  /** A few partitions are moved by hand. */
  MOVE,
  /** A storage node is drained, until the round is healed. */
  DRAIN,
  /** A tenth of the partitions keep moving, until the round is healed. */
  CHURN,
  /** A storage node is added, twice in a run at most. */
  GROW,
  /** SIGTERM for any one process, beside the round's other faults. */
  STOP,
  /** SIGTERM for each process of one role in turn, which is started again before the next. */
  ROLL,
  /** The same, but never for the blob service, which has no peer to hand over to. */
  RESTART,
  /** The blob service is slow and fails half of its requests, until the round is healed. */
  BLOB_TROUBLE,
  /** One process sends everything 60 ms late. This and the rest last until the round is healed. */
  LATE,
  /** One process loses 2% of its packets. */
  LOSSY,
  /** Every fsync of one process takes 60 ms longer. */
  SLOW_DISK,
  /** One process stands still for 60 ms in every 80. */
  STALL,
  /** Nothing that one process sends on its own connections reaches one other. */
  CUT;

  /** What an operator does on purpose, and no client should notice. */
  public static final List<Fault> PLANNED = List.of(RESTART, MOVE, DRAIN, CHURN, GROW);
}
