package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Whether the leader's clock is wrong, when it is ahead of what others have reported (A14). A
 * machine that wakes from sleep finds it so too, since its monotonic clock has stood still. Only
 * later reports tell the two apart, and the first to arrive may have waited in a socket.
 */
final class ClockDoubt {
  private static final long DRAIN_NANOS = MILLISECONDS.toNanos(ReportedTime.ROUGHNESS_MILLIS / 2);

  /** Under the two seconds for which a client waits. */
  private static final long LONGEST_WAIT_NANOS = DRAIN_NANOS * 3 / 2;

  private boolean isAhead;
  private boolean isWrong;
  private long sinceNanos;

  void note(boolean isAheadNow, long nowNanos) {
    if (isAheadNow != isAhead) {
      isAhead = isAheadNow;
      isWrong = false;
      sinceNanos = nowNanos;
    }
  }

  /** Most nodes have reported since this time, and the clock has been compared with that. */
  void heardMostSince(long nanos) {
    isWrong = isWrong || (isAhead && nanos - sinceNanos > DRAIN_NANOS);
  }

  /** Whether the clock is ahead of the reports, and may yet be right. */
  boolean isOpen() {
    return isAhead && !isWrong;
  }

  /** Nodes that are down give no verdict, so the wait for one is bounded. */
  boolean awaitsVerdict(long nowNanos) {
    return isOpen() && nowNanos - sinceNanos < LONGEST_WAIT_NANOS;
  }
}
