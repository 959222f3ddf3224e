package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static keystone.wire.history.Dating.ROUGHNESS_MILLIS;

/**
 * What time it can be, by some other clocks. Their reports may be of any age, as after a pause. So
 * the latest only says how early it can be, and how late is counted on from the freshest there was.
 */
final class ReportedTime {
  private long reportedMillis;
  private long freshestMillis;
  private long freshestAtNanos;

  void hear(long seconds, long nowNanos) {
    long millis = SECONDS.toMillis(seconds);
    // Age never makes a report fall, so one that does is of clocks that were put back.
    if (reportedMillis == 0 || millis < reportedMillis || millis > countedMillis(nowNanos)) {
      freshestMillis = millis;
      freshestAtNanos = nowNanos;
    }
    reportedMillis = millis;
  }

  /** The possible time that is nearest to another clock's, or 0 before the first report. */
  long bearOut(long millis, long nowNanos) {
    return reportedMillis == 0
        ? 0
        : Math.clamp(millis, reportedMillis, countedMillis(nowNanos) + ROUGHNESS_MILLIS);
  }

  private long countedMillis(long nowNanos) {
    return freshestMillis + NANOSECONDS.toMillis(nowNanos - freshestAtNanos);
  }
}
