package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import keystone.proxy.retry.Refusal;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.proxy.waiting.Sweeper;
import keystone.runtime.FairQueue;
import keystone.runtime.Loop;

/**
 * Bounds the statements that one loop runs at once, and refuses work that would only queue.
 *
 * <p>Statements wait for a place in a {@link FairQueue}, which teams share by the work that their
 * statements have lately cost. A burst is waited out, and so is the {@link Backlog} of a stall. In
 * an overload, of one team or of all, the newest go first, and a statement is refused once it has
 * waited briefly, as far as the {@link RefusalBudget} allows. Work that is already under way is
 * never refused.
 */
public final class Admission {
  /** Longer than a full loop's turn, whose arrivals come all at once. */
  private static final long OVERLOADED_WAIT_NANOS = MILLISECONDS.toNanos(50);

  /** An overload outlasts a lull, or it would begin again with a long queue. */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(1000);

  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(5);

  /** A change of a team is promised to reach running transactions within 200 ms. */
  private static final long NEWS_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A team may run this many even when others, whose statements may be long, hold every place. As
   * many spare places as ordinary ones are kept for that.
   */
  private static final int GUARANTEED_PLACES = 2;

  /** The work that a team of the default share is admitted before the other teams that wait. */
  private static final double QUANTUM_NANOS = 1e6;

  private static final double FIRST_GUESS_NANOS = 200_000;
  private static final double COST_SMOOTHING = 8;

  private final Loop loop;
  private final TeamLedger ledger;
  private final int maxRunning;
  private final Runnable askForNews;
  private final Map<String, Team> teams = new HashMap<>();
  private final FairQueue<Waiter> queue = new FairQueue<>(QUANTUM_NANOS);
  private final QueueTrend trend = new QueueTrend();
  private final Sweeper sweeper;
  private final Backlog backlog;
  private final Sweeper backlogReviewer;
  private final RefusalBudget budget;
  private final RefusalBackoff backoff;
  private final ConcurrencyLimit concurrency;
  private ConcurrencyLimit.Sample sample = new ConcurrencyLimit.Sample();

  /** It stands while not even a team that has no queue gets a place at once. */
  private final OverloadDetector common;

  private boolean crowded;
  private int running;
  private long everQueued;
  private long newsAskedNanos;

  /**
   * Admits to one loop.
   *
   * @param askForNews has the ledger's settings fetched soon, and does not wait
   */
  public Admission(Loop loop, TeamLedger ledger, int maxRunning, Runnable askForNews) {
    this.askForNews = askForNews;
    this.newsAskedNanos = loop.nowNanos();
    this.loop = loop;
    this.ledger = ledger;
    this.maxRunning = maxRunning;
    this.concurrency = ledger.addLoop(maxRunning);
    this.backoff = new RefusalBackoff(loop.nowNanos());
    this.common = new OverloadDetector(loop.nowNanos(), CALM_NANOS);
    this.sweeper = new Sweeper(loop, SWEEP_NANOS, this::sweep);
    this.budget = new RefusalBudget(loop.nowNanos());
    this.backlog = ledger.backlog();
    this.backlogReviewer =
        new Sweeper(loop, Backlog.REVIEW_NANOS / 4, () -> backlog.reviewIfDue(loop.nowNanos()));
  }

  /** Starts to meter a transaction of the calling fiber. */
  public TransactionMeter open(String teamName, Lifeline lifeline) {
    ledger.refresh();
    backlog.noteBegun();
    backlogReviewer.ensureRunning();
    Team team = teams.get(teamName);
    if (team == null) {
      team = new Team(ledger.account(teamName));
      teams.put(teamName, team);
    }
    TransactionMeter meter =
        new TransactionMeter(loop, ledger, concurrency.longReads(), team, lifeline);
    lifeline.setMeter(meter);
    return meter;
  }

  /** How long a connection that was just refused must rest. */
  public long restAfterRefusalNanos() {
    return backoff.nextNanos(loop.nowNanos());
  }

  /** How many statements have had to wait for a place. Other threads may read a stale count. */
  public long everQueued() {
    return everQueued;
  }

  /** Transactions that wait to pay cause no ticks, and no reviews. */
  private void reviewLimits() {
    long nowNanos = loop.nowNanos();
    if (nowNanos - newsAskedNanos >= NEWS_NANOS) {
      newsAskedNanos = nowNanos;
      askForNews.run();
    }
    ledger.refresh();
    ledger.reviewIfDue(nowNanos);
  }

  private boolean sweep() {
    long nowNanos = loop.nowNanos();
    sample.noteQueue(queue.isEmpty());
    reviewConcurrency();
    if (!queue.isEmpty()) {
      backlog.noteQueue(nowNanos);
      budget.refill(nowNanos, loop.busyNanos(), nowNanos - queue.earliest().item().sinceNanos);
    }
    queue.shedOverdue(
        nowNanos,
        waiter -> budget.hasOne() && waiter.team.isOverloaded(nowNanos),
        waiter -> {
          budget.spendOne();
          waiter.refused = true;
          waiter.team.noteRefusal(nowNanos);
          waiter.lifeline.wake();
        });
    return !queue.isEmpty() || concurrency.isProbing();
  }

  private void reviewConcurrency() {
    concurrency.report(sample, loop.epochMillis());
    sample = new ConcurrencyLimit.Sample();
    fillPlaces();
  }

  /** Places that another loop has added go to those who wait, not to the next to arrive. */
  private void fillPlaces() {
    while (running < concurrency.limit() && admitNext()) {}
  }

