package keystone.proxy.locks;

import keystone.proxy.commit.Contention;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** One transaction's turn in its proxy's queue, which lapses as a lock on rows does (I4). */
final class OwnTurn {
  private record Held(Contention.Turn turn, long sinceNanos, Loop.Timer lapse) {}

  private final Loop loop;
  private final Contention queues;
  private final Lifeline lifeline;
  private @Nullable Held held;

  OwnTurn(Loop loop, Contention queues, Lifeline lifeline) {
    this.loop = loop;
    this.queues = queues;
    this.lifeline = lifeline;
  }

  boolean isHeld() {
    return held != null;
  }

  /** Waits for the turn at an element, unless it has that one. */
  void take(long element) {
    if (held == null || held.turn.element() != element) {
      release();
      hold(queues.awaitTurn(element, loop, lifeline));
    }
  }

  /**
   * Returns for how much longer those behind it may be kept waiting. If that is less than it needs,
   * they go first.
   */
  long makeTimeFor(long neededNanos) {
    if (held != null && leftNanos() < neededNanos) {
      long element = held.turn.element();
      release();
      hold(queues.awaitLastTurn(element, loop, lifeline));
    }
    return leftNanos();
  }

  /** It never blocks. */
  void release() {
    Held ended = held;
    held = null;
    if (ended != null) {
      ended.lapse.cancel();
      ended.turn.close();
    }
  }

  private long leftNanos() {
    return RetryPolicy.LONGEST_LOCK_NANOS - (held == null ? 0 : loop.nowNanos() - held.sinceNanos);
  }

  private void hold(Contention.Turn turn) {
    held =
        new Held(
            turn, loop.nowNanos(), loop.schedule(RetryPolicy.LONGEST_LOCK_NANOS, this::release));
  }
}
