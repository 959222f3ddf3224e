package keystone.bench.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.SplittableRandom;

/**
 * When each stand-in node is late, as on crowded hosts. It is a function of the node and the time,
 * so all of a node's peers agree.
 *
 * @param lapsesPerMinute each node's short lapses, which are not worth a benching
 * @param benchingsPerMinute each node's lapses that outlast any patience
 */
record Lateness(double lapsesPerMinute, double benchingsPerMinute) {
  static final Lateness NONE = new Lateness(0, 0);

  private static final long SHORT_NANOS = MILLISECONDS.toNanos(75);
  private static final long LONG_NANOS = MILLISECONDS.toNanos(1_700);
  private static final double MINUTE_NANOS = 60e9;

  boolean isLate(int node, long nowNanos) {
    return isInLapse(node, nowNanos, SHORT_NANOS, lapsesPerMinute)
        || isInLapse(node, nowNanos, LONG_NANOS, benchingsPerMinute);
  }

  /** Each node's time is cut into slots of a lapse's length, from an offset of its own. */
  private static boolean isInLapse(int node, long nowNanos, long lengthNanos, double perMinute) {
    long seed = new SplittableRandom(node + lengthNanos).nextLong();
    long slot = Math.floorDiv(nowNanos + Math.floorMod(seed, lengthNanos), lengthNanos);
    return new SplittableRandom(seed + slot).nextDouble() < perMinute * lengthNanos / MINUTE_NANOS;
  }
}
