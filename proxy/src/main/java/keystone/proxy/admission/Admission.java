package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Sweeper;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the statements that one loop runs at once, and refuses work that would only queue.
 *
 * <p>Each team has its own queue, and a free place goes to the waiting team that has been given the
 * least work for its share (start-time fair queueing). A burst is waited out. In an overload, of
 * one team or of all, statements are refused if they would wait more than a few milliseconds. Work
 * that is already under way is never refused.
 */
public final class Admission {
  private static final long OVERLOADED_WAIT_NANOS = MILLISECONDS.toNanos(10);
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(5);

  /**
   * A team may run this many even when others, whose statements may be long, hold every place. As
   * many spare places as ordinary ones are kept for that.
   */
  private static final int GUARANTEED_PLACES = 2;

  private static final double FIRST_GUESS_NANOS = 200_000;
  private static final double COST_SMOOTHING = 8;

  private final Loop loop;
  private final TeamLedger ledger;
  private final int maxRunning;
  private final Map<String, Team> teams = new HashMap<>();
  private final TreeSet<Team> waitingTeams =
      new TreeSet<>(
          Comparator.<Team>comparingDouble(team -> team.workPerShare)
              .thenComparingLong(team -> team.turn));
  private final ArrayDeque<Team> newcomers = new ArrayDeque<>();
  private final Sweeper sweeper;
  private final RefusalBackoff backoff;
  private final ConcurrencyLimit concurrency;

  /** It stands while not even a team that has no queue gets a place at once. */
  private final OverloadDetector common;

  private boolean crowded;
  private int running;
  private int queued;
  private double servedWorkPerShare;
  private long turns;
  private long everQueued;

  public Admission(Loop loop, TeamLedger ledger, int maxRunning) {
    this.loop = loop;
    this.ledger = ledger;
    this.maxRunning = maxRunning;
    this.concurrency = new ConcurrencyLimit(maxRunning);
    this.backoff = new RefusalBackoff(loop.nowNanos());
    this.common = new OverloadDetector(loop.nowNanos());
    this.sweeper = new Sweeper(loop, SWEEP_NANOS, this::sweep);
    ledger.addLoop();
  }

