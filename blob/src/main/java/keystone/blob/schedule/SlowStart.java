package keystone.blob.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How many requests of background work may be in flight after an outage of an endpoint. Every job
 * and fill on every node is then waiting, and each answer sets off work on the cores that queries
 * need. For the scheduler's loop.
 */
final class SlowStart {
  /** So long with requests in flight, and none delivered, is an outage. */
  private static final long OUTAGE_NANOS = SECONDS.toNanos(2);

  private static final long DOUBLING_NANOS = MILLISECONDS.toNanos(2000);
  private static final int DOUBLINGS = 4;

  private int inFlight;
  private boolean isWaiting;
  private long waitingSinceNanos;
  private long returnedAtNanos = -DOUBLINGS * DOUBLING_NANOS;

  void started(long nowNanos) {
    inFlight++;
    waitingSinceNanos = isWaiting ? waitingSinceNanos : nowNanos;
    isWaiting = true;
  }

  void finished(boolean delivered, long nowNanos) {
    inFlight--;
    if (nowNanos - waitingSinceNanos >= OUTAGE_NANOS) {
      returnedAtNanos = nowNanos;
    }
    waitingSinceNanos = delivered ? nowNanos : waitingSinceNanos;
    isWaiting = inFlight > 0;
  }

  int requests(long nowNanos) {
    long doublings = (nowNanos - returnedAtNanos) / DOUBLING_NANOS;
    return doublings < DOUBLINGS ? 1 << doublings : Integer.MAX_VALUE;
  }
}
