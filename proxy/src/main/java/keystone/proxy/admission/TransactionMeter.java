package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Meter;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's dealings with admission: its place, and the work that it does for its team.
 *
 * <p>A limited team pays in advance what its transactions have lately cost, so that they start
 * evenly and then run undisturbed. One that costs more pays as it goes, in instalments.
 */
public final class TransactionMeter implements Meter {
  static final double INSTALMENT_NANOS = 2e6;
  private static final double MIN_ADVANCE_NANOS = 1e6;
  private static final double COLD_DEPOSIT_NANOS = 5e6;
  private static final double MAX_ADVANCE_NANOS = 50e6;

  /** A step that has waited this long, with no cold read to explain it, is late. */
  static final long LATE_NANOS = MILLISECONDS.toNanos(25);

  /** The work that a change causes on three replicas, which report none. */
  private static final long CHANGE_NANOS = 15_000;

  /** The same for each of its bytes, which are also flushed and merged. */
  private static final long BYTE_NANOS = 150;

  private final Loop loop;
  private final TeamLedger ledger;
  private final LongReadPace longReads;
  private final Admission.Team team;
  private final TeamAccount account;
  private final Lifeline lifeline;
  private final Fiber fiber = Fiber.current();
  private long fiberNanos;
  private long cpuNanos;
  private long writeNanos;
  private long coldReads;
  private long countedCpuNanos;
  private long countedColdReads;
  private double paidCpuNanos;
  private double paidColdReads;
  private double depositNanos;
  private long stepSinceNanos;
  private long queuedNanos;
  private long cpuNanosBeforeStep;
  private long pacedCpuNanos;
  private boolean onlyReads = true;
  private boolean yields;
  private boolean stepExcused;
  private boolean holdsOthersUp;
  private boolean closed;
  private boolean admitted;
  private boolean turnedAway;
  private MemoryBudget.@Nullable Account clientMemory;
  private boolean continues;
  private boolean running;
  private boolean waitsForRoom;

  TransactionMeter(
      Loop loop,
      TeamLedger ledger,
      LongReadPace longReads,
      Admission.Team team,
      Lifeline lifeline) {
    this.loop = loop;
    this.ledger = ledger;
    this.longReads = longReads;
    this.team = team;
    this.account = team.account;
    this.lifeline = lifeline;
    this.fiberNanos = fiber.busyNanos(lifeline.startNanos());
  }

  public TeamAccount account() {
    return account;
  }

  /** Takes the account of the client's requests and replies. */
  public void setClientMemory(MemoryBudget.Account memory) {
    clientMemory = memory;
  }

  public MemoryBudget.Account openMemory(MemoryBudget budget) {
    return clientMemory == null ? budget.open(account) : clientMemory.openBeside(account);
  }

  /** So far, here and in storage nodes. Writes count once they are paid for. */
  public long cpuNanos() {
    return cpuNanos;
  }

  public long coldReads() {
    return coldReads;
  }

  @Override
  public int badge() {
    return yields ? account.team().longReadBadge() : account.team().badge();
  }

  @Override
  public void addRemoteWork(long nanos, int reads) {
    cpuNanos += nanos;
    coldReads += reads;
    stepExcused = stepExcused || reads > 0;
  }

  /** A worker cannot be stopped, so this may come after the transaction's end. */
  public void addWorkerTime(long nanos) {
    cpuNanos += nanos;
    if (closed) {
      payRest(loop.nowNanos());
    }
  }

  /** They are paid for after the commit, since a wait now would hold locks and flushes. */
  @Override
  public void addWrites(int changes, long bytes) {
    writeNanos += changes * CHANGE_NANOS + bytes * BYTE_NANOS;
  }

  /**
   * Delays the answer to a large commit until it is paid for. That slows the writer, where a debt
   * would have its team's next statements refused.
   */
  public void payForWrites() {
    boolean large = writeNanos > INSTALMENT_NANOS;
    cpuNanos += writeNanos;
    writeNanos = 0;
    if (large) {
      pace(loop.nowNanos());
    }
  }

