package keystone.blob.schedule;

import java.util.concurrent.TimeUnit;

/**
 * When to send a slow read a second time: once it has outlasted nine in ten, and for no more than
 * about one read in seven, so that hedges cannot turn a slow store into an overloaded one. That
 * comes too late for a lookup, which has only about two median reads of time, so it does not wait.
 *
 * <p>A second request escapes the store's tail, but not its queue, which it lengthens. So both
 * kinds thin out once that queue is long, whichever nodes have filled it.
 */
final class Hedging {
  private static final double QUANTILE = 0.9;
  private static final double STEP = 0.05;
  private static final double EARNED_PER_READ = 0.15;
  private static final double MAX_SAVED = 64;
  private static final double MIN_DELAY_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(10);

  /** A lookup is sent this many times at once, and the first answer wins. */
  private static final int TIED_COPIES = 3;

  /** A store whose tail is shorter than this is not worth the requests. */
  private static final double TIE_ABOVE_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(25);

  /** Beyond this, lookups are the load rather than the exception, and copies would only queue. */
  private static final int MAX_TIED_IN_FLIGHT = 96;

  /** Behind this queue, no copy brings a lookup in on time. */
  private static final long FULL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final int STEPS_TO_ALL = 100;

  private final Share share;
  private double copiesDue;
  private double delayNanos = (double) TimeUnit.MILLISECONDS.toNanos(80);
  private double saved;

  Hedging(StoreQueue queue) {
    share = new Share(queue, FULL_NANOS, STEPS_TO_ALL);
  }

  /** Steps up and down in the ratio that balances at the quantile. */
  void observe(long latencyNanos, long nowNanos) {
    double step = latencyNanos > delayNanos ? QUANTILE : QUANTILE - 1;
    delayNanos = Math.max(MIN_DELAY_NANOS, delayNanos * (1 + STEP * step));
    saved = Math.min(MAX_SAVED, saved + EARNED_PER_READ * share.get(nowNanos));
  }

  int copiesOfLookup(int lookupsInFlight, long nowNanos) {
    if (delayNanos <= TIE_ABOVE_NANOS || lookupsInFlight > MAX_TIED_IN_FLIGHT) {
      return 1;
    }
    copiesDue = copiesDue % 1 + (TIED_COPIES - 1) * share.get(nowNanos);
    return 1 + (int) copiesDue;
  }

  boolean tryHedge(long waitedNanos) {
    if (waitedNanos < delayNanos || saved < 1) {
      return false;
    }
    saved--;
    return true;
  }
}
