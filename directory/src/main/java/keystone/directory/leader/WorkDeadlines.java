package keystone.directory.leader;

import java.util.PriorityQueue;
import keystone.directory.state.Command;
import keystone.runtime.Loop;
import keystone.wire.directory.WorkDeadline;

/**
 * Sees to it that a version which is given after a tick's deadline either holds that tick's work,
 * or is never followed by it (W16).
 */
final class WorkDeadlines {
  private final Loop loop;
  private final Rounds rounds;
  private final long startNanos;

  /** The deadlines of the work that has been proposed, and not yet applied. */
  private final PriorityQueue<Long> undecided = new PriorityQueue<>();

  WorkDeadlines(Loop loop, Rounds rounds) {
    this.loop = loop;
    this.rounds = rounds;
    startNanos = loop.nowNanos();
  }

  WorkDeadline grant() {
    return new WorkDeadline(rounds.term(), nowNanos() + WorkDeadline.LIFE_NANOS);
  }

  /** False if the deadline has passed or is another leader's. */
  boolean admits(WorkDeadline deadline) {
    return deadline.term() == rounds.term() && deadline.nanos() > nowNanos();
  }

  /** Takes work whose deadline it has just admitted. */
  void propose(Command.Work work, WorkDeadline deadline) {
    undecided.add(deadline.nanos());
    rounds.propose(work);
    rounds.afterNext(_ -> undecided.remove(deadline.nanos()));
  }

  /** Whether work may yet be applied whose client has been told that its outcome is unknown. */
  boolean hasOverdue() {
    return !undecided.isEmpty() && undecided.element() <= nowNanos();
  }

  private long nowNanos() {
    return loop.nowNanos() - startNanos;
  }
}