  /** While other transactions queue behind this one, it runs into debt rather than wait. */
  public void setHoldsOthersUp(boolean holds) {
    holdsOthersUp = holds;
  }

  /** It is a batch of a statement that has been admitted, so it may wait but is never refused. */
  public void continueStatement() {
    continues = true;
  }

  /** From now on it is not slowed for being long, which would make it lose conflicts. */
  public void noteWriting() {
    onlyReads = false;
  }

  /** Begins a statement or a commit. New work may have to wait, or be refused as retryable. */
  public void beginStep() {
    stepSinceNanos = loop.nowNanos();
    cpuNanosBeforeStep = cpuNanos;
    stepExcused = false;
    queuedNanos = 0;
    if (admitted) {
      pace(stepSinceNanos);
      return;
    }
    payAdvance();
  }

  /**
   * Comes before new work costs anything, planning too, or refusals alone would keep a team in
   * debt. It may have to wait, or be refused as retryable.
   */
  public void payAdvance() {
    if (admitted || paidCpuNanos > 0) {
      return;
    }
    long nowNanos = loop.nowNanos();
    ledger.reviewIfDue(nowNanos);
    if (account.isLimited()) {
      double nanos = Math.max(MIN_ADVANCE_NANOS, team.usualCpuNanos);
      double part =
          Math.min(1, MAX_ADVANCE_NANOS / TeamAccount.workNanos(nanos, team.usualColdReads));
      turnedAway = true;
      prepay(part * nanos, part * team.usualColdReads, nowNanos);
      turnedAway = false;
    }
  }

  public void endStep() {
    yields = false;
    stop();
    if (waitsForRoom) {
      waitsForRoom = false;
      team.roomWaits.leave();
    }
    long nowNanos = loop.nowNanos();
    addOwnWork(nowNanos);
    account.statements.increment();
    if (admitted && !stepExcused) {
      // Twice its work, since others may fairly take half of the time.
      long waitedNanos = nowNanos - stepSinceNanos - 2 * (cpuNanos - cpuNanosBeforeStep);
      team.noteStep(waitedNanos - queuedNanos);
      if (waitedNanos > LATE_NANOS) {
        account.lateStatements.increment();
      }
    }
  }

  /**
   * Whether a write that has found no room may wait for some, until its step ends. Otherwise it
   * must be refused.
   */
  public boolean tryToWaitForRoom(boolean lasting) {
    stepExcused = true;
    if (continues) {
      return true;
    }
    waitsForRoom = waitsForRoom || (!lasting && team.roomWaits.tryEnter(loop.nowNanos()));
    if (lasting || !waitsForRoom) {
      team.noteRefusalForRoom();
      return false;
    }
    return true;
  }

  @Override
  public void excuseStep() {
    stepExcused = true;
  }

  /** Takes a place. Only the first time may it have to wait, or be refused as retryable. */
  public void start() {
    if (running) {
      return;
    }
    if (admitted || continues) {
      team.reenter();
    } else {
      queuedNanos = team.enter(lifeline);
    }
    admitted = true;
    running = true;
  }

  /** Gives up its place, and says whether it had one. */
  public boolean stop() {
    if (!running) {
      return false;
    }
    running = false;
    team.leave();
    return true;
  }

  /**
   * A read waits for a disk or the blob store, and needs no place. What it costs is told only with
   * its answer, so a deposit is paid now, or a flood of them would all get in meanwhile. It buys no
   * work, since a team pays it even when it is in debt.
   */
  public void noteColdRead() {
    if (account.isLimited() && !closed) {
      account.pay(COLD_DEPOSIT_NANOS, 0, loop.nowNanos());
      depositNanos += COLD_DEPOSIT_NANOS;
    }
    stop();
  }