  private boolean admitNext() {
    if (queue.isEmpty() || running >= 2 * concurrency.limit()) {
      return false;
    }
    long nowNanos = loop.nowNanos();
    Waiter oldest = queue.earliest().item();
    // A stall's backlog is not refused, so its oldest would wait until all of it had gone.
    boolean newestFirst =
        (trend.prefersNewest(queue.size(), nowNanos - oldest.sinceNanos)
                && !backlog.explainsQueue(nowNanos))
            || oldest.team.isOverloaded(nowNanos);
    FairQueue<Waiter>.Ticket next = queue.next(newestFirst, waiter -> waiter.team.hasRoom());
    if (next != null) {
      next.remove();
      next.item().team.admit(next.item());
    }
    return next != null;
  }

  private boolean isOverload(OverloadDetector line, long nowNanos) {
    return line.hasJustRefused(nowNanos)
        || (line.isOverload(nowNanos) && !backlog.explainsQueue(nowNanos));
  }

  private static final class Waiter {
    final Team team;
    final Lifeline lifeline;
    final long sinceNanos;
    boolean admitted;
    boolean refused;

    Waiter(Team team, Lifeline lifeline, long sinceNanos) {
      this.team = team;
      this.lifeline = lifeline;
      this.sinceNanos = sinceNanos;
    }
  }

  /** One team's places, and its flow in the queue. */
  final class Team {
    final TeamAccount account;
    final DebtQueue debtQueue;
    final RoomWaits roomWaits = new RoomWaits(loop.nowNanos());
    double usualCpuNanos = FIRST_GUESS_NANOS;
    double usualColdReads;

    private final FairQueue<Waiter>.Flow flow = queue.newFlow();
    private final OverloadDetector own = new OverloadDetector(loop.nowNanos(), CALM_NANOS);
    private int places;

    private Team(TeamAccount account) {
      this.account = account;
      this.debtQueue = new DebtQueue(loop, account, backoff, Admission.this::reviewLimits);
    }

    void noteStep(long waitedNanos) {
      if (concurrency.noteStep(sample, waitedNanos, running, loop::epochMillis)) {
        reviewConcurrency();
      }
    }

    /** One statement can at most double the estimate, since the next is seldom like it. */
    void noteCost(long cpuNanos, long coldReads) {
      double usual =
          Math.max(FIRST_GUESS_NANOS, TeamAccount.workNanos(usualCpuNanos, usualColdReads));
      double part =
          Math.min(
              1,
              COST_SMOOTHING
                  * usual
                  / TeamAccount.workNanos((double) cpuNanos, (double) coldReads));
      usualCpuNanos += (part * (double) cpuNanos - usualCpuNanos) / COST_SMOOTHING;
      usualColdReads += (part * (double) coldReads - usualColdReads) / COST_SMOOTHING;
    }

    /**
     * Waits for a place for new work, and returns how long that took, or throws a retryable error.
     */
    long enter(Lifeline lifeline) {
      fillPlaces();
      if (hasRoom()) {
        crowded = false;
        reenter();
        return 0;
      }
      Waiter waiter = new Waiter(this, lifeline, loop.nowNanos());
      FairQueue<Waiter>.Ticket ticket = enqueue(waiter);
      try {
        lifeline.awaitCluster(
            Stage.ADMISSION, () -> waiter.admitted || waiter.refused, "the proxy to have room");
      } catch (RuntimeException e) {
        if (waiter.admitted) {
          leave();
        } else {
          ticket.remove();
        }
        throw e;
      }
      if (waiter.refused) {
        backoff.excuse();
        throw Refusal.QUEUE_WAIT.failure("The cluster is overloaded. Nothing was applied; retry");
      }
      return loop.nowNanos() - waiter.sinceNanos;
    }

    void noteRefusalForRoom() {
      account.refusals.increment();
      backoff.excuse();
    }

    /** Takes a place at once, for work that was admitted before. */
    void reenter() {
      places++;
      running++;
    }

    void leave() {
      places--;
      running--;
      var _ = admitNext();
    }

    private boolean hasRoom() {
      return running < concurrency.limit() || (isGuaranteed() && running < 2 * concurrency.limit());
    }

    private boolean isGuaranteed() {
      return places < Math.min(GUARANTEED_PLACES, maxRunning);
    }

    private FairQueue<Waiter>.Ticket enqueue(Waiter waiter) {
      if (!crowded && isGuaranteed()) {
        crowded = true;
        common.began(waiter.sinceNanos);
      }
      if (flow.size() == 0) {
        own.began(waiter.sinceNanos);
      }
      if (queue.isEmpty()) {
        trend.began();
        sweeper.ensureRunning();
      }
      everQueued++;

      return flow.add(waiter, waiter.sinceNanos + OVERLOADED_WAIT_NANOS);
    }

    private void admit(Waiter waiter) {
      flow.charge(account.weighted(TeamAccount.workNanos(usualCpuNanos, usualColdReads)));
      reenter();
      waiter.admitted = true;
      waiter.lifeline.wake();
    }

    private boolean isOverloaded(long nowNanos) {
      return isOverload(own, nowNanos) || (crowded && isOverload(common, nowNanos));
    }

    private void noteRefusal(long nowNanos) {
      account.refusals.increment();
      own.refused(nowNanos);
      sample.noteRefusal();
      if (crowded && isOverload(common, nowNanos)) {
        common.refused(nowNanos);
      }
    }
  }
}
