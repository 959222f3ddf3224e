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

  private final long calmNanos;
  private long sinceNanos;
  private long lastRefusalNanos;

  OverloadDetector(long nowNanos) {
    this(nowNanos, CALM_NANOS);
  }

  /** Takes how long after a refusal the overload ends. */
  OverloadDetector(long nowNanos, long calmNanos) {
    this.calmNanos = calmNanos;
    sinceNanos = nowNanos;
    lastRefusalNanos = nowNanos - calmNanos;
  }

  /** The queue was empty until now. */
  void began(long nowNanos) {
    sinceNanos = nowNanos;
  }

  void refused(long nowNanos) {
    lastRefusalNanos = nowNanos;
  }

  /** Only of a queue that is not empty. */
  boolean isOverload(long nowNanos) {
    return nowNanos - sinceNanos >= STANDING_NANOS || hasJustRefused(nowNanos);
  }

  boolean hasJustRefused(long nowNanos) {
    return nowNanos - lastRefusalNanos < calmNanos;
  }
}