  @Override
  public void pace(long nowNanos) {
    addOwnWork(nowNanos);
    if (TeamAccount.workNanos(
            (double) (cpuNanos - countedCpuNanos), (double) (coldReads - countedColdReads))
        < INSTALMENT_NANOS) {
      return;
    }
    count();
    ledger.reviewIfDue(nowNanos);
    if (cpuNanos > paidCpuNanos || coldReads > paidColdReads) {
      if (account.isLimited() && !holdsOthersUp) {
        payInInstalments(nowNanos);
      } else {
        settle(nowNanos);
      }
    }
    long unpacedNanos =
        cpuNanos - Math.max(pacedCpuNanos, cpuNanosBeforeStep + longReads.headStartNanos());
    if (onlyReads && !holdsOthersUp && unpacedNanos > 0) {
      yieldToShortStatements(unpacedNanos);
    }
  }

  private void yieldToShortStatements(long nanos) {
    pacedCpuNanos = cpuNanos;
    yields = longReads.isActive(loop.epochMillis());
    if (yields) {
      stepExcused = true;
      withoutPlace(() -> longReads.await(lifeline, account, nanos, cpuNanos - cpuNanosBeforeStep));
    }
  }

  private void withoutPlace(Runnable wait) {
    boolean wasRunning = stop();
    wait.run();
    if (wasRunning) {
      start();
    }
  }

  /** Ends the transaction's account. */
  public void close() {
    closed = true;
    ledger.backlog().noteEnded();
    cpuNanos += writeNanos;
    long nowNanos = loop.nowNanos();
    addOwnWork(nowNanos);
    payRest(nowNanos);
    if (admitted) {
      team.noteCost(cpuNanos, coldReads);
    }
  }

  private void payRest(long nowNanos) {
    count();
    if (account.isLimited() && !turnedAway) {
      settle(nowNanos);
    }
  }

  /**
   * One reply can report a second of work. Paid at once, that would stop the whole team. A
   * committed transaction cannot be interrupted, so no wait outlasts patience.
   */
  private void payInInstalments(long nowNanos) {
    account.pay(-depositNanos, 0, nowNanos);
    depositNanos = 0;
    double nanos = Math.max(0, (double) cpuNanos - paidCpuNanos) + INSTALMENT_NANOS;
    double reads = Math.max(0, (double) coldReads - paidColdReads);
    long count = (long) (TeamAccount.workNanos(nanos, reads) / INSTALMENT_NANOS);
    for (long paid = 0;
        paid < count && loop.nowNanos() - nowNanos < Lifeline.PATIENCE_NANOS;
        paid++) {
      prepay(nanos / (double) count, reads / (double) count, nowNanos);
    }
  }

  /** Takes the time from which its patience runs. */
  private void prepay(double nanos, double reads, long sinceNanos) {
    boolean isNew = !admitted && !continues;
    if (!team.debtQueue.tryToPay(nanos, reads, isNew, loop.nowNanos())) {
      stepExcused = true;
      withoutPlace(() -> team.debtQueue.awaitAndPay(lifeline, nanos, reads, isNew, sinceNanos));
    }
    paidCpuNanos += nanos;
    paidColdReads += reads;
  }

  private void settle(long nowNanos) {
    account.pay(cpuNanos - paidCpuNanos - depositNanos, coldReads - paidColdReads, nowNanos);
    depositNanos = 0;
    paidCpuNanos = (double) cpuNanos;
    paidColdReads = (double) coldReads;
  }

  private void addOwnWork(long nowNanos) {
    long busyNanos = fiber.busyNanos(nowNanos);
    cpuNanos += busyNanos - fiberNanos;
    fiberNanos = busyNanos;
  }

  private void count() {
    account.count(cpuNanos - countedCpuNanos, coldReads - countedColdReads);
    countedCpuNanos = cpuNanos;
    countedColdReads = coldReads;
  }
}
