package keystone.blob.s3;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import keystone.blob.BlobException;

/** Tries a request again, with growing pauses, for as long as its failures are retryable. */
final class Retries {
  private static final int MAX_ATTEMPTS = 8;

  private Retries() {}

  static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> request) {
    return attempt(request, 1);
  }

  private static <T> CompletableFuture<T> attempt(
      Supplier<CompletableFuture<T>> request, int number) {
    return request
        .get()
        .exceptionallyCompose(failure -> {
          if (number == MAX_ATTEMPTS || !BlobException.of(failure).retryable()) {
            return CompletableFuture.failedFuture(BlobException.of(failure));
          }
          long pauseMillis = ThreadLocalRandom.current().nextLong(10L << number, 20L << number);
          return new CompletableFuture<Boolean>()
              .completeOnTimeout(true, pauseMillis, TimeUnit.MILLISECONDS)
              .thenCompose(_ -> attempt(request, number + 1));
        });
  }
}
