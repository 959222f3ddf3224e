package keystone.proxy.admission;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import keystone.model.KeystoneException;
import keystone.model.catalog.Team;
import keystone.proxy.retry.Refusal;

/**
 * One team's work in one proxy, and what it may still do. Thread-safe. A team that has no quota and
 * no rival takes no lock.
 */
public final class TeamAccount {
  /** What a cold read counts as against a share: about the processor time of one GET. */
  private static final long COLD_READ_NANOS = 250_000;

  private static final double SHARE_BURST_SECONDS = 0.1;
  private static final double SURPLUS_SECONDS = SHARE_BURST_SECONDS / 2;
  private static final double QUOTA_BURST_SECONDS = 1;

  final LongAdder statements = new LongAdder();
  final LongAdder lateStatements = new LongAdder();
  final LongAdder refusals = new LongAdder();
  final LongAdder waits = new LongAdder();
  final AtomicLong memoryBytes = new AtomicLong();

  private final LongAdder cpuNanos = new LongAdder();
  private final LongAdder coldReads = new LongAdder();
  private final Bucket share = new Bucket(SHARE_BURST_SECONDS);
  private final Bucket cpuQuota = new Bucket(QUOTA_BURST_SECONDS);
  private final Bucket coldQuota = new Bucket(QUOTA_BURST_SECONDS);
  private volatile Team team;
  private volatile boolean limited;

  TeamAccount(Team team) {
    this.team = team;
  }

  /** Processor time and cold reads in one currency. */
  static double workNanos(double cpuNanos, double coldReads) {
    return cpuNanos + coldReads * COLD_READ_NANOS;
  }

  Team team() {
    return team;
  }

  /** What some work counts as against the team's share. */
  double weighted(double workNanos) {
    return workNanos * Team.DEFAULT_SHARE / team.share();
  }

  boolean isLimited() {
    return limited;
  }

  long cpuNanos() {
    return cpuNanos.sum();
  }

  long coldReads() {
    return coldReads.sum();
  }

  /** Records work that has been done. */
  void count(long nanos, long reads) {
    cpuNanos.add(nanos);
    if (reads > 0) {
      coldReads.add(reads);
    }
  }

  /** Each proxy enforces an equal part of a quota. */
  synchronized void configure(Team settings, int proxies, long nowNanos) {
    team = settings;
    cpuQuota.setRate(part(settings.cpuMillis(), proxies) * 1e6, nowNanos);
    coldQuota.setRate(part(settings.coldReads(), proxies), nowNanos);
    noteLimits();
  }

  /** Sets the most work a second, in cores. */
  synchronized void setCeiling(double cores, long nowNanos) {
    share.setRate(cores * 1e9, nowNanos);
    noteLimits();
  }

  /** Pays for work, or with negative amounts takes back what was paid in advance. */
  synchronized void pay(double nanos, double reads, long nowNanos) {
    share.take(workNanos(nanos, reads), nowNanos);
    cpuQuota.take(nanos, nowNanos);
    coldQuota.take(reads, nowNanos);
  }

  /**
   * Pays in advance and returns 0, or returns how long the team's debts will take to clear.
   *
   * @param fromSurplus leave enough for the team's other statements to start without waiting
   */
  synchronized long tryToPay(double nanos, double reads, boolean fromSurplus, long nowNanos) {
    double savedSeconds = fromSurplus ? SURPLUS_SECONDS : 0;
    long waitNanos =
        Math.max(
            share.waitNanos(nowNanos, savedSeconds),
            Math.max(
                cpuQuota.waitNanos(nowNanos, savedSeconds),
                coldQuota.waitNanos(nowNanos, savedSeconds)));
    if (waitNanos == 0) {
      pay(nanos, reads, nowNanos);
    }
    return waitNanos;
  }

  /** Whether a quota has no surplus left, which is when some of the team's work waits for it. */
  synchronized boolean isHeldByQuota(long nowNanos) {
    return cpuQuota.waitNanos(nowNanos, SURPLUS_SECONDS) > 0
        || coldQuota.waitNanos(nowNanos, SURPLUS_SECONDS) > 0;
  }

  /** Names what holds the team back. */
  synchronized KeystoneException refusal(long nowNanos) {
    if (coldQuota.waitNanos(nowNanos, SURPLUS_SECONDS) > 0) {
      return hasUsed(Refusal.TEAM_COLD_QUOTA, "its quota of cold reads");
    }
    return cpuQuota.waitNanos(nowNanos, SURPLUS_SECONDS) > 0
        ? hasUsed(Refusal.TEAM_CPU_QUOTA, "its quota of processor time")
        : hasUsed(Refusal.TEAM_SHARE, "its fair share");
  }

  private KeystoneException hasUsed(Refusal cause, String what) {
    return cause.failure(
        "The team '" + team().name() + "' has used " + what + ". Nothing was applied; retry");
  }

  private void noteLimits() {
    limited = share.isLimited() || cpuQuota.isLimited() || coldQuota.isLimited();
  }

  private static double part(long quota, int proxies) {
    return quota == Team.NO_QUOTA ? Bucket.UNLIMITED : (double) quota / proxies;
  }
}
