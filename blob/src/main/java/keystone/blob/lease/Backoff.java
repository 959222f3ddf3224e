package keystone.blob.lease;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import keystone.runtime.Loop;

/** Exponential backoff with jitter. Call it on its loop only. */
public final class Backoff {
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(25);

  private final Loop loop;
  private final long maxPauseNanos;
  private long pauseNanos;
  private long endNanos;

  public Backoff(Loop loop, long maxPauseNanos) {
    this.loop = loop;
    this.maxPauseNanos = maxPauseNanos;
  }

  /** Begins a pause of twice the last. Failures of requests that ran side by side count once. */
  public void pause() {
    pauseAtMost(maxPauseNanos);
  }

  /** The same, but of no more than this. */
  void pauseAtMost(long mostNanos) {
    if (isOver()) {
      pauseNanos = Math.min(mostNanos, Math.max(FIRST_PAUSE_NANOS, 2 * pauseNanos));
      endNanos = loop.nowNanos() + loop.random().nextLong(pauseNanos * 3 / 4, pauseNanos);
    }
  }

  /** Follows a success among failures. It undoes two of them, so random ones do not add up. */
  void ease() {
    pauseNanos = pauseNanos / 4 < FIRST_PAUSE_NANOS ? 0 : pauseNanos / 4;
    endNanos = loop.nowNanos();
  }

  public void reset() {
    pauseNanos = 0;
  }

  public boolean isReset() {
    return pauseNanos == 0;
  }

  public boolean isOver() {
    return isReset() || loop.nowNanos() - endNanos >= 0;
  }

  /** Completes, in a later task of the loop, when the present pause has ended. */
  CompletableFuture<?> over() {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    loop.schedule(Math.max(0, endNanos - loop.nowNanos()), () -> over.complete(true));
    return over;
  }
}
