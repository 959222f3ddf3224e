package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Team;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** The accounts of all teams in one proxy, and the limits over them. Thread-safe. */
public final class TeamLedger {
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);

  /** A team counts as a rival for this long after its last work. */
  private static final long ACTIVE_NANOS = MILLISECONDS.toNanos(2000);

  private static final long HELD_BACK_NANOS = MILLISECONDS.toNanos(1000);

  /** The time over which a team's rate of work is averaged. */
  private static final double SMOOTHING_NANOS = 300e6;

  private final Loop clock;
  private final Supplier<Settings> source;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final AtomicLong reviewedAtNanos;
  private final Backlog backlog;
  private Ceiling ceiling = new Ceiling(1);
  private int loops;
  private @Nullable ConcurrencyLimit concurrency;
  private volatile Catalog catalog = Catalog.EMPTY;
  private volatile int proxies = 1;

  /** An account, and its counts at the last review. */
  private static final class Entry {
    final TeamAccount account;
    final Ceiling.Standing standing = new Ceiling.Standing();
    double workNanos;
    long coldReads;
    long statements;
    long lateStatements;
    long waits;
    long idleNanos = ACTIVE_NANOS;
    long unhinderedNanos = ACTIVE_NANOS;

    Entry(TeamAccount account) {
      this.account = account;
      standing.share = account.team().share();
    }

    void review(long elapsedNanos) {
      double work =
          TeamAccount.workNanos((double) account.cpuNanos(), (double) account.coldReads())
              - workNanos;
      long reads = account.coldReads() - coldReads;
      long begun = account.statements.sum() - statements;
      long late = account.lateStatements.sum() - lateStatements;
      long waited = account.waits.sum() - waits;
      workNanos += work;
      coldReads += reads;
      statements += begun;
      lateStatements += late;
      waits += waited;
      double weight = Math.min(1, elapsedNanos / SMOOTHING_NANOS);
      double coldWork = TeamAccount.workNanos(0, (double) reads);
      standing.cores += (work / elapsedNanos - standing.cores) * weight;
      standing.coldCores += (coldWork / elapsedNanos - standing.coldCores) * weight;
      idleNanos = work > 0 || waited > 0 ? 0 : idleNanos + elapsedNanos;
      unhinderedNanos = waited > 0 ? 0 : unhinderedNanos + elapsedNanos;
      standing.share = account.team().share();
      standing.statements = begun;
      standing.lateStatements = late;
      standing.heldBack = unhinderedNanos < HELD_BACK_NANOS;
    }

    TeamUsage usage() {
      return new TeamUsage(
          account.team().name(),
          account.statements.sum(),
          account.refusals.sum(),
          account.cpuNanos(),
          account.coldReads(),
          account.memoryBytes.get(),
          standing.cores,
          standing.heldBack);
    }
  }

  /** The latest catalog that the proxy knows, and how many proxies share each quota. */
  public record Settings(Catalog catalog, int proxies) {}

  /** Only reads the loop's clock. */
  public TeamLedger(Loop clock, Supplier<Settings> source) {
    this.source = source;
    this.clock = clock;
    this.backlog = new Backlog(clock.nowNanos());
    this.reviewedAtNanos = new AtomicLong(clock.nowNanos());
  }

  /** Every team that has used this proxy, the busiest first. */
  public synchronized List<TeamUsage> usage() {
    reviewIfDue(clock.nowNanos());
    return entries.values().stream()
        .map(Entry::usage)
        .sorted(Comparator.comparingDouble(TeamUsage::cores).reversed())
        .toList();
  }

  /** A team's account, under its latest settings. */
  public TeamAccount currentAccount(String name) {
    refresh();
    return account(name);
  }

  /** Takes up the teams' settings if they have changed, which is cheap to ask. */
  public void refresh() {
    Settings latest = source.get();
    if (latest.catalog.version() > catalog.version() || Math.max(1, latest.proxies) != proxies) {
      reconfigure(latest.catalog, Math.max(1, latest.proxies));
    }
  }

  /** Returns the limit that all loops share. */
  synchronized ConcurrencyLimit addLoop(int maxRunning) {
    ceiling = new Ceiling(++loops);
    concurrency = concurrency == null ? new ConcurrencyLimit(maxRunning) : concurrency;
    return concurrency;
  }

  Backlog backlog() {
    return backlog;
  }

  synchronized TeamAccount account(String name) {
    return entries.computeIfAbsent(name, this::open).account;
  }

  void reviewIfDue(long nowNanos) {
    long lastNanos = reviewedAtNanos.get();
    if (nowNanos - lastNanos >= REVIEW_NANOS
        && reviewedAtNanos.compareAndSet(lastNanos, nowNanos)) {
      refresh();
      review(nowNanos - lastNanos, nowNanos);
    }
  }

  private Entry open(String name) {
    TeamAccount account = new TeamAccount(settingsOf(name));
    account.configure(account.team(), proxies, clock.nowNanos());
    Entry entry = new Entry(account);
    account.setCeiling(ceiling.coresOf(entry.standing), clock.nowNanos());
    return entry;
  }

  private synchronized void reconfigure(Catalog latest, int proxyCount) {
    catalog = latest.version() > catalog.version() ? latest : catalog;
    proxies = proxyCount;
    long nowNanos = clock.nowNanos();
    entries.forEach((name, entry) -> entry.account.configure(settingsOf(name), proxies, nowNanos));
  }

  private Team settingsOf(String name) {
    Team team = catalog.team(name);
    return team == null ? Team.withDefaults(0, name) : team;
  }

  private synchronized void review(long elapsedNanos, long nowNanos) {
    List<Ceiling.Standing> active = new ArrayList<>();
    for (Entry entry : entries.values()) {
      entry.review(elapsedNanos);
      if (entry.idleNanos < ACTIVE_NANOS) {
        active.add(entry.standing);
      } else {
        Ceiling.forget(entry.standing);
      }
    }
    ceiling.review(active);
    for (Entry entry : entries.values()) {
      entry.account.setCeiling(ceiling.coresOf(entry.standing), nowNanos);
    }
  }
}
