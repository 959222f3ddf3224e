package keystone.proxy.transaction;

import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.KeyInTheWay;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.management.ClientContext;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.retry.Conflict;
import keystone.proxy.retry.NoRoom;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.retry.RetryPolicy.Retry;
import keystone.proxy.retry.RetryReason;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.schema.KeyRelease;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;

/** The retry loop: decides whether a failed try gets another, and waits for what that needs. */
final class Tries {

  /** Asked when a try has lost a conflict. */
  interface Combining {
    Combining NEVER = (_, _) -> false;

    /** Whether the next try waits in a group's line (W40), and so needs no turn or lock. */
    boolean takesOver(Conflict conflict, long ranNanos);
  }

  private final TransactionServices services;
  private final AttemptSeries attempts;
  private final Loop loop;
  private final Lifeline lifeline;
  private final TransactionMeter meter;
  private final History history;
  private final ClientContext client;

  Tries(TransactionServices services, AttemptSeries attempts) {
    this.services = services;
    this.attempts = attempts;
    this.loop = services.graph().loop();
    this.lifeline = attempts.lifeline;
    this.meter = attempts.meter;
    this.history = attempts.history;
    this.client = attempts.client;
  }

  /** Does one statement or commit, on the current attempt or on as many new ones as it takes. */
  <T> T untilItHolds(Supplier<T> work) {
    return untilItHolds(work, Combining.NEVER);
  }

  <T> T untilItHolds(Supplier<T> work, Combining combining) {
    meter.beginStep();
    RetryPolicy retries = null;
    IdempotencyKey.Unfinished awaited = null;
    try {
      while (true) {
        long begunNanos = loop.nowNanos();
        try {
          lifeline.check();
          return work.get();
        } catch (RetryReason reason) {
          long ranNanos = loop.nowNanos() - begunNanos;
          if (reason instanceof Conflict lost) {
            services
                .management()
                .activity()
                .hotVertices()
                .note(lost, client.identity().team(), loop.epochMillis());
          }
          retries = retries == null ? new RetryPolicy(loop) : retries;
          awaitRetry(retries, reason, ranNanos, combining);
        } catch (IdempotencyKey.Unfinished unfinished) {
          awaited = unfinished;
          retries = null;
          awaitFirstCall(unfinished);
        } catch (KeyInTheWay refusal) {
          retries = null;
          awaitRelease(refusal);
        }
      }
    } catch (KeystoneException e) {
      // "Rolled back" would seem to be said of the first call too.
      throw awaited != null && e.code() == ErrorCode.TIMED_OUT ? awaited : e;
    } finally {
      meter.endStep();
      attempts.stake().endStep();
    }
  }

  /** Drops the attempt, and returns when the next may begin. Otherwise it throws the reason. */
  private void awaitRetry(
      RetryPolicy retries, RetryReason reason, long ranNanos, Combining combining) {
    attempts.dropAttempt();
    boolean mayRetry =
        history.isReplayable()
            && (!(reason instanceof NoRoom full) || meter.tryToWaitForRoom(full.isLasting()));
    switch (mayRetry ? retries.next(reason, ranNanos) : new Retry.GiveUp()) {
      case Retry.Now() -> {}
      case Retry.After(long nanos) -> pause(nanos);
      case Retry.Behind(Conflict conflict, long nanos) -> {
        pause(nanos);
        if (!combining.takesOver(conflict, ranNanos)) {
          attempts.locks().escalate(conflict, ranNanos);
        }
      }
      case Retry.GiveUp() -> {
        attempts.release();
        throw reason;
      }
    }
    attempts.beginRetrying(retries);
    client.clearance().forgetNeeds();
    services.outcomes().replays++;
  }

  /** Returns when a repeat may look at its key again (W30). It holds nobody up meanwhile. */
  private void awaitFirstCall(IdempotencyKey.Unfinished unfinished) {
    if (!history.isReplayable()) {
      throw unfinished;
    }
    attempts.dropAttempt();
    attempts.release();
    attempts.stake().giveWay();
    lifeline.sleepForJob(IdempotencyKey.Unfinished.PAUSE_NANOS);
    client.clearance().forgetNeeds();
  }

  /** Returns when the key has become an ordinary constraint (U12). It holds nobody up meanwhile. */
  private void awaitRelease(KeyInTheWay refusal) {
    KeyRelease.requireAllowed(refusal, services.graph().directory().latestImage());
    attempts.dropAttempt();
    attempts.release();
    attempts.stake().giveWay();
    meter.excuseStep();
    try (Administration administration = client.services().administer(lifeline)) {
      new KeyRelease(administration, lifeline, client.identity(), client.clearance())
          .complete(refusal, attempts.releases::note);
    }
    if (!history.isReplayable()) {
      throw new StaleSnapshot(ErrorCode.CONFLICT, "A label's key had to be released first");
    }
    client.clearance().forgetNeeds();
  }

  private void pause(long nanos) {
    attempts.release();
    RetryPolicy.pause(nanos, lifeline);
  }
}
