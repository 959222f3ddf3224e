package keystone.node.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Times a node's uploads, since a bucket that can be read may still refuse them or let them hang
 * (P16). A job may be slow or fail for other reasons, so a small trial upload settles the doubt. It
 * also shows when a node that no longer has jobs could upload again. Call it on the node's loop.
 */
final class UploadCheck {
  private static final long TRIAL_AFTER_NANOS = SECONDS.toNanos(3);
  private static final long TRIAL_GAP_NANOS = SECONDS.toNanos(1);
  private static final long TRIAL_PATIENCE_NANOS = SECONDS.toNanos(10);

  private final Loop loop;
  private final Supplier<CompletableFuture<?>> trials;
  private int runningJobs;
  private boolean owed;
  private long owedSinceNanos;
  private @Nullable CompletableFuture<?> trial;
  private long trialAtNanos;

  UploadCheck(Loop loop, Supplier<CompletableFuture<?>> trials) {
    this.loop = loop;
    this.trials = trials;
    trialAtNanos = loop.nowNanos();
  }

  void follow(CompletableFuture<?> upload) {
    jobStarted();
    upload.whenCompleteAsync((_, failure) -> jobEnded(failure == null), loop);
  }

  void jobStarted() {
    runningJobs++;
    owedSinceNanos = owed ? owedSinceNanos : loop.nowNanos();
    owed = true;
  }

  void jobEnded(boolean uploaded) {
    runningJobs--;
    if (uploaded) {
      succeeded();
    }
  }

  /** For how long it has had something to upload, and no upload has succeeded. */
  long failingNanos() {
    return owed ? loop.nowNanos() - owedSinceNanos : 0;
  }

  /**
   * Makes a trial if one is due.
   *
   * @param permitted whether the bucket is known to be this cluster's now (B2)
   */
  void tick(boolean permitted) {
    long ageNanos = loop.nowNanos() - trialAtNanos;
    if (trial != null && (trial.isDone() || !permitted || ageNanos > TRIAL_PATIENCE_NANOS)) {
      trial.cancel(false);
      trial = null;
    }
    if (trial == null
        && permitted
        && ageNanos >= TRIAL_GAP_NANOS
        && failingNanos() > TRIAL_AFTER_NANOS) {
      trialAtNanos = loop.nowNanos();
      trial = trials.get();
      trial.thenRunAsync(this::succeeded, loop);
    }
  }

  private void succeeded() {
    owed = runningJobs > 0;
    owedSinceNanos = loop.nowNanos();
  }
}
