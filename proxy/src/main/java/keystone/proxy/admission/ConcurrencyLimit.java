package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.LongSupplier;

/**
 * How many statements each loop of a proxy runs at once. Thread-safe.
 *
 * <p>A statement counts while it waits for hops, so the right number depends on the network and the
 * nodes. It is the number at which waits would be a few times the least that they have lately been,
 * if they grew in step with it. So however long the waits are, it rises until they do grow.
 *
 * <p>It follows the best throughput of the last seconds, and so falls slowly. Waits also grow for
 * reasons that fewer statements would not cure, and fewer make smaller batches, which cost more.
 *
 * <p>A lasting overload would make its own waits the least. So while a queue stands, a brief
 * <em>probe</em> runs far fewer, and shows the waits without the crowd. Probes go by the time of
 * day, since that crowd is made by all loops of all proxies together.
 */
final class ConcurrencyLimit {
  static final int FIRST = 64;
  private static final int LEAST = 8;

  /** Any shorter mean wait counts as this, since a few times as long is still on time. */
  static final double SHORT_NANOS = 12e6;

  /**
   * Only a probe makes the least wait longer than this. Otherwise an overload that has all of its
   * clients' connections running, and so no queue, would pass for a slow network.
   */
  private static final double LONGEST_UNPROBED_NANOS = 50e6;

  private static final double WAIT_PER_LEAST = 2.5;

  /** More than {@link #WAIT_PER_LEAST}, so that probes bring down a limit which is too high. */
  private static final int PLACES_PER_PROBED = 4;

  /** So that one lucky round is not the measure for ever. */
  private static final double LEAST_RISE_A_ROUND = 1.015;

  /** A probe that other loops have missed still meets their crowd. */
  private static final double LEAST_RISE_A_PROBE = 2;

  private static final double HALVING_MILLIS = 1_500;

  /** A probe costs throughput, so there is one in each cycle only while waits are far too long. */
  private static final int CYCLES_A_PROBE = 4;

  private static final double CROWDED = 0.6 * WAIT_PER_LEAST;
  private static final double FAR_TOO_LONG = 1.5 * WAIT_PER_LEAST;

  private static final int LEAST_STEPS = 32;
  private static final int LEAST_ROUNDS_A_CYCLE = 8;
  static final long LEAST_CYCLE_MILLIS = 1_024;

  /** What a round is for. It lasts about as long as a wait. */
  private enum Round {
    USUAL,
    DRAIN,
    MEASURE,
    REFILL
  }

  private final int most;
  private final LongReadPace longReads = new LongReadPace();
  private volatile int current;
  private double limit;
  private double leastWaitNanos = Double.POSITIVE_INFINITY;
  private volatile double lastWaitNanos;
  private volatile Round round = Round.USUAL;
  private volatile long roundMillis = roundMillisFor(0);
  private long roundStartMillis;
  private volatile long probeStartMillis;
  private boolean queueStands;
  private boolean crowdProven;

  // Of the current round.
  private Sample sample = new Sample();

  /** What one loop, or all, have seen in some time. Not thread-safe. */
  static final class Sample {
    private int steps;
    private long waitedNanos;
    private long places;
    private boolean emptied;
    private boolean queued;
    private boolean refused;

    void noteRefusal() {
      refused = true;
    }

    /** Call it, and report, every few milliseconds while statements queue or a probe runs. */
    void noteQueue(boolean isEmpty) {
      queued = true;
      emptied = emptied || isEmpty;
    }

    private void add(Sample other) {
      steps += other.steps;
      waitedNanos += other.waitedNanos;
      places += other.places;
      emptied |= other.emptied;
      queued |= other.queued;
      refused |= other.refused;
    }
  }

  ConcurrencyLimit(int most) {
    this.most = most;
    this.limit = Math.min(most, FIRST);
    current = (int) limit;
  }

  int limit() {
    return current;
  }

  LongReadPace longReads() {
    return longReads;
  }

  boolean isProbing() {
    return round == Round.DRAIN || round == Round.MEASURE;
  }

