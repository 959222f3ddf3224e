package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many of its waiting statements one loop may refuse now.
 *
 * <p>A refusal takes two round trips, the failure and the RESET, so it can cost the proxy nearly as
 * much as a short query. It relieves the nodes, but hardly a loop that is full. So refusals get the
 * time that the loop has to spare, and a small part of the rest. Those that find none go on
 * waiting, which costs nothing and holds their client back.
 */
final class RefusalBudget {
  /** About a sixth of a full loop. */
  private static final double NANOS_EACH = (double) MICROSECONDS.toNanos(250);

  /** Once they have fallen behind, clients wait anyway, and refusals only take from the answers. */
  private static final double NANOS_EACH_IF_BEHIND = 4 * NANOS_EACH;

  private static final long BEHIND_NANOS = MILLISECONDS.toNanos(250);

  /** Half of what one costs, so that they may take two thirds of the spare time. */
  private static final double IDLE_NANOS_EACH = (double) MICROSECONDS.toNanos(25);

  /** More in one turn would hold up the statements that run. */
  private static final double MOST = 256;

  private double refusals;
  private long atNanos;
  private long busyNanos;

  RefusalBudget(long nowNanos) {
    atNanos = nowNanos;
  }

  /** Takes how long the loop has been busy in all, and how long the oldest statement has waited. */
  void refill(long nowNanos, long totalBusyNanos, long waitedNanos) {
    double nanosEach = waitedNanos < BEHIND_NANOS ? NANOS_EACH : NANOS_EACH_IF_BEHIND;
    double nanos = (double) (nowNanos - atNanos);
    // A turn counts as busy only once it has ended, so a long one can exceed this span.
    double idleNanos = Math.max(0, nanos - (double) (totalBusyNanos - busyNanos));
    refusals = Math.min(MOST, refusals + nanos / nanosEach + idleNanos / IDLE_NANOS_EACH);
    atNanos = nowNanos;
    busyNanos = totalBusyNanos;
  }

  boolean hasOne() {
    return refusals >= 1;
  }

  void spendOne() {
    refusals--;
  }
}
