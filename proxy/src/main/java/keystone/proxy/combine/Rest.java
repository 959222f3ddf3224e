package keystone.proxy.combine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long a line stands back after each commit, for the other proxies' lines. Primaries keep no
 * queue, so without it the winner is drawn by lot, and a line may lose forty times in a row. Lines
 * that rest for longer while they lose, and for less otherwise, come to take turns. One with no
 * rival never rests. journal/combined-updates.md has the settings that were tried.
 */
final class Rest {
  private static final double KEPT_SHARE = 0.97;

  /** However slow commits have been, as in a failover. */
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(250);

  private long nanos;

  /**
   * Takes the time that a group has spent on tries that lost, and on the one that committed. One
   * long wait, as behind a lock, adds no more than the time of a commit.
   */
  long nanosAfter(long lostNanos, long wonNanos) {
    long keptNanos = (long) (KEPT_SHARE * (double) nanos);
    nanos = Math.min(LONGEST_NANOS, keptNanos + Math.min(lostNanos / 2, wonNanos));
    return nanos;
  }
}
