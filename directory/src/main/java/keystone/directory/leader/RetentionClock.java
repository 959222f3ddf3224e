package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import keystone.model.catalog.Retention;

/**
 * The time that one retention goes by (E2). Clocks that are all ahead look like an outage, and
 * expiring late loses nothing. So after a leap the retention runs on from its last move, by the
 * monotonic clock, until the leap has lasted for as long as it is long. After one of over a day it
 * stops.
 */
final class RetentionClock {
  /** So short a leap is believed at once, so that a restart leaves no lag. */
  private static final long SLACK_SECONDS = 60;

  /** The length of the leap that is in doubt, or 0. */
  private long leapSeconds;

  private long fromSeconds;
  private long sinceNanos;

  /** In seconds since 1970, and never after the agreed time. */
  long read(Retention retention, long agreedSeconds, long nowNanos) {
    if (agreedSeconds - retention.clockSeconds() <= SLACK_SECONDS + retention.usualLagSeconds()) {
      leapSeconds = 0;
      return agreedSeconds;
    }
    if (leapSeconds == 0
        || Math.abs(agreedSeconds - countedSeconds(nowNanos) - leapSeconds) > SLACK_SECONDS) {
      fromSeconds = retention.clockSeconds();
      sinceNanos = nowNanos;
      leapSeconds = agreedSeconds - fromSeconds;
    }
    if (retention.disbelieves(agreedSeconds)) {
      return retention.clockSeconds();
    }
    long countedSeconds = countedSeconds(nowNanos);
    boolean lasted = countedSeconds - fromSeconds >= leapSeconds - SLACK_SECONDS;
    return lasted ? agreedSeconds : Math.min(countedSeconds, agreedSeconds);
  }

  long leapSeconds() {
    return leapSeconds;
  }

  private long countedSeconds(long nowNanos) {
    return fromSeconds + NANOSECONDS.toSeconds(nowNanos - sinceNanos);
  }
}
