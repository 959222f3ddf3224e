package keystone.wire.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/**
 * Whether this process keeps having to wait for a core, as its own late timers show (P10d).
 *
 * <p>If so, its peers most likely share its machine or its load, and are late whenever they have
 * some work to do. Replacing one would give all of them more. So it blames another only after
 * {@link Thresholds#LONG_SILENCE_NANOS}. Each process knows this of itself, so no election can lose
 * it.
 */
public final class CoreShortage {

  /** What the collectors aim to stay under. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(10);

  private static final int REMEMBERED_TIMERS = 32;

  /** So many late timers are overlooked, since a collection or two is no shortage. */
  private static final int HICCUPS = 2;

  /**
   * The arrears of a peer that is merely busier come and go. This leaves room for one that is late
   * half of the time, for up to a second, while this process waits for 25 ms.
   */
  private static final int OWN_DELAYS_IN_ARREARS = 200;

  /** A ring. */
  private final long[] delaysNanos = new long[REMEMBERED_TIMERS];

  private int next;
  private long delayNanos;
  private long untilNanos;
  private boolean on;

  /** Takes how late a timer has fired. Call it about ten times a second. */
  public void note(long lateNanos, long nowNanos) {
    delaysNanos[next] = Math.max(0, lateNanos);
    next = (next + 1) % REMEMBERED_TIMERS;
    delayNanos = Arrays.stream(delaysNanos).sorted().toArray()[REMEMBERED_TIMERS - 1 - HICCUPS];
    if (delayNanos > LATE_NANOS) {
      on = true;
      // A starved process is on time for a while by luck.
      untilNanos = nowNanos + Thresholds.RECENT_NANOS;
    }
    on = on && nowNanos - untilNanos < 0;
  }

  public boolean isOn() {
    return on;
  }

  /** How long this process has lately had to wait to be run, more than a couple of times. */
  public long delayNanos() {
    return delayNanos;
  }

  /** How long to wait before blaming another, given how long that is with cores to spare. */
  public long patienceNanos(long usualNanos) {
    return on ? Math.max(usualNanos, Thresholds.LONG_SILENCE_NANOS) : usualNanos;
  }

  /**
   * The {@link PeerHealth#arrearsNanos} that no shortage explains. In a deep one, that is more than
   * any peer can have.
   */
  public long inexcusableArrearsNanos() {
    return Thresholds.LONG_SILENCE_NANOS + OWN_DELAYS_IN_ARREARS * delayNanos;
  }
}
