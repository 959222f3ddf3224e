package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static keystone.proxy.read.Part.NO_NODES;
import static keystone.proxy.read.ReadLinks.FIRST_PATIENCE_NANOS;

import java.util.ArrayList;
import java.util.List;
import keystone.wire.storage.ReadReply.Reason;

/** The targets of one read that no replica could answer just now, until they are asked again. */
final class ReadRetries implements ShedReads.Waiter {
  /** About the time in which a node's queue for its disk empties. */
  private static final long LEAST_PAUSE_NANOS = MILLISECONDS.toNanos(10);

  private static final long MOST_PAUSE_NANOS = MILLISECONDS.toNanos(100);

  private final HopRead read;
  private final ReadRouter router;
  private final ReadView view;
  private final long sinceNanos;
  private final List<Retry> inLine = new ArrayList<>();
  private long nextPauseNanos = LEAST_PAUSE_NANOS;
  private int waiting;
  private boolean ended;

  private record Retry(int[] targets, byte[] within, int[] shedBy, Reason reason) {}

  ReadRetries(HopRead read, ReadRouter router, ReadView view) {
    this.read = read;
    this.router = router;
    this.view = view;
    sinceNanos = router.nowNanos();
  }

  /**
   * Asks again in a while, or fails the read. Its patience ends a wait that gets nowhere.
   *
   * @param shedBy the node that turned them away, if the others have not been asked
   */
  void add(int[] targets, byte[] within, int[] shedBy, Reason reason) {
    Retry retry = new Retry(targets, within, shedBy, reason);
    waiting++;
    if (view.waitsOut(reason)) {
      schedule(retry, MOST_PAUSE_NANOS);
    } else if (reason == Reason.OVERLOADED) {
      inLine.add(retry);
      router.shedReads().add(this);
    } else {
      read.giveUp(reason);
    }
  }

  boolean isEmpty() {
    return waiting == 0;
  }

  void end() {
    ended = true;
    router.shedReads().leave(this);
  }

  @Override
  public void mayAskAgain() {
    scheduleLine(nextPauseNanos);
    nextPauseNanos = Math.min(2 * nextPauseNanos, MOST_PAUSE_NANOS);
  }

  @Override
  public void foundNoPlace() {
    if (view.waitsOut(Reason.OVERLOADED)) {
      scheduleLine(MOST_PAUSE_NANOS);
    } else if (!ended) {
      read.giveUp(Reason.OVERLOADED);
      read.wakeIfReady();
    }
  }

  private void scheduleLine(long pauseNanos) {
    inLine.forEach(retry -> schedule(retry, pauseNanos));
    inLine.clear();
  }

  private void schedule(Retry retry, long pauseNanos) {
    router.schedule(pauseNanos, () -> ask(retry));
  }

  /** The other replicas are colder, so they are asked only when a lost request would be. */
  private void ask(Retry retry) {
    if (!ended) {
      waiting--;
      if (retry.shedBy.length > 0 && router.nowNanos() - sinceNanos > FIRST_PATIENCE_NANOS) {
        read.ask(retry.targets, retry.within, retry.shedBy, retry.reason);
      } else {
        read.ask(retry.targets, retry.within, NO_NODES, Reason.WRONG_COPY);
      }
      read.wakeIfReady();
    }
  }
}
