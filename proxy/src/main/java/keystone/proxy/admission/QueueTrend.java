package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Whether a queue is being worked off, which decides from which end it is served. */
final class QueueTrend {
  private static final long LATE_NANOS = MILLISECONDS.toNanos(30);
  private static final long HOPELESS_NANOS = MILLISECONDS.toNanos(150);
  private static final int ADMISSIONS_A_LOOK = 32;
  private static final int JITTER = 64;
  private static final int ADMISSIONS_TO_GAIN_ONE = 10;

  private int admissions;
  private int lastLength;
  private int peakLength;
  private int admissionsSincePeak;
  private boolean growing;

  /** The queue was empty until now. */
  void began() {
    admissions = 0;
    lastLength = 0;
    peakLength = 0;
    growing = true;
  }

  /**
   * Whether to take the newest first, since they can still be on time. A stall's queue shrinks, and
   * is taken in order, or its oldest would wait for all of it. An overload's grows, until clients
   * have no connections left, and then stays. Call it once for each admission.
   */
  boolean prefersNewest(int length, long oldestWaitNanos) {
    admissionsSincePeak = length >= peakLength ? 0 : admissionsSincePeak + 1;
    peakLength = Math.max(peakLength, length);
    boolean drains = peakLength - length > JITTER + admissionsSincePeak / ADMISSIONS_TO_GAIN_ONE;
    return (isGrowing(length) && oldestWaitNanos > LATE_NANOS)
        || (!drains && oldestWaitNanos > HOPELESS_NANOS);
  }

  private boolean isGrowing(int length) {
    if (admissions++ % ADMISSIONS_A_LOOK == 0) {
      growing = length >= lastLength;
      lastLength = length;
    }
    return growing;
  }
}
