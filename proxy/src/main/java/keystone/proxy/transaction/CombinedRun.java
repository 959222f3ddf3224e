package keystone.proxy.transaction;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import keystone.model.change.Change;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.SharedRows;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.combine.Layer;
import keystone.proxy.combine.Member;
import keystone.proxy.combine.Member.Ending;
import keystone.proxy.locks.LockEscalation;
import keystone.proxy.management.LastingEffects;
import keystone.proxy.retry.Conflict;
import keystone.proxy.retry.Unconfirmed;
import keystone.query.graph.WriteSet;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** The tries of an auto-commit write, once it has lost a row and may share a commit (W40). */
final class CombinedRun implements Member.Work {
  /** Alone it can lock its rows, and so does not starve between groups that lose to each other. */
  private static final int MOST_JOINS = 8;

  private record Loss(Conflict conflict, long ranNanos) {}

  private final AttemptSeries attempts;
  private final Function<Attempt, Summary> statement;
  private List<Change> expected = List.of();
  private int joinsLeft = MOST_JOINS;
  private @Nullable Loss lost;

  /** The loss for which it joined a group that could not take it. */
  private @Nullable Loss left;

  private @Nullable Summary summary;
  private boolean hasWritten;

  CombinedRun(AttemptSeries attempts, Function<Attempt, Summary> statement) {
    this.attempts = attempts;
    this.statement = statement;
  }

  /** Whether the next try, after this loss, is in a group. If not, it needs a turn of its own. */
  boolean tryToJoin(Conflict conflict, long ranNanos) {
    LockEscalation locks = attempts.locks();
    expected = locks.lastPrepared();
    boolean joins =
        joinsLeft > 0 && !locks.holdsOthersUp() && attempts.combiner().suits(conflict, expected);
    lost = joins ? new Loss(conflict, ranNanos) : null;
    return joins;
  }

  boolean isDue() {
    return lost != null;
  }

  /** Comes before a try of its own. Takes the turn or the lock that joining has put off. */
  void escalateIfLeft() {
    Loss loss = left;
    left = null;
    if (loss != null) {
      attempts.locks().escalate(loss.conflict, loss.ranNanos);
    }
  }

  /** Makes one try, with its commit. */
  Summary runAndCommit() {
    Loss loss = requireNonNull(lost);
    lost = null;
    joinsLeft--;
    Member member = new Member(attempts.lifeline, expected, this);
    String team = attempts.client.identity().team();
    Ending ending = attempts.combiner().join(loss.conflict.element(), team, member);
    switch (ending) {
      case Ending.Done(long version) -> attempts.noteVersion(version);
      case Ending.Failed(RuntimeException failure) -> throw failure;
      case Ending.Alone() -> {
        joinsLeft = 0;
        left = loss;
        // No further loss, which would hide how long its own runs take (I4).
        throw new Unconfirmed();
      }
    }
    if (hasWritten) {
      attempts.client.effects().note(LastingEffects.Extent.COMMIT);
    }
    attempts.release();
    return requireNonNull(summary);
  }

  @Override
  public Layer run(Snapshot snapshot, SharedRows rows) {
    attempts.meter.setHoldsOthersUp(true);
    try {
      SharedRows.Reads reads = rows.new Reads();
      Attempt attempt = attempts.beginInGroup(snapshot, reads);
      summary = statement.apply(attempt);
      attempt.writes().requireNoBreach();
      List<Change> changes = attempts.key.finalChanges(attempt);
      WriteSet holds = reads.holdsBeside(changes);
      hasWritten = !changes.isEmpty();
      return new Layer(
          attempt.writes(),
          changes,
          attempt.finalChanges().sharesOf(changes),
          holds,
          attempt.reads().certification(changes));
    } finally {
      attempts.meter.stop();
      attempts.meter.setHoldsOthersUp(false);
    }
  }

  @Override
  public void reviewRights() {
    attempts.client.reviewRights();
  }
}