  /**
   * Takes how long a statement, with its commit, waited for others once it was running, and how
   * many others run. Returns whether it is time to {@link #report}.
   */
  boolean noteStep(Sample own, long nanos, int running, LongSupplier epochMillis) {
    if (isProbing() && epochMillis.getAsLong() - NANOSECONDS.toMillis(nanos) < probeStartMillis) {
      // It met the crowd, and a probe has few others to outweigh it.
      return false;
    }
    // One very long statement says nothing of the others.
    own.waitedNanos += Math.clamp(nanos, 1, MILLISECONDS.toNanos(cycleMillis()));
    own.places += Math.min(running + 1, limit());
    return ++own.steps >= LEAST_STEPS;
  }

  synchronized void report(Sample own, long epochMillis) {
    sample.add(own);
    long probeMillis =
        cycleMillis() * (lastWaitNanos > FAR_TOO_LONG * leastWaitNanos ? 1 : CYCLES_A_PROBE);
    boolean probes =
        round == Round.USUAL
            && (queueStands || isCrowded())
            && lastWaitNanos > SHORT_NANOS
            && epochMillis / probeMillis != roundStartMillis / probeMillis;
    // Waits that have become far shorter must not sit out the long rounds of a probe.
    long millis =
        sample.steps < LEAST_STEPS
            ? roundMillis
            : Math.min(roundMillis, 2 * roundMillisFor(sample.waitedNanos / sample.steps));
    boolean ended =
        epochMillis / millis != roundStartMillis / millis
            && (sample.steps >= LEAST_STEPS || round != Round.USUAL);
    if (ended) {
      endRound(epochMillis);
    }
    if (probes) {
      probeStartMillis = epochMillis;
      round = Round.DRAIN;
    }
    if (ended || probes) {
      roundStartMillis = epochMillis;
      sample = new Sample();
      current = isProbing() ? Math.ceilDiv((int) limit, PLACES_PER_PROBED) : (int) limit;
    }
  }

  /** Such a proxy joins a probe even if it has no queue, or it would spoil those of the others. */
  private boolean isCrowded() {
    return lastWaitNanos > Math.max(WAIT_PER_LEAST * SHORT_NANOS, CROWDED * leastWaitNanos);
  }

  private void endRound(long epochMillis) {
    double waitNanos =
        sample.steps == 0 ? lastWaitNanos : (double) sample.waitedNanos / sample.steps;
    round =
        switch (round) {
          case USUAL -> {
            review(waitNanos, epochMillis - roundStartMillis);
            longReads.review(waitNanos, sample.steps, queueStands, roundStartMillis, epochMillis);
            yield Round.USUAL;
          }
          case DRAIN -> Round.MEASURE;
          case MEASURE -> {
            // If it has halved the waits, the crowd was their cause, and no more of it is wanted.
            crowdProven = 2 * waitNanos <= lastWaitNanos;
            double rise = crowdProven ? 1 : LEAST_RISE_A_PROBE;
            leastWaitNanos =
                limit <= LEAST ? waitNanos : Math.min(waitNanos, rise * leastWaitNanos);
            yield Round.REFILL;
          }
          case REFILL -> Round.USUAL;
        };
  }

  /**
   * A queue that is not refused does not lower it, since that queue must be worked off. Proxies
   * that share the nodes scale their limits alike, so only what is added evens them out.
   */
  private void review(double waitNanos, long millis) {
    crowdProven = crowdProven && isCrowded();
    double rise = crowdProven || leastWaitNanos >= LONGEST_UNPROBED_NANOS ? 1 : LEAST_RISE_A_ROUND;
    // In an overload only probes are believed, or each lucky round would undo the last of them.
    double foundNanos =
        sample.refused && Double.isFinite(leastWaitNanos)
            ? leastWaitNanos
            : Math.min(waitNanos, rise * leastWaitNanos);
    leastWaitNanos = Math.max(SHORT_NANOS, foundNanos);
    double allowedNanos = WAIT_PER_LEAST * leastWaitNanos;
    double kept =
        StrictMath.pow(0.5, (double) Math.clamp(millis, 0, cycleMillis()) / HALVING_MILLIS);
    double floor =
        sample.queued && !sample.refused
            ? limit
            : Math.max(kept * limit, sample.refused ? LEAST : FIRST);
    double fitting = allowedNanos / waitNanos * (double) sample.places / sample.steps;
    limit = Math.min(most, Math.max(floor, fitting + Math.sqrt(fitting) / 2));
    lastWaitNanos = waitNanos;
    queueStands = sample.refused || (sample.queued && !sample.emptied);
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
