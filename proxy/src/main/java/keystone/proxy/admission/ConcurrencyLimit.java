package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/**
 * How many statements one loop runs at once.
 *
 * <p>A statement counts while it waits for hops, so the right number depends on the network and the
 * nodes, and is found by feedback. It rises while statements queue and those that run are quick. In
 * an overload it falls while they are slow. A stall alone never lowers it, since the queue that a
 * stall leaves must be worked off.
 *
 * <p>Statements may also be slow by nature, as with many hops over a long network. Cuts that do not
 * shorten the waits show that. They are undone, and such waits no longer count as slow. Cuts are
 * also undone if the waits leap up or down by themselves, since they then have another cause.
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

  /**
   * Statements that wait for each other have a tail within this of their median. A longer one comes
   * from stalls, as on busy cores, and fewer at once would only leave the time between those
   * unused.
   */
  private static final int TAIL_PER_MEDIAN = 2;

  /** How far above their natural length waits may be, before they count as slow. */
  private static final double NATURAL_MARGIN = 1.5;

  /** Halving the limit has helped if the waits fell to this part. */
  private static final double HELPED = 0.75;

  /** From one review to the next, waits that only the limit governs vary by less than this. */
  private static final double LEAP = 1.5;

  /** The least limit leaves no cut to judge, so this often it is doubled, and halved again. */
  private static final int REVIEWS_PER_TRIAL = 20;

  private static final double CUT = 0.9;
  private static final double RISE = 1.25;
  private static final double OVERLOADED_RISE = 1.02;

  private final int most;
  private double limit;
  private int steps;
  private final long[] waitsNanos = new long[STEPS_PER_REVIEW];
  private long naturalNanos;

  // Where the cuts that have yet to be judged began. The limit is 0 if there are none.
  private double limitBeforeCuts;
  private long waitBeforeCutsNanos;

  // As of the last review.
  private double lastLimit;
  private long lastWaitNanos;

  private long reviewsAtLeast;
  private boolean onTrial;

  private boolean queued;
  private boolean refused;

  ConcurrencyLimit(int most) {
    this.most = most;
    this.limit = Math.min(most, FIRST);
    this.lastLimit = limit;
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
    waitsNanos[steps++] = waitedNanos;
    if (steps == STEPS_PER_REVIEW) {
      Arrays.sort(waitsNanos);
      long tailNanos = waitsNanos[STEPS_PER_REVIEW - 1 - SLOW_STEPS_ALLOWED];
      review(Math.max(0, Math.min(tailNanos, TAIL_PER_MEDIAN * waitsNanos[STEPS_PER_REVIEW / 2])));
      steps = 0;
      queued = false;
      refused = false;
    }
  }

  private void review(long waitNanos) {
    boolean leapt = hasLeapt(waitNanos);
    lastWaitNanos = waitNanos;
    lastLimit = limit;
    naturalNanos = Math.min(naturalNanos, waitNanos);
    if (waitNanos <= Math.max(SLOW_NANOS, (long) (NATURAL_MARGIN * (double) naturalNanos))) {
      limitBeforeCuts = 0;
      onTrial = false;
      boolean nearlySlow = waitNanos > SLOW_NANOS / 2;
      scale(refused && nearlySlow ? OVERLOADED_RISE : refused || queued ? RISE : 1);
    } else if (leapt) {
      onTrial = false;
      undoCuts(Math.max(limit, Math.min(most, FIRST)));
    } else if (refused) {
      cutOrUndo(waitNanos);
    }
  }

  /** Whether the waits have changed by much more than the last change of the limit explains. */
  private boolean hasLeapt(long waitNanos) {
    double change = (double) waitNanos / (double) lastWaitNanos;
    double explained = limit / lastLimit;
    return change > LEAP * Math.max(1, explained) || change < Math.min(1, explained) / LEAP;
  }

  private void cutOrUndo(long waitNanos) {
    boolean halved = limit <= limitBeforeCuts / 2;
    if (halved && (double) waitNanos > HELPED * (double) waitBeforeCutsNanos) {
      naturalNanos = waitNanos;
      undoCuts(limit);
    } else if (limit <= LEAST) {
      limitBeforeCuts = 0;
      onTrial = ++reviewsAtLeast % REVIEWS_PER_TRIAL == 0;
      scale(onTrial ? 2 : 1);
    } else {
      if (halved || limitBeforeCuts == 0) {
        limitBeforeCuts = limit;
        waitBeforeCutsNanos = waitNanos;
      }
      scale(onTrial ? 0.5 : CUT);
      onTrial = false;
    }
  }

  private void undoCuts(double leastLimit) {
    limit = Math.max(limitBeforeCuts, leastLimit);
    limitBeforeCuts = 0;
  }

  private void scale(double factor) {
    limit = Math.clamp(limit * factor, Math.min(LEAST, most), most);
  }
}
