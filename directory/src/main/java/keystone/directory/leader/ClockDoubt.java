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

  /** The least by which the clock has been ahead since the doubt began, or 0. */
  private long leadMillis;

  private boolean isWrong;
  private long sinceNanos;

  /** A clock that is known to be wrong may sleep too, so each further leap is doubted anew. */
  void note(long aheadMillis, long nowNanos) {
    if (leadMillis == 0 || aheadMillis > leadMillis + ReportedTime.ROUGHNESS_MILLIS) {
      leadMillis = aheadMillis;
      isWrong = false;
      sinceNanos = nowNanos;
    }
    leadMillis = Math.min(leadMillis, aheadMillis);
  }

  /** Most nodes have reported since this time, and the clock has been compared with that. */
  void heardMostSince(long nanos) {
    isWrong = isWrong || (leadMillis > 0 && nanos - sinceNanos > DRAIN_NANOS);
  }

  /** Whether the clock is ahead of the reports, and may yet be right. */
  boolean isOpen() {
    return leadMillis > 0 && !isWrong;
  }

  /** Nodes that are down give no verdict, so only what stores a date waits for one for good. */
  boolean awaitsVerdict(boolean storesDate, long nowNanos) {
    return isOpen() && (storesDate || nowNanos - sinceNanos < LONGEST_WAIT_NANOS);
  }
}
