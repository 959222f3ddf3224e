package keystone.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Tries a request again. A caller that completes the result itself stops further attempts. */
public final class Retries {
  private static final int MAX_ATTEMPTS = 8;

  private Retries() {}

  /** With growing pauses, for as long as its failures are retryable. */
  public static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    attempt(request, 1, result);
    return result;
  }

  private static <T> void attempt(
      Supplier<CompletableFuture<T>> request, int number, CompletableFuture<T> result) {
    if (result.isDone()) {
      return;
    }
    request
        .get()
        .whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else if (number == MAX_ATTEMPTS || !BlobException.of(failure).retryable()) {
            result.completeExceptionally(BlobException.of(failure));
          } else {
            backOff(number)
                .thenRun(() -> attempt(request, number + 1, result))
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

  private static CompletableFuture<?> backOff(int attempt) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, pauseMillis(attempt), MILLISECONDS);
  }
}
