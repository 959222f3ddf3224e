package keystone.directory.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import keystone.runtime.Loop;

/**
 * Confirms that this member still leads, without a log entry.
 *
 * <p>A member raises its term before it votes or follows. So if a quorum, asked after some moment,
 * is still in the leader's term, no later leader had been elected by that moment.
 */
public final class Confirmations {
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(20);

  private record Round(long number, long term, ReplicatedLog.Completion done) {}

  private final Loop loop;
  private final RollCall rollCall;
  private final LongSupplier leadingTerm;
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private boolean watching;

  public Confirmations(Loop loop, RollCall rollCall, LongSupplier leadingTerm) {
    this.loop = loop;
    this.rollCall = rollCall;
    this.leadingTerm = leadingTerm;
    rollCall.listen(_ -> settle());
  }

  /**
   * Succeeds if this member leads now, and a quorum asked from now on is in the same term. Every
   * entry that any leader had applied before the call has then been applied here.
   */
  public void confirm(ReplicatedLog.Completion done) {
    Round round = new Round(rollCall.ask(), leadingTerm.getAsLong(), done);
    rounds.add(round);
    if (rollCall.quorum() == 1 || round.term == 0) {
      loop.execute(this::settle);
    } else if (!watching) {
      watching = true;
      loop.schedule(REPEAT_NANOS, this::repeat);
    }
  }

  private void settle() {
    while (!rounds.isEmpty()) {
      Round round = rounds.peek();
      boolean leads = round.term != 0 && round.term == leadingTerm.getAsLong();
      if (leads && 1 + supporters(round) < rollCall.quorum()) {
        return;
      }
      rounds.remove();
      round.done.complete(leads);
    }
  }

  private long supporters(Round round) {
    return rollCall.others().stream()
        .filter(other -> other.answeredNumber >= round.number && other.answer.term() == round.term)
        .count();
  }

  private void repeat() {
    settle();
    watching = !rounds.isEmpty();
    if (watching) {
      rollCall.ask();
      loop.schedule(REPEAT_NANOS, this::repeat);
    }
  }
}
