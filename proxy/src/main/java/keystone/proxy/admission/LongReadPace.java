package keystone.proxy.admission;

import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;

/**
 * Gives a proxy's long reads, such as scans, what its short statements leave over. Thread-safe.
 *
 * <p>Together they may cause so many cores of work, here and in the nodes. That number rises while
 * short statements wait little longer than they usually do, and falls when they wait more. So it
 * follows whatever is scarce, be that cores, disks or the collector. With few short statements,
 * nothing is held back. However many they are, they get no more, but {@linkplain LongReadQueue
 * queue}.
 */
final class LongReadPace {
  /** A read that has caused this much work is no traversal, and yields to those. */
  private static final long LONG_READ_NANOS = 4 * TransactionMeter.LATE_NANOS;

  private static final double FIRST_CORES = 1;
  private static final double LEAST_CORES = 0.25;
  private static final double WAIT_PER_USUAL = 1.3;
  private static final double DEEPEST_CUT = 0.8;
  private static final double STEEPEST_RISE = 1.03;
  private static final double ROUNDS_IN_USUAL = 32;
  private static final int BUSY_STEPS_A_SECOND = 500;

  private final LongReadQueue queue = new LongReadQueue();
  private volatile long headStartNanos = LONG_READ_NANOS;
  private double cores = FIRST_CORES;
  private double usualWaitNanos = ConcurrencyLimit.SHORT_NANOS;
  private double usedCores;
  private long workNanos;
  private long busyUntilMillis;
  private long workingUntilMillis;
  private double freeAtMillis;

  /** Takes the mean wait of the short statements that ended in a round, and whether they queue. */
  synchronized void review(
      double waitNanos, int steps, boolean crowded, long fromMillis, long toMillis) {
    headStartNanos = crowded ? TransactionMeter.LATE_NANOS : LONG_READ_NANOS;
    long memoryMillis = 2 * ConcurrencyLimit.LEAST_CYCLE_MILLIS;
    if (crowded || steps * 1000L >= BUSY_STEPS_A_SECOND * (toMillis - fromMillis)) {
      busyUntilMillis = toMillis + memoryMillis;
    }
    workingUntilMillis = workNanos > 0 ? toMillis + memoryMillis : workingUntilMillis;
    usedCores +=
        ((double) workNanos / 1e6 / (double) Math.max(1, toMillis - fromMillis) - usedCores) / 4;
    workNanos = 0;
    freeAtMillis = Math.min(freeAtMillis, (double) (toMillis + memoryMillis));
    boolean working = toMillis < workingUntilMillis;
    // A wait that is still long at the least pace has another cause.
    if (!crowded && (!working || cores == LEAST_CORES || waitNanos < usualWaitNanos)) {
      double counted =
          Math.clamp(waitNanos, ConcurrencyLimit.SHORT_NANOS, WAIT_PER_USUAL * usualWaitNanos);
      usualWaitNanos += (counted - usualWaitNanos) / ROUNDS_IN_USUAL;
    }
    double most = crowded ? DEEPEST_CUT : STEEPEST_RISE;
    double factor = Math.clamp(WAIT_PER_USUAL * usualWaitNanos / waitNanos, DEEPEST_CUT, most);
    cores =
        working
            ? Math.clamp(cores * factor, LEAST_CORES, Math.max(FIRST_CORES, 2 * usedCores))
            : FIRST_CORES;
  }

  /**
   * The work that a read may cause before it is paced. It is less while short statements queue, or
   * the head starts of many scans that begin together would get those refused.
   */
  long headStartNanos() {
    return headStartNanos;
  }

  synchronized boolean isActive(long epochMillis) {
    return epochMillis < busyUntilMillis;
  }

  /** Holds a long read back until the pace allows for the latest {@code nanos} of its work. */
  void await(Lifeline lifeline, TeamAccount team, long nanos, long totalNanos) {
    queue.inTurn(lifeline, team, nanos, totalNanos, () -> sleepOff(lifeline, nanos));
  }

  private void sleepOff(Lifeline lifeline, long nanos) {
    long epochMillis = lifeline.loop().epochMillis();
    long sleepNanos = isActive(epochMillis) ? spend(nanos, epochMillis) : 0;
    if (sleepNanos > 0) {
      lifeline.sleep(Stage.ADMISSION, sleepNanos);
    }
  }

  /** Counts work that a long read has caused, and returns for how long it must now sleep. */
  private synchronized long spend(long nanos, long epochMillis) {
    workNanos += nanos;
    double millis = (double) nanos / 1e6;
    // The time that the work took counts towards it.
    double sleepMillis = Math.max(freeAtMillis - (double) epochMillis, -millis) + millis / cores;
    freeAtMillis = Math.max(freeAtMillis, (double) epochMillis + sleepMillis);
    return (long) (Math.max(0, sleepMillis) * 1e6);
  }
}
