package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import keystone.model.KeystoneException;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.runtime.Loop;

/**
 * Where one team's transactions wait, on one loop, while the team is in debt. Only the first in
 * line watches the account. Work under way has a line of its own, and is never refused. It pays
 * from what new work leaves, so one long statement does not keep its team's short ones waiting.
 *
 * <p>A refusal keeps the line from growing without end. A team of few clients cannot make it grow,
 * so for its share, which falls whenever others are late for any reason, it is only delayed.
 */
final class DebtQueue {
  private static final long MIN_NAP_NANOS = MICROSECONDS.toNanos(500);

  /** The rate may change meanwhile. */
  private static final long MAX_NAP_NANOS = MILLISECONDS.toNanos(20);

  /** While this many wait in mid-course, holding their memory, no more may start. */
  private static final int MAX_UNDER_WAY = 2;

  /** With more in line, a team's share has met a flood. */
  private static final int MAX_SHORT_LINE = 64;

  private final Loop loop;
  private final TeamAccount account;
  private final OverloadDetector overload;
  private final RefusalBackoff backoff;
  private final Runnable reviewLimits;
  private final ArrayDeque<Lifeline> underWay = new ArrayDeque<>(1);
  private final ArrayDeque<Lifeline> fresh = new ArrayDeque<>(1);

  DebtQueue(Loop loop, TeamAccount account, RefusalBackoff backoff, Runnable reviewLimits) {
    this.reviewLimits = reviewLimits;
    this.backoff = backoff;
    this.loop = loop;
    this.account = account;
    this.overload = new OverloadDetector(loop.nowNanos());
  }

  /** Pays for work in advance if the team can, and nobody is waiting. */
  boolean tryToPay(double cpuNanos, double coldReads, boolean isNew, long nowNanos) {
    return underWay.size() < (isNew ? MAX_UNDER_WAY : 1)
        && fresh.isEmpty()
        && account.tryToPay(cpuNanos, coldReads, !isNew, nowNanos) == 0;
  }

  /**
   * Waits until it can pay. Once its patience has run out, new work gets a retryable error, and
   * other work runs into debt.
   */
  void awaitAndPay(
      Lifeline lifeline, double cpuNanos, double coldReads, boolean isNew, long sinceNanos) {
    BooleanSupplier isOverdue =
        () -> !isNew && loop.nowNanos() - sinceNanos >= Lifeline.PATIENCE_NANOS;
    ArrayDeque<Lifeline> line = isNew ? fresh : underWay;
    if (isNew && fresh.isEmpty()) {
      overload.began(sinceNanos);
    } else if (isNew && overload.isOverload(sinceNanos) && mayRefuse(sinceNanos)) {
      throw refusal();
    }
    line.add(lifeline);
    Loop.Timer alarm =
        loop.schedule(
            Math.max(0, sinceNanos + Lifeline.PATIENCE_NANOS - loop.nowNanos()), lifeline::wake);
    try {
      while (true) {
        lifeline.await(
            Stage.ADMISSION, () -> line.getFirst().equals(lifeline) || isOverdue.getAsBoolean());
        long nowNanos = loop.nowNanos();
        if (isOverdue.getAsBoolean()) {
          account.pay(cpuNanos, coldReads, nowNanos);
          return;
        }
        long waitNanos =
            !isNew || underWay.size() < MAX_UNDER_WAY
                ? account.tryToPay(cpuNanos, coldReads, !isNew && fresh.isEmpty(), nowNanos)
                : MAX_NAP_NANOS;
        if (waitNanos == 0) {
          return;
        }
        account.waits.increment();
        long waitedNanos = nowNanos - sinceNanos;
        if (isNew
            && waitedNanos >= OverloadDetector.STANDING_NANOS
            && (mayRefuse(nowNanos) || waitedNanos >= Lifeline.PATIENCE_NANOS)) {
          throw refusal();
        }
        lifeline.sleep(Stage.ADMISSION, Math.clamp(waitNanos, MIN_NAP_NANOS, MAX_NAP_NANOS));
        reviewLimits.run();
      }
    } finally {
      alarm.cancel();
      line.remove(lifeline);
      if (!line.isEmpty()) {
        line.getFirst().wake();
      }
    }
  }

  private boolean mayRefuse(long nowNanos) {
    return fresh.size() > MAX_SHORT_LINE
        || overload.hasJustRefused(nowNanos)
        || account.isHeldByQuota(nowNanos);
  }

  private KeystoneException refusal() {
    long nowNanos = loop.nowNanos();
    overload.refused(nowNanos);
    backoff.noteOverShare();
    account.refusals.increment();
    return account.refusal(nowNanos);
  }
}
