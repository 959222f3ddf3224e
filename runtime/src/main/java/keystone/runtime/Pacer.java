package keystone.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides one loop's <em>period</em>. A loop that has run out of work sleeps until its period ends,
 * deaf to sockets, so that whatever arrives meanwhile shares one wake-up, one packet to each peer,
 * one tick and one sync. It reads no clock, and is for its loop's thread only.
 *
 * <p>Only a loop that serves clients can tell what a hold costs. A client that waits for each
 * answer before it asks again pays for it in throughput, and no rate tells such clients from a
 * pool's. So the period is a part of the time that the clients themselves leave between requests,
 * and is zero while they are few. It is also no longer than is needed to make a turn's wake-up and
 * packets cheap. The loops that it sends to are told its period, and follow.
 *
 * <p>See journal/pacing.md.
 */
public final class Pacer {
  /** No hold or gap is longer, or it would use up the margins by which peers are judged. */
  public static final long MAX_PERIOD_NANOS = MILLISECONDS.toNanos(4);

  /** Periods are multiples of this, so that they seldom change. A shorter sleep saves nothing. */
  private static final long STEP_NANOS = MAX_PERIOD_NANOS / 16;

  private static final long REVIEW_NANOS = 5 * MAX_PERIOD_NANOS;

  /** What is older than this is mostly forgotten, and no one request counts for longer. */
  private static final long MEMORY_NANOS = 10 * REVIEW_NANOS;

  /** A request waits for two or three periods in all, so this adds about what its client idled. */
  private static final double IDLE_SHARE = 1 / 2.0;

  /** And this adds a quarter to its latency. */
  private static final double BUSY_SHARE = 1 / 16.0;

  /** A hold must gather more than this many requests to be worth making. */
  private static final int FEW_REQUESTS = 6;

  /**
   * Waiting grows with the period, and overhead falls with it. So the best is the geometric mean of
   * a turn's overhead and a constant: this one gives 2 ms for 125 µs, and 4 ms for 500.
   */
  private static final double TRADE_NANOS = 8.0 * MAX_PERIOD_NANOS;

  /** A write is held three times at its proxy, but six times behind it. */
  private static final int FOLLOWER_DIVISOR = 2;

  /** A sync costs as much as several turns. */
  private static final int PERIODS_PER_SYNC = 2;

  private final long originNanos;
  private long reviewedNanos;

  // Sums that fade.
  private double elapsedNanos;
  private double requests;
  private double patienceNanos;
  private double turns;
  private double costNanos;

  // Since the last review.
  private long heardNanos;
  private int heard;

  private long syncGapNanos;
  private volatile long periodNanos;
  private volatile long turnCostNanos;

  public Pacer(long nowNanos) {
    originNanos = nowNanos;
    reviewedNanos = nowNanos;
  }

  /**
   * Notes a client's request.
   *
   * @param loops how many loops share such clients, so that this request stands for as many
   * @param busyNanos how long the connection waited for its last answer
   * @param idleNanos how long it has been quiet since
   */
  public void requested(int loops, long busyNanos, long idleNanos) {
    requests += loops;
    patienceNanos +=
        loops
            * (BUSY_SHARE * (double) Math.min(busyNanos, MEMORY_NANOS)
                + IDLE_SHARE * (double) Math.min(idleNanos, MEMORY_NANOS));
  }

  /** Notes the period of a loop that has sent this one work. */
  public void follow(long senderPeriodNanos) {
    if (senderPeriodNanos > 0) {
      heardNanos += Math.min(senderPeriodNanos, MAX_PERIOD_NANOS);
      heard++;
    }
  }

  /** Notes time that went on waking up, or on packets that a longer turn would have shared. */
  public void paid(long nanos) {
    costNanos += (double) nanos;
  }

  /** Notes that a turn has ended, and returns how long to sleep unless a timer is due sooner. */
  public long holdNanos(long beganNanos, long nowNanos) {
    turns++;
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
      review(nowNanos - reviewedNanos);
      reviewedNanos = nowNanos;
    }
    return periodNanos == 0 ? 0 : Math.max(0, turnAtOrAfter(beganNanos + 1) - nowNanos);
  }

  /** Zero for a loop that holds nothing back. Any thread may call. */
  public long periodNanos() {
    return periodNanos;
  }

  /** What a turn's wake-up and packets have lately cost. Any thread may call. */
  public long turnCostNanos() {
    return turnCostNanos;
  }

  /** The time to set a frequent timer for, so that it needs no wake-up of its own. */
  public long turnAtOrAfter(long atNanos) {
    long period = periodNanos;
    return period == 0 ? atNanos : atNanos + Math.floorMod(originNanos - atNanos, period);
  }

  /**
   * The delay to give a timer. One that is no shorter than the longest period waits for a turn,
   * since a wake-up of its own would also send a packet to every peer.
   */
  public long timerDelayNanos(long delayNanos, long nowNanos) {
    if (delayNanos < MAX_PERIOD_NANOS) {
      return delayNanos;
    }
    // A caller that aimed at a turn read the clock a moment ago, and must not miss that turn.
    return Math.max(delayNanos, turnAtOrAfter(nowNanos + delayNanos - STEP_NANOS / 4) - nowNanos);
  }

  /** The earliest time for a sync, here or at a peer, after one that began at this time. */
  public long syncAfter(long lastNanos) {
    long period = periodNanos;
    return period == 0
        ? lastNanos
        : turnAtOrAfter(lastNanos + 1) + (Math.max(1, syncGapNanos / period) - 1) * period;
  }

  private void review(long sinceNanos) {
    elapsedNanos += (double) sinceNanos;
    turnCostNanos = (long) (costNanos / turns);
    long own = ownPeriodNanos();
    long senders = heard == 0 || sinceNanos > MEMORY_NANOS ? 0 : heardNanos / heard;
    periodNanos = Math.max(own, senders / FOLLOWER_DIVISOR) / STEP_NANOS * STEP_NANOS;
    syncGapNanos = Math.min(PERIODS_PER_SYNC * Math.max(own, senders), MAX_PERIOD_NANOS);
    heardNanos = 0;
    heard = 0;
    double kept = StrictMath.exp(-(double) sinceNanos / MEMORY_NANOS);
    elapsedNanos *= kept;
    requests *= kept;
    patienceNanos *= kept;
    turns *= kept;
    costNanos *= kept;
  }

  private long ownPeriodNanos() {
    if (requests < 1) {
      return 0;
    }
    double bearable = Math.min(patienceNanos / requests, (double) MAX_PERIOD_NANOS);
    double worthwhile = bearable - FEW_REQUESTS * elapsedNanos / requests;
    return (long)
        Math.max(0, Math.min(worthwhile, Math.sqrt(TRADE_NANOS * (double) turnCostNanos)));
  }
}
