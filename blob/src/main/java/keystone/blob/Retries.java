package keystone.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Tries a request again. A caller that completes the result itself stops further attempts. */
public final class Retries {
  private static final int MAX_ATTEMPTS = 8;

  private final BooleanSupplier isAwaited;
  private final LongSupplier nanos;
  private int failures;
  private int timeouts;
  private long deadlineNanos;

  private Retries(BooleanSupplier isAwaited, LongSupplier nanos) {
    this.isAwaited = isAwaited;
    this.nanos = nanos;
  }

  /** With growing pauses, for as long as its failures are retryable. */
  public static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> request) {
    return of(request, () -> false);
  }

  /**
   * The same, for a request that may be a command's.
   *
   * @param isAwaited whether to go on until it has been failing for as long as a command waits,
   *     whatever the number of attempts
   */
  public static <T> CompletableFuture<T> of(
      Supplier<CompletableFuture<T>> request, BooleanSupplier isAwaited) {
    return of(request, isAwaited, System::nanoTime);
  }

  static <T> CompletableFuture<T> of(
      Supplier<CompletableFuture<T>> request, BooleanSupplier isAwaited, LongSupplier nanos) {
    CompletableFuture<T> result = new CompletableFuture<>();
    new Retries(isAwaited, nanos).attempt(request, result);
    return result;
  }

  private <T> void attempt(Supplier<CompletableFuture<T>> request, CompletableFuture<T> result) {
    if (result.isDone()) {
      return;
    }
    request
        .get()
        .whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else if (!goesOnAfter(BlobException.of(failure))) {
            result.completeExceptionally(BlobException.of(failure));
          } else {
            new CompletableFuture<Boolean>()
                .completeOnTimeout(
                    true, pauseMillis(Math.min(failures, MAX_ATTEMPTS - 1)), MILLISECONDS)
                .thenRun(() -> attempt(request, result))
                .exceptionally(thrown -> {
                  result.completeExceptionally(BlobException.of(thrown));
                  return null;
                });
          }
        });
  }

  /** The attempt after an upload's first timeout has the limit that a slow gateway needs. */
  private boolean goesOnAfter(BlobException failure) {
    if (++failures == 1) {
      deadlineNanos = nanos.getAsLong() + SECONDS.toNanos(CommandBlobs.PATIENCE_SECONDS);
    }
    boolean isFirstTimeout = failure.kind() == BlobException.Kind.TIMED_OUT && ++timeouts == 1;
    return failure.retryable()
        && (isAwaited.getAsBoolean()
            ? isFirstTimeout || nanos.getAsLong() - deadlineNanos < 0
            : failures < MAX_ATTEMPTS);
  }

  /** How long to wait after an attempt has failed. They count from 1. */
  public static long pauseMillis(int attempt) {
    return ThreadLocalRandom.current().nextLong(10L << attempt, 20L << attempt);
  }
}
