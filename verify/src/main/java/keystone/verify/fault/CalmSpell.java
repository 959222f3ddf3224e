package keystone.verify.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import keystone.verify.record.Event;
import keystone.verify.record.Recorder;

/** A time with no fault in force. Once the cluster has settled, it marks each second as calm. */
public final class CalmSpell implements AutoCloseable {
  /** Enough for a request that is sent in the first two to run out of time. */
  private static final int SECONDS_TO_JUDGE = Event.Calm.ANSWER_SECONDS + 3;

  private final Recorder recorder;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final CompletableFuture<Boolean> judged = new CompletableFuture<>();
  private int seconds;

  /** Call it when the last fault has been undone. */
  public CalmSpell(Recorder recorder) {
    this.recorder = recorder;
    var _ = timer.scheduleWithFixedDelay(this::mark, Event.Calm.SETTLE_SECONDS, 1, SECONDS);
  }

  /** Returns once the spell has been long enough to show a request that hangs. */
  public void awaitJudgement() {
    judged.join();
  }

  /** Call it before the next fault. */
  @Override
  public void close() {
    timer.close();
    recorder.add(new Event.CalmEnded());
  }

  private void mark() {
    try {
      recorder.add(new Event.Calm());
    } catch (RuntimeException e) {
      judged.completeExceptionally(e);
    }
    if (++seconds == SECONDS_TO_JUDGE) {
      judged.complete(true);
    }
  }
}
