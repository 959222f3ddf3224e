package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many statements one loop runs at once.
 *
 * <p>A statement counts while it waits for hops, so the right number depends on the network and the
 * nodes, and is found by feedback. It rises while statements queue and those that run are quick. In
 * an overload it falls while they are slow. A stall alone never lowers it, since the queue that a
 * stall leaves must be worked off.
 */
final class ConcurrencyLimit {
  private static final int FIRST = 64;
  private static final int LEAST = 8;

  /** A statement that has waited this long once running will hardly be answered within 50 ms. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(36);

  private static final int STEPS_PER_REVIEW = 250;

  /**
   * Too many at once make most statements slow. A few are slow at any load, for a cold key or a
   * late node, and refusing others would not help them.
   */
  private static final int SLOW_STEPS_ALLOWED = STEPS_PER_REVIEW / 10;

  private static final double CUT = 0.9;
  private static final double RISE = 1.25;
  private static final double OVERLOADED_RISE = 1.02;

  private final int most;
  private double limit;
  private int steps;
  private int slowSteps;
  private boolean queued;
  private boolean refused;

  ConcurrencyLimit(int most) {
    this.most = most;
    this.limit = Math.min(most, FIRST);
  }

  int limit() {
    return (int) limit;
  }

  void noteQueued() {
    queued = true;
  }

  void noteRefusal() {
    refused = true;
  }

  /** Takes how long a statement, with its commit, waited for others once it was running. */
  void noteStep(long waitedNanos) {
    slowSteps += waitedNanos > SLOW_NANOS ? 1 : 0;
    if (++steps == STEPS_PER_REVIEW) {
      limit = Math.clamp(limit * factor(), Math.min(LEAST, most), most);
      steps = 0;
      slowSteps = 0;
      queued = false;
      refused = false;
    }
  }

  private double factor() {
    if (slowSteps > SLOW_STEPS_ALLOWED) {
      return refused ? CUT : 1;
    }
    return refused ? OVERLOADED_RISE : queued ? RISE : 1;
  }
}
