package keystone.proxy.retry;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.runtime.Loop;

/** Decides whether and when one statement, commit or piece of the system's work runs again. */
public final class RetryPolicy {
  /** The longest that rows are locked for a replay, so that no writer is refused for waiting. */
  public static final long LONGEST_LOCK_NANOS = Lifeline.PATIENCE_NANOS / 2;

  private static final long FIRST_PAUSE_NANOS = MICROSECONDS.toNanos(500);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  /** The head of a queue is its proxy's only contender, and would starve if it stood back. */
  private static final long QUEUED_PAUSE_NANOS = MILLISECONDS.toNanos(2);

  /** Any run may lose by chance, so one that is too long for a lock still gets this many. */
  private static final int MOST_LONG_LOSSES = 3;

  private static final int MOST_BLIND_DECLINES = 2;

  private final Loop loop;
  private long firstFailureNanos;
  private long excusedNanos;
  private long backoffNanos;
  private int longLosses;
  private int declines;
  private boolean wasTooOld;

  /** What to do after a failed attempt. */
  public sealed interface Retry {
    /** Run again, at the version that has been asked for already. */
    record Now() implements Retry {}

    /** Wait, and run again at a new version. */
    record After(long pauseNanos) implements Retry {}

    /** The same, once it has its turn or its locks at what it lost on. */
    record Behind(Conflict conflict, long pauseNanos) implements Retry {}

    /** Tell the client, who may retry. */
    record GiveUp() implements Retry {}
  }

  /** Make it at the first failure. */
  public RetryPolicy(Loop loop) {
    this.loop = loop;
    restart();
  }

  /** Takes the reason why an attempt failed, and for how long it had run. */
  public Retry next(RetryReason reason, long ranNanos) {
    Retry retry =
        switch (reason) {
          case Unconfirmed _ -> new Retry.Now();
          case WaitEnded _ -> {
            restart();
            yield new Retry.After(0);
          }
          case Conflict conflict -> afterConflict(conflict, ranNanos);
          case NoRoom _ ->
              isOutOfPatience()
                  ? new Retry.GiveUp()
                  : new Retry.After(NoRoom.drawPauseNanos(loop.random()));
          case Declined _ -> {
            declines++;
            yield afterBackoff();
          }
          case TooOld _ -> {
            wasTooOld = true;
            yield isLastLongLoss(ranNanos) ? new Retry.GiveUp() : afterBackoff();
          }
          case StaleSnapshot stale -> {
            // A wait before the first failure was never counted.
            excuse(Math.min(stale.waitedNanos(), loop.nowNanos() - firstFailureNanos));
            yield afterBackoff();
          }
        };
    backoffNanos = Math.clamp(backoffNanos * 3 / 2, FIRST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
    return retry;
  }

  /** For work that takes no locks: waits until it may run again, or throws the reason. */
  public void pauseAfter(RetryReason reason, Lifeline lifeline) {
    switch (next(reason, 0)) {
      case Retry.Now() -> {}
      case Retry.After(long nanos) -> pause(nanos, lifeline);
      case Retry.Behind(_, long nanos) -> pause(nanos, lifeline);
      case Retry.GiveUp() -> throw reason;
    }
  }

  /** Waits out a {@link Retry}'s pause. None does not even end the fiber's turn. */
  public static void pause(long nanos, Lifeline lifeline) {
    if (nanos > 0) {
      lifeline.sleep(Stage.CONTENTION, nanos);
    }
  }

  /**
   * Whether to hold what it sets exclusively, since any dropped key declines a blind write (C5).
   */
  public boolean forgoesBlindness() {
    return declines > MOST_BLIND_DECLINES;
  }

  /** Whether a replay may well fail for its length alone, and so should log its reads (I5). */
  public boolean expectsLongRun() {
    return longLosses > 0 || wasTooOld;
  }

  /** No lock could have spared so long a run, and its time is no cause to give up (I4). */
  private boolean isLastLongLoss(long ranNanos) {
    if (ranNanos >= LONGEST_LOCK_NANOS * 9 / 10) {
      longLosses++;
      restart();
    }
    return longLosses == MOST_LONG_LOSSES;
  }

  private Retry afterConflict(Conflict conflict, long ranNanos) {
    if (isLastLongLoss(ranNanos)) {
      return new Retry.GiveUp();
    }
    boolean queues = conflict.element() != Conflict.NO_ELEMENT;
    return isOutOfPatience()
        ? new Retry.GiveUp()
        : new Retry.Behind(
            conflict, drawPauseNanos(queues ? QUEUED_PAUSE_NANOS : LONGEST_PAUSE_NANOS));
  }

  private Retry afterBackoff() {
    return isOutOfPatience()
        ? new Retry.GiveUp()
        : new Retry.After(drawPauseNanos(LONGEST_PAUSE_NANOS));
  }

  /** At random, so that rivals on other proxies fall out of step. */
  private long drawPauseNanos(long mostNanos) {
    return backoffNanos == 0 ? 0 : loop.random().nextLong(Math.min(backoffNanos, mostNanos));
  }

  /** Waits for others' locks have a patience of their own, so that replays may follow them. */
  private void excuse(long waitedNanos) {
    excusedNanos = Math.min(excusedNanos + waitedNanos, Lifeline.PATIENCE_NANOS);
  }

  private boolean isOutOfPatience() {
    return loop.nowNanos() - firstFailureNanos - excusedNanos > Lifeline.PATIENCE_NANOS;
  }

  private void restart() {
    firstFailureNanos = loop.nowNanos();
    excusedNanos = 0;
    backoffNanos = 0;
  }
}
