package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.commit.Conflict;
import keystone.proxy.commit.Contention;
import keystone.proxy.commit.NoRoom;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Loop;

/** Paces the attempts of one piece of work, and ends them when patience runs out. */
final class Retries {
  private static final long FIRST_PAUSE_NANOS = MICROSECONDS.toNanos(500);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  /** The head of a line is its proxy's only contender, and would starve if it stood back. */
  private static final long LINED_UP_PAUSE_NANOS = MILLISECONDS.toNanos(2);

  private final Loop loop;
  private final Lifeline lifeline;
  private final long firstFailureNanos;
  private long pauseNanos;

  /** Make it at the first failure. */
  Retries(Loop loop, Lifeline lifeline) {
    this.loop = loop;
    this.lifeline = lifeline;
    this.firstFailureNanos = loop.nowNanos();
  }

  /** Waits, at random so that rivals on other proxies fall out of step, or throws the failure. */
  void pauseAfter(StaleSnapshot failure) {
    if (loop.nowNanos() - firstFailureNanos > Lifeline.PATIENCE_NANOS) {
      throw failure;
    }
    if (failure instanceof NoRoom) {
      lifeline.sleep(NoRoom.drawPauseNanos(loop.random()));
    } else if (pauseNanos > 0) {
      boolean linedUp =
          failure instanceof Conflict conflict && conflict.element() != Contention.NONE;
      lifeline.sleep(
          loop.random()
              .nextLong(linedUp ? Math.min(pauseNanos, LINED_UP_PAUSE_NANOS) : pauseNanos));
    }
    pauseNanos = Math.clamp(pauseNanos * 3 / 2, FIRST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
  }
}
