package keystone.proxy.combine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
/**
 * How long a line stands back after each commit, for the other proxies' lines. Primaries keep no
 * queue, so without it the winner is drawn by lot, and a line may lose forty times in a row. Lines
 * that each rest for longer while they lose, and for less otherwise, come to take turns.
 *
 * <p>It counts in <em>slots</em>, the time of one try that commits. A line with no rival never rests.
 * journal/combined-updates.md has the settings that were tried.
 */
final class Rest {
  private static final double KEPT_SHARE = 0.97;

  /** So one long wait, as behind a lock, adds no more than a slot. */
  private static final double MOST_SLOTS_ADDED = 1;

  /** However slow commits have been, as in a failover. */
  private static final long LONGEST_NANOS = MILLISECONDS.toNanos(100);

  private double slots;

  /** Takes the time that a group has spent on tries that lost, and on the one that committed. */
  long nanosAfter(long lostNanos, long slotNanos) {
    slots = slots * KEPT_SHARE + Math.min(MOST_SLOTS_ADDED, lostNanos / 2.0 / Math.max(1, slotNanos));
    return Math.min(LONGEST_NANOS, (long) (slots * (double) slotNanos));
  }
}
