package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import keystone.model.catalog.Retention;
import keystone.wire.directory.RetentionAge;

/**
 * The time that one retention goes by (E2): that of its last move, plus what some process has
 * counted since by its monotonic clock. Clocks that have all leapt ahead look like an outage of the
 * whole cluster, and expiring late loses nothing, so only an operator can vouch for the rest.
 */
final class RetentionClock {
  private Retention retention;

  /** A time since 1970 that had come at {@link #reachedAtNanos}. */
  private long reachedSeconds;

  private long reachedAtNanos;

  RetentionClock(Retention retention, long nowNanos) {
    this.retention = retention;
    reachedSeconds = retention.clockSeconds();
    reachedAtNanos = nowNanos;
  }

  /** A retention that is set back disowns what was counted before. */
  void follow(Retention next, long nowNanos) {
    if (next.clockSeconds() < retention.clockSeconds()
        || next.clockSeconds() > countedSeconds(nowNanos)) {
      reachedSeconds = next.clockSeconds();
      reachedAtNanos = nowNanos;
    }
    retention = next;
  }

  void hear(RetentionAge age, long nowNanos) {
    if (age.clockSeconds() <= retention.clockSeconds()
        && age.clockSeconds() + MILLISECONDS.toSeconds(age.ageMillis())
            > countedSeconds(nowNanos)) {
      reachedSeconds = age.clockSeconds();
      reachedAtNanos = nowNanos - MILLISECONDS.toNanos(age.ageMillis());
    }
  }

  /** In seconds since 1970, and never after the agreed time. */
  long read(long agreedSeconds, long nowNanos) {
    if (retention.disbelieves(agreedSeconds)) {
      return retention.clockSeconds();
    }
    long countedSeconds = countedSeconds(nowNanos);
    return agreedSeconds - countedSeconds <= Retention.SLACK_SECONDS + retention.usualLagSeconds()
        ? agreedSeconds
        : countedSeconds;
  }

  private long countedSeconds(long nowNanos) {
    return reachedSeconds + NANOSECONDS.toSeconds(nowNanos - reachedAtNanos);
  }
}
