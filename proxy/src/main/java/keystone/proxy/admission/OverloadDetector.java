package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells a burst from an overload. A queue that drains is a burst, such as the one after an
 * election. A queue that stands is an overload, which lasts until nothing has been refused for a
 * while.
 */
final class OverloadDetector {
  static final long STANDING_NANOS = MILLISECONDS.toNanos(1500);
  private static final long CALM_NANOS = MILLISECONDS.toNanos(500);

  private static final long LATE_NANOS = MILLISECONDS.toNanos(30);
  private static final long HOPELESS_NANOS = MILLISECONDS.toNanos(150);
  private static final int ADMISSIONS_A_LOOK = 32;
  private static final int JITTER = 64;
  private static final int ADMISSIONS_TO_GAIN_ONE = 10;

  private long sinceNanos;
  private int admissions;
  private int lastLength;
  private int peakLength;
  private int admissionsSincePeak;
  private boolean growing;
  private long lastRefusalNanos;

  OverloadDetector(long nowNanos) {
    sinceNanos = nowNanos;
    lastRefusalNanos = nowNanos - CALM_NANOS;
  }

  /** The queue was empty until now. */
  void began(long nowNanos) {
    sinceNanos = nowNanos;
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

  void refused(long nowNanos) {
    lastRefusalNanos = nowNanos;
  }

  /** Only of a queue that is not empty. */
  boolean isOverload(long nowNanos) {
    return nowNanos - sinceNanos >= STANDING_NANOS || nowNanos - lastRefusalNanos < CALM_NANOS;
  }
}
