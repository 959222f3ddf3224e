package keystone.runtime;

import org.jspecify.annotations.Nullable;

/** One task on a loop, which runs once at the earliest time that it has been set for. */
public final class Alarm {
  private static final Loop.Timer END_OF_TURN = () -> {};

  private final Loop loop;
  private final Runnable task;
  private final Runnable ring = this::ring;
  private final Runnable due = this::due;
  private Loop.@Nullable Timer timer;
  private long dueNanos;

  public Alarm(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /**
   * A time that has passed means the end of this turn. A paced loop takes the end of its next turn,
   * so that the task finds all that this brings.
   */
  public void setNoLaterThan(long atNanos) {
    if (timer != null) {
      if (END_OF_TURN.equals(timer) || dueNanos - atNanos <= 0) {
        return;
      }
      timer.cancel();
    }
    dueNanos = atNanos;
    long waitNanos = atNanos - loop.nowNanos();
    if (waitNanos > 0) {
      timer = loop.schedule(waitNanos + loop.pacer().turnAtOrAfter(atNanos) - atNanos, due);
    } else {
      ringAtEndOfTurn();
    }
  }

  /** Forgets the time that it was set for, unless it is to ring in this turn. */
  public void cancel() {
    if (timer != null && !END_OF_TURN.equals(timer)) {
      timer.cancel();
      timer = null;
    }
  }

  private void due() {
    if (loop.pacer().periodNanos() == 0) {
      ring();
    } else {
      ringAtEndOfTurn();
    }
  }

  private void ringAtEndOfTurn() {
    timer = END_OF_TURN;
    loop.atEndOfTurn(ring);
  }

  private void ring() {
    timer = null;
    task.run();
  }
}
