package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many statements one loop runs at once.
 *
 * <p>A statement counts while it waits for hops, so the right number depends on the network and the
 * nodes. It is the number at which waits would be a few times the least that they have lately been,
 * if they grew in step with it. So however long the waits are, it rises until they do grow.
 *
 * <p>A lasting overload would make its own waits the least. So while a queue stands, a brief
 * <em>probe</em> runs far fewer, and shows the waits without the crowd. Probes go by the time of
 * day, since that crowd is made by all loops of all proxies together.
 */
final class ConcurrencyLimit {
  private static final int FIRST = 64;
  private static final int LEAST = 8;

  /** Any shorter mean wait counts as this, since a few times as long is still on time. */
  private static final double SHORT_NANOS = 12e6;

  private static final double WAIT_PER_LEAST = 2.5;

  /** More than {@link #WAIT_PER_LEAST}, so that probes bring down a limit which is too high. */
  private static final int PLACES_PER_PROBED = 4;

  /** So that one lucky round is not the measure for ever. */
  private static final double LEAST_RISE_A_ROUND = 1.015;

  /** A probe that other loops have missed still meets their crowd. */
  private static final double LEAST_RISE_A_PROBE = 1.5;

  /** One slow round may be chance. Each that follows it may cut deeper. */
  private static final double FIRST_CUT = 0.85;

  private static final int LEAST_STEPS = 32;
  private static final int LEAST_ROUNDS_A_CYCLE = 8;
  private static final long LEAST_CYCLE_MILLIS = 1_024;

  /** What a round is for. It lasts about as long as a wait. */
  private enum Round {
    USUAL,
    DRAIN,
    MEASURE,
    REFILL
  }

  private final int most;
  private double limit;
  private double leastWaitNanos = Double.POSITIVE_INFINITY;
  private double lastWaitNanos;
  private double cut = FIRST_CUT;
  private Round round = Round.USUAL;
  private long roundMillis = roundMillisFor(0);
  private long roundStartMillis;
  private boolean queueStands;

  // Of the current round.
  private int steps;
  private long waitedNanos;
  private long places;
  private boolean emptied;
  private boolean queued;
  private boolean refused;

  ConcurrencyLimit(int most) {
    this.most = most;
    this.limit = Math.min(most, FIRST);
  }

  int limit() {
    return isProbing() ? Math.ceilDiv((int) limit, PLACES_PER_PROBED) : (int) limit;
  }

  boolean isProbing() {
    return round == Round.DRAIN || round == Round.MEASURE;
  }

  void noteRefusal() {
    refused = true;
  }

  /** Call it, and {@link #advance}, every few milliseconds while statements queue or it probes. */
  void noteQueue(boolean isEmpty) {
    queued = true;
    emptied = emptied || isEmpty;
  }

  /**
   * Takes how long a statement, with its commit, waited for others once it was running, and how
   * many others run. Returns whether it is time to {@link #advance}.
   */
  boolean noteStep(long nanos, int running) {
    // One very long statement says nothing of the others.
    waitedNanos += Math.clamp(nanos, 1, MILLISECONDS.toNanos(cycleMillis()));
    places += Math.min(running + 1, limit());
    return ++steps % LEAST_STEPS == 0;
  }

  void advance(long epochMillis) {
    boolean probes =
        round == Round.USUAL
            && queueStands
            && lastWaitNanos > SHORT_NANOS
            && epochMillis / cycleMillis() != roundStartMillis / cycleMillis();
    boolean ended =
        epochMillis / roundMillis != roundStartMillis / roundMillis
            && (steps >= LEAST_STEPS || round != Round.USUAL);
    if (ended) {
      endRound();
    }
    if (probes) {
      round = Round.DRAIN;
    }
    if (ended || probes) {
      roundStartMillis = epochMillis;
      steps = 0;
      waitedNanos = 0;
      places = 0;
      emptied = false;
      queued = false;
      refused = false;
    }
  }

  private void endRound() {
    double waitNanos = steps == 0 ? lastWaitNanos : (double) waitedNanos / steps;
    round =
        switch (round) {
          case USUAL -> {
            review(waitNanos);
            yield Round.USUAL;
          }
          case DRAIN -> Round.MEASURE;
          case MEASURE -> {
            leastWaitNanos =
                limit <= LEAST
                    ? waitNanos
                    : Math.min(waitNanos, LEAST_RISE_A_PROBE * leastWaitNanos);
            yield Round.REFILL;
          }
          case REFILL -> Round.USUAL;
        };
  }

  /** A stall alone never lowers it, since the queue that a stall leaves must be worked off. */
  private void review(double waitNanos) {
    leastWaitNanos =
        Math.max(SHORT_NANOS, Math.min(waitNanos, LEAST_RISE_A_ROUND * leastWaitNanos));
    double allowedNanos = WAIT_PER_LEAST * leastWaitNanos;
    cut = waitNanos > allowedNanos && lastWaitNanos > allowedNanos ? FIRST_CUT * cut : FIRST_CUT;
    double floor = queued && !refused ? limit : Math.max(cut * limit, refused ? LEAST : FIRST);
    limit = Math.min(most, Math.max(floor, allowedNanos / waitNanos * (double) places / steps));
    lastWaitNanos = waitNanos;
    queueStands = refused || (queued && !emptied);
    roundMillis = roundMillisFor((long) waitNanos);
  }

  private long cycleMillis() {
    return Math.max(LEAST_CYCLE_MILLIS, LEAST_ROUNDS_A_CYCLE * roundMillis);
  }

  /** A power of two, so that loops with unlike waits still probe together. */
  private static long roundMillisFor(long waitNanos) {
    return Math.max(
        LEAST_CYCLE_MILLIS / 16, 2 * Long.highestOneBit(waitNanos / MILLISECONDS.toNanos(1)));
  }
}
