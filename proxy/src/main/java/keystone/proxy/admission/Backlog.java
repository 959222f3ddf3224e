package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.LongAdder;

/**
 * Whether a proxy is working off what a stall has left behind. Thread-safe.
 *
 * <p>Its queue cannot tell. Once all of a client's connections are busy, the rest waits in the
 * client, and the queue keeps its length in a recovery as in an overload. So the proxy counts what
 * it owes: the statements that would have come at the usual rate, less those that it has ended.
 */
final class Backlog {
  static final long REVIEW_NANOS = MILLISECONDS.toNanos(250);

  /** With less than this share of the usual rate, it is stalled and not merely short. */
  private static final double STALLED_SHARE = 0.1;

  /** A longer stall is an outage, whose backlog has been given up or would be served too late. */
  private static final long LONGEST_STALL_NANOS = SECONDS.toNanos(5);

  /** What it must gain on average, as a share of the usual rate. */
  private static final double LEAST_GAIN = 0.05;

  private static final int REVIEWS_IN_MEAN = 4;

  private final LongAdder begun = new LongAdder();
  private final LongAdder ended = new LongAdder();
  private volatile long reviewedNanos;
  private volatile long excusedNanos;
  private volatile long queuedNanos;

  // Guarded by this.
  private long reviewedEnded;
  private long calmNanos;
  private int calmReviews;
  private double usualPerNano;
  private double usualOpen;
  private double owed;

  /** The most that it owed in the stall, less what it should have gained since. */
  private double mayOwe;

  Backlog(long nowNanos) {
    reviewedNanos = nowNanos;
    calmNanos = nowNanos;
    queuedNanos = nowNanos;
    excusedNanos = nowNanos - OverloadDetector.STANDING_NANOS;
  }

  void noteBegun() {
    begun.increment();
  }

  /** By an answer or an error. */
  void noteEnded() {
    ended.increment();
  }

  /** Call it every few milliseconds while a queue stands. */
  void noteQueue(long nowNanos) {
    queuedNanos = nowNanos;
  }

  /** Whether a queue that stands now is explained by a stall. */
  boolean explainsQueue(long nowNanos) {
    reviewIfDue(nowNanos);
    return nowNanos - excusedNanos < OverloadDetector.STANDING_NANOS;
  }

  /**
   * Call it several times in {@link #REVIEW_NANOS} for as long as it returns true. A late call then
   * shows that the proxy was paused, and not idle.
   */
  boolean reviewIfDue(long nowNanos) {
    return nowNanos - reviewedNanos < REVIEW_NANOS || review(nowNanos);
  }

  private synchronized boolean review(long nowNanos) {
    long nanos = nowNanos - reviewedNanos;
    if (nanos < REVIEW_NANOS) {
      return true;
    }
    long count = ended.sum() - reviewedEnded;
    reviewedEnded += count;
    long open = begun.sum() - reviewedEnded;
    double usual = usualPerNano * (double) nanos;
    boolean paused = nanos > 2 * REVIEW_NANOS;
    boolean heldUp =
        nowNanos - queuedNanos < REVIEW_NANOS / 10
            || paused
            || open > Math.max(count, ConcurrencyLimit.FIRST);
    reviewedNanos = nowNanos;
    // A debt that is not being paid, by a proxy that has room, was only a fall in the load.
    boolean owesNothing =
        owed == 0 || (count <= usual && open <= 2 * usualOpen + ConcurrencyLimit.FIRST);
    if (!heldUp && owesNothing) {
      calmReviews = count == 0 ? 0 : Math.min(calmReviews + 1, REVIEWS_IN_MEAN);
      usualPerNano += ((double) count / (double) nanos - usualPerNano) / Math.max(1, calmReviews);
      usualOpen += ((double) open - usualOpen) / Math.max(1, calmReviews);
      owed = 0;
      mayOwe = 0;
      calmNanos = nowNanos;
      return count > 0;
    }
    owed = Math.max(0, owed + usual - (double) count);
    mayOwe -= LEAST_GAIN * usual;
    boolean stalled =
        (paused || count < STALLED_SHARE * usual) && owed < usualPerNano * LONGEST_STALL_NANOS;
    if (stalled || (owed > 0 && owed < mayOwe)) {
      excusedNanos = nowNanos;
    }
    if (stalled || nowNanos - calmNanos < OverloadDetector.STANDING_NANOS) {
      mayOwe = Math.max(mayOwe, owed);
    }
    return true;
  }
}
