package keystone.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides one loop's <em>period</em>, in which it syncs once, and usually sends each peer one
 * packet ({@link PacketGap}). It takes three turns in that time, and sleeps between them, deaf to
 * sockets. It reads no clock, and is for its loop's thread only.
 *
 * <p>Only a process that serves clients can tell what a hold costs ({@link ClientPatience}). The
 * loops that it sends to are told its period, and follow.
 *
 * <p>See journal/pacing.md and journal/packet-gaps.md.
 */
public final class Pacer {
  /** A longer one saves few more wake-ups and syncs, and a write waits for several. */
  public static final long MAX_PERIOD_NANOS = MILLISECONDS.toNanos(3);

  /** No batch waits for longer, since a traversal has 50 ms for four hops. */
  static final long MAX_GAP_NANOS = 3 * MAX_PERIOD_NANOS;

  /** Periods are multiples of this, so that they seldom change. A shorter one saves nothing. */
  static final long STEP_NANOS = MAX_PERIOD_NANOS / 5;

  private static final long REVIEW_NANOS = 7 * MAX_PERIOD_NANOS;

  /** What is older than this is mostly forgotten, and no one request counts for longer. */
  static final long MEMORY_NANOS = 10 * REVIEW_NANOS;

  /** A wake-up is cheaper than a sync, or than a packet to every peer. */
  private static final int TURNS_PER_PERIOD = 3;

  private final long originNanos;
  private ClientPatience clients;
  private long reviewedNanos;
  private long bearableNanos;
  private long turnNanos;

  // Since the last review.
  private int requests;
  private double patienceNanos;
  private long heardNanos;
  private int heard;

  private volatile long periodNanos;

  public Pacer(long nowNanos) {
    originNanos = nowNanos;
    reviewedNanos = nowNanos;
    clients = new ClientPatience(nowNanos);
  }

  /** Counts this loop's clients with another's, of the same process, from now on. */
  public void shareClientsOf(Pacer first) {
    clients = first.clients;
  }

  /**
   * Notes a client's request.
   *
   * @param busyNanos how long the connection waited for its last answer
   * @param idleNanos how long it has been quiet since
   */
  public void requested(long busyNanos, long idleNanos) {
    requests++;
    patienceNanos += ClientPatience.of(busyNanos, idleNanos);
  }

  /** Notes the period of a loop that has sent this one work. */
  public void follow(long senderPeriodNanos) {
    if (senderPeriodNanos > 0) {
      heardNanos += Math.min(senderPeriodNanos, MAX_PERIOD_NANOS);
      heard++;
    }
  }

  /** Notes that a turn has ended, and returns how long to sleep unless a timer is due sooner. */
  public long holdNanos(long beganNanos, long nowNanos) {
    if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
      review(nowNanos);
    }
    return turnNanos == 0 ? 0 : Math.max(0, turnAtOrAfter(beganNanos + 1) - nowNanos);
  }

  /** Zero for a loop that holds nothing back. Any thread may call. */
  public long periodNanos() {
    return periodNanos;
  }

  /** The time to set a frequent timer for, so that it needs no wake-up of its own. */
  public long turnAtOrAfter(long atNanos) {
    return roundUp(atNanos, turnNanos);
  }

  /** The delay to give a timer. One that is no shorter than the longest period waits for a turn. */
  public long timerDelayNanos(long delayNanos, long nowNanos) {
    if (delayNanos < MAX_PERIOD_NANOS) {
      return delayNanos;
    }
    // A caller that aimed at a turn read the clock a moment ago, and must not miss that turn.
    return Math.max(delayNanos, turnAtOrAfter(nowNanos + delayNanos - STEP_NANOS / 8) - nowNanos);
  }

  /** The earliest time for what is done once in a period, and was last done at this time. */
  public long periodAfter(long lastNanos) {
    return periodNanos == 0 ? lastNanos : roundUp(lastNanos + 1, periodNanos);
  }

  /** The same for another gap, as nearly as whole turns and the clients' patience allow. */
  long gapAfter(long lastNanos, long gapNanos) {
    if (periodNanos == 0) {
      return lastNanos;
    }
    long allowedNanos = Math.min(gapNanos, Math.max(periodNanos, bearableNanos));
    return roundUp(
        lastNanos + 1, Math.max(1, (allowedNanos + turnNanos / 2) / turnNanos) * turnNanos);
  }

  private long roundUp(long atNanos, long gridNanos) {
    return gridNanos == 0 ? atNanos : atNanos + Math.floorMod(originNanos - atNanos, gridNanos);
  }

  private void review(long nowNanos) {
    if (nowNanos - reviewedNanos > MEMORY_NANOS) {
      forgetSinceReview();
    }
    bearableNanos = clients.add(requests, patienceNanos, nowNanos);
    long own = Math.min(bearableNanos, MAX_PERIOD_NANOS);
    // Rounded to the nearest, so that one sender's shorter period does not take a step off.
    long senders = heard == 0 ? 0 : heardNanos / heard + STEP_NANOS / 2 - 1;
    periodNanos = Math.max(own, senders) / STEP_NANOS * STEP_NANOS;
    turnNanos = periodNanos / TURNS_PER_PERIOD;
    reviewedNanos = nowNanos;
    forgetSinceReview();
  }

  private void forgetSinceReview() {
    requests = 0;
    patienceNanos = 0;
    heardNanos = 0;
    heard = 0;
  }
}
