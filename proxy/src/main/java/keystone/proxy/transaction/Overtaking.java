package keystone.proxy.transaction;

import java.util.List;
import keystone.model.change.Change;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.ChangedRead;
import keystone.proxy.locks.LockEscalation;
import keystone.proxy.retry.Conflict;
import keystone.proxy.retry.RetryReason;
import keystone.proxy.retry.TooOld;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Gets a run that outlasts any lock past its rivals, by moving it to later snapshots (I5). */
final class Overtaking {
  /** Enough for its locks to widen from rows to labels. */
  private static final int MOST_MOVES = 3;

  private final Loop loop;
  private final TransactionMeter meter;
  private final LockEscalation locks;

  /** What has kept an attempt of the current statement or commit from moving. */
  private @Nullable ChangedRead contested;

  private List<Change> refused = List.of();

  Overtaking(Loop loop, TransactionMeter meter, LockEscalation locks) {
    this.loop = loop;
    this.meter = meter;
    this.locks = locks;
  }

  /** As {@link LockEscalation#prepare}, but an attempt that is refused moves if it can. */
  void prepare(Attempt attempt, List<Change> changes, boolean mayGiveWay) {
    for (int moves = 0; ; moves++) {
      try {
        locks.prepare(attempt, changes, mayGiveWay);
        return;
      } catch (Conflict | TooOld reason) {
        if (moves == MOST_MOVES || !tryToOvertake(attempt, reason)) {
          contested =
              attempt.reads().changedRead() == null ? contested : attempt.reads().changedRead();
          throw reason;
        }
      }
    }
  }

  /** Has a new attempt lock its rows and move just before it reads what rivals keep changing. */
  void guide(Attempt fresh) {
    if (contested != null) {
      fresh.reads().before(contested, () -> catchUp(fresh));
    }
  }

  void endStep() {
    contested = null;
    refused = List.of();
  }

  private void catchUp(Attempt attempt) {
    if (contested != null && attempt.mayMove()) {
      locks.lockRowsIf(refused, contested.ageNanos(), attempt.reads()::tryToMove);
    }
  }

  /**
   * A first move shows that this can be done, and how long it takes, before any rival has to wait
   * for one.
   */
  private boolean tryToOvertake(Attempt attempt, RetryReason reason) {
    refused = reason instanceof Conflict conflict ? conflict.changes() : List.of();
    long begunNanos = loop.nowNanos();
    if (!attempt.mayMove() || !tryToMove(attempt)) {
      return false;
    }
    if (reason instanceof Conflict) {
      locks.lockRows(refused, loop.nowNanos() - begunNanos);
      return tryToMove(attempt);
    }
    return true;
  }

  private boolean tryToMove(Attempt attempt) {
    meter.start();
    boolean moved = attempt.reads().tryToMove();
    meter.stop();
    return moved;
  }
}