  /** Starts to meter a transaction of the calling fiber. */
  public TransactionMeter open(String teamName, Lifeline lifeline) {
    ledger.refresh();
    Team team = teams.get(teamName);
    if (team == null) {
      team = new Team(ledger.account(teamName));
      teams.put(teamName, team);
    }
    TransactionMeter meter = new TransactionMeter(loop, ledger, team, lifeline);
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

  private boolean sweep() {
    long nowNanos = loop.nowNanos();
    // A copy, since each fiber that is woken may join or leave a queue.
    List.copyOf(waitingTeams).forEach(team -> team.refuseLateComers(nowNanos));
    return !waitingTeams.isEmpty();
  }

  private void admitNext() {
    long nowNanos = loop.nowNanos();
    Team newcomer = crowded && !common.isOverload(nowNanos) ? newcomerFirst(nowNanos) : null;
    if (newcomer != null) {
      newcomer.admit(true);
      return;
    }
    for (Team team : waitingTeams) {
      if (team.hasRoom()) {
        team.admit(team.prefersNewest(nowNanos));
        return;
      }
      if (running >= 2 * concurrency.limit()) {
        return;
      }
    }
  }

  /** Among hundreds of teams each queue is short, so the newest must be sought across them. */
  private @Nullable Team newcomerFirst(long nowNanos) {
    if (common.prefersNewest(queued, waitingTeams.first().longestWaitNanos(nowNanos))) {
      while (!newcomers.isEmpty()) {
        Team team = newcomers.removeLast();
        if (!team.queue.isEmpty() && team.isGuaranteed() && team.hasRoom()) {
          return team;
        }
      }
    }
    return null;
  }

  private static final class Ticket {
    final Lifeline lifeline;
    final long sinceNanos;
    boolean admitted;
    boolean refused;

    Ticket(Lifeline lifeline, long sinceNanos) {
      this.lifeline = lifeline;
      this.sinceNanos = sinceNanos;
    }
  }

  /** One team's places and queue. It is among the waiting teams exactly while it has a queue. */
  final class Team {
    final TeamAccount account;
    final DebtQueue debtQueue;
    double usualCpuNanos = FIRST_GUESS_NANOS;
    double usualColdReads;

    private final ArrayDeque<Ticket> queue = new ArrayDeque<>(1);
    private final OverloadDetector own = new OverloadDetector(loop.nowNanos());
    private int places;
    private double workPerShare;
    private long turn;

    private Team(TeamAccount account) {
      this.account = account;
      this.debtQueue = new DebtQueue(loop, account, backoff);
    }

    void noteStep(long waitedNanos) {
      concurrency.noteStep(waitedNanos);
    }

    void noteCost(long cpuNanos, long coldReads) {
      usualCpuNanos += (cpuNanos - usualCpuNanos) / COST_SMOOTHING;
      usualColdReads += (coldReads - usualColdReads) / COST_SMOOTHING;
    }

    /** In an overload, refuses new work that would be refused later, before it costs anything. */
    void screen(long nowNanos) {
      if (queue.size() >= concurrency.limit() && isOverloaded(nowNanos)) {
        noteRefusal(nowNanos);
        throw refusal();
      }
    }

    /**
     * Waits for a place for new work, and returns how long that took, or throws a retryable error.
     */
    long enter(Lifeline lifeline) {
      if (hasRoom()) {
        crowded = false;
        reenter();
        return 0;
      }
      Ticket ticket = enqueue(lifeline);
      try {
        lifeline.awaitCluster(() -> ticket.admitted || ticket.refused, "the proxy to have room");
      } catch (RuntimeException e) {
        if (ticket.admitted) {
          leave();
        } else {
          dequeue(ticket);
        }
        throw e;
      }
      if (ticket.refused) {
        throw refusal();
      }
      return loop.nowNanos() - ticket.sinceNanos;
    }

    /** Takes a place at once, for work that was admitted before. */
    void reenter() {
      places++;
      running++;
    }

    void leave() {
      places--;
      running--;
      if (!waitingTeams.isEmpty()) {
        Admission.this.admitNext();
      }
    }

    private boolean hasRoom() {
      return running < concurrency.limit() || (isGuaranteed() && running < 2 * concurrency.limit());
    }

    private boolean isGuaranteed() {
      return places < Math.min(GUARANTEED_PLACES, maxRunning);
    }

    private Ticket enqueue(Lifeline lifeline) {
      Ticket ticket = new Ticket(lifeline, loop.nowNanos());
      if (!crowded && isGuaranteed()) {
        crowded = true;
        common.began(ticket.sinceNanos);
      }
      if (queue.isEmpty()) {
        own.began(ticket.sinceNanos);
        joinWaiting();
        sweeper.ensureRunning();
      }
      queue.add(ticket);
      queued++;
      everQueued++;
      concurrency.noteQueued();
      newcomers.add(this);
      if (newcomers.size() > concurrency.limit()) {
        newcomers.removeFirst();
      }
      return ticket;
    }

    private void joinWaiting() {
      workPerShare = Math.max(workPerShare, servedWorkPerShare);
      turn = ++turns;
      waitingTeams.add(this);
    }

    private long longestWaitNanos(long nowNanos) {
      return nowNanos - queue.getFirst().sinceNanos;
    }

    private boolean prefersNewest(long nowNanos) {
      return own.prefersNewest(queue.size(), longestWaitNanos(nowNanos)) || isOverloaded(nowNanos);
    }

    private void admit(boolean newest) {
      queued--;
      Ticket next = newest ? queue.removeLast() : queue.removeFirst();
      waitingTeams.remove(this);
      servedWorkPerShare = Math.max(servedWorkPerShare, workPerShare);
      workPerShare += TeamAccount.workNanos(usualCpuNanos, usualColdReads) / account.team().share();
      if (!queue.isEmpty()) {
        joinWaiting();
      }
      reenter();
      next.admitted = true;
      next.lifeline.wake();
    }

    private void refuseLateComers(long nowNanos) {
      while (!queue.isEmpty()
          && longestWaitNanos(nowNanos) > OVERLOADED_WAIT_NANOS
          && isOverloaded(nowNanos)) {
        Ticket late = queue.getFirst();
        dequeue(late);
        late.refused = true;
        noteRefusal(nowNanos);
        late.lifeline.wake();
      }
    }

    private void dequeue(Ticket ticket) {
      if (queue.remove(ticket)) {
        queued--;
        if (queue.isEmpty()) {
          waitingTeams.remove(this);
        }
      }
    }

    private boolean isOverloaded(long nowNanos) {
      return own.isOverload(nowNanos) || (crowded && common.isOverload(nowNanos));
    }

    private void noteRefusal(long nowNanos) {
      account.refusals.increment();
      own.refused(nowNanos);
      concurrency.noteRefusal();
      if (crowded && common.isOverload(nowNanos)) {
        common.refused(nowNanos);
      }
    }

    private static KeystoneException refusal() {
      return new KeystoneException(
          ErrorCode.OVERLOADED, "The cluster is overloaded. Nothing was applied; retry");
    }
  }
}
