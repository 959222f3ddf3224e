package keystone.wire.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The numbers by which peers are judged. Each is a time or a ratio, and none a count of nodes or
 * events, so they mean the same in a cluster of any size. They affect only speed.
 */
public final class Thresholds {
  /** The lateness that is not worth a hedge, which is cheap. A traversal has 50 ms in all. */
  public static final long READ_MARGIN_NANOS = MILLISECONDS.toNanos(6);

  /** The same for a complaint: over most collections, and little enough for an onset of 100 ms. */
  public static final long WRITE_MARGIN_NANOS = MILLISECONDS.toNanos(25);

  /**
   * Stand-ins are cold for a second or two, and every partition has two new terms and a join. That
   * work makes its peers late in their turn.
   */
  public static final Remedy BENCHING =
      new Remedy(
          SECONDS.toNanos(2),
          1200,
          WRITE_MARGIN_NANOS,
          MILLISECONDS.toNanos(1500),
          MINUTES.toNanos(2));

  /**
   * A new leader runs uncompiled, and has to learn the cluster's loads and lapses. But every query
   * waits for a late one, so margin, patience and election together must take under 100 ms.
   */
  public static final Remedy ELECTION =
      new Remedy(MILLISECONDS.toNanos(500), 30, 0, MILLISECONDS.toNanos(45), MINUTES.toNanos(5));

  /** A lasting fault weighs this much however many peers there are. */
  static final int LEAST_FAULT_WEIGHT = 10;

  /** A heartbeat and a half. Signs of trouble that are closer together have one cause. */
  public static final long TOGETHER_NANOS = MILLISECONDS.toNanos(150);

  /** A storage node that sends no heartbeat for this long is suspected. */
  public static final long SILENCE_NANOS = MILLISECONDS.toNanos(500);

  /** What a process gets that is starting, or short of cores. Well under a client's 5 s. */
  public static final long LONG_SILENCE_NANOS = SECONDS.toNanos(2);

  /** How long a slow peer must be well before it is used again, unless it has relapsed. */
  public static final long HOLD_NANOS = MILLISECONDS.toNanos(500);

  /** For this long, trouble counts as recent. */
  public static final long RECENT_NANOS = SECONDS.toNanos(15);

  /** How long a peer that lags is relieved of work, unless it has relapsed. */
  static final long RELIEF_NANOS = MINUTES.toNanos(1);

  /** One peer in this many may be, which gives the others a fifth more. */
  static final int PEERS_PER_RELIEVED_ONE = 6;

  /** One part in this many is a small share, of a group's peers or of one peer's time. */
  static final int FEW = 8;

  /** A peer stands out if it is this many times as bad as most. */
  public static final int STANDING_OUT = 4;

  /**
   * A way to get round a late peer that is too dear to take for every lapse.
   *
   * @param costNanos the lapse that does as much harm as taking it does
   * @param faultWeight how many times over it counts that a lasting fault has to wait for it. That
   *     is divided among the peers, since each of many holds up less of the work
   * @param leastPatienceNanos a shorter lapse is waited out even if it is the first
   * @param mostPatienceNanos no lapse is waited out for longer
   * @param memoryNanos for how long a lapse shows what the next will be like
   */
  public record Remedy(
      long costNanos,
      int faultWeight,
      long leastPatienceNanos,
      long mostPatienceNanos,
      long memoryNanos) {}

  private Thresholds() {}
}
