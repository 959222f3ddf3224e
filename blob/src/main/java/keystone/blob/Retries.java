package keystone.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Tries a request again. A caller that completes the result itself stops further attempts. */
public final class Retries {
  private static final int MAX_ATTEMPTS = 8;

  private Retries() {}

  /** With growing pauses, for as long as its failures are retryable. */
  public static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> request) {
    return of(request, () -> false);
  }

  /**
   * The same, for a request that may be a command's.
   *
   * @param isAwaited whether to go on until it has been failing for as long as a command waits
   */
  public static <T> CompletableFuture<T> of(
      Supplier<CompletableFuture<T>> request, BooleanSupplier isAwaited) {
    CompletableFuture<T> result = new CompletableFuture<>();
    attempt(request, isAwaited, 1, 0, result);
    return result;
  }

  private static <T> void attempt(
      Supplier<CompletableFuture<T>> request,
      BooleanSupplier isAwaited,
      int number,
      long failingSinceNanos,
      CompletableFuture<T> result) {
    if (result.isDone()) {
      return;
    }
    request
        .get()
        .whenComplete((value, failure) -> {
          long sinceNanos = number == 1 ? System.nanoTime() : failingSinceNanos;
          boolean mayGoOn =
              number < MAX_ATTEMPTS
                  || (isAwaited.getAsBoolean()
                      && System.nanoTime() - sinceNanos
                          < SECONDS.toNanos(CommandBlobs.PATIENCE_SECONDS));
          if (failure == null) {
            result.complete(value);
          } else if (!mayGoOn || !BlobException.of(failure).retryable()) {
            result.completeExceptionally(BlobException.of(failure));
          } else {
            new CompletableFuture<Boolean>()
                .completeOnTimeout(
                    true, pauseMillis(Math.min(number, MAX_ATTEMPTS - 1)), MILLISECONDS)
                .thenRun(() -> attempt(request, isAwaited, number + 1, sinceNanos, result))
                .exceptionally(thrown -> {
                  result.completeExceptionally(BlobException.of(thrown));
                  return null;
                });
          }
        });
  }

  /** How long to wait after an attempt has failed. They count from 1. */
  public static long pauseMillis(int attempt) {
    return ThreadLocalRandom.current().nextLong(10L << attempt, 20L << attempt);
  }
}
