package keystone.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.runtime.Loop;

/** Tries a request again. A caller that completes the result itself stops further attempts. */
public final class Retries {
  private static final long THROTTLED_PAUSE_NANOS = MILLISECONDS.toNanos(25);
  private static final Retries PATIENT = new Retries(8, BlobException::retryable, Retries::backOff);

  private final int maxAttempts;
  private final Predicate<BlobException> isWorthIt;
  private final IntFunction<CompletableFuture<?>> pauseAfter;

  private Retries(
      int maxAttempts,
      Predicate<BlobException> isWorthIt,
      IntFunction<CompletableFuture<?>> pauseAfter) {
    this.maxAttempts = maxAttempts;
    this.isWorthIt = isWorthIt;
    this.pauseAfter = pauseAfter;
  }

  /** With growing pauses, for as long as its failures are retryable. */
  public static <T> CompletableFuture<T> of(Supplier<CompletableFuture<T>> request) {
    return PATIENT.run(request);
  }

  /** Only if it is throttled, and briefly, for a caller that must soon know of an outage. */
  public static <T> CompletableFuture<T> ifThrottled(
      Loop loop, Supplier<CompletableFuture<T>> request) {
    return new Retries(5, cause -> cause.kind() == BlobException.Kind.THROTTLED, _ -> pauseOn(loop))
        .run(request);
  }

  private <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    attempt(request, 1, result);
    return result;
  }

  private <T> void attempt(
      Supplier<CompletableFuture<T>> request, int number, CompletableFuture<T> result) {
    if (result.isDone()) {
      return;
    }
    request
        .get()
        .whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else if (number == maxAttempts || !isWorthIt.test(BlobException.of(failure))) {
            result.completeExceptionally(BlobException.of(failure));
          } else {
            pauseAfter
                .apply(number)
                .thenRun(() -> attempt(request, number + 1, result))
                .exceptionally(thrown -> {
                  result.completeExceptionally(BlobException.of(thrown));
                  return null;
                });
          }
        });
  }

  private static CompletableFuture<?> backOff(int attempt) {
    long pauseMillis = ThreadLocalRandom.current().nextLong(10L << attempt, 20L << attempt);
    return new CompletableFuture<Boolean>().completeOnTimeout(true, pauseMillis, MILLISECONDS);
  }

  private static CompletableFuture<?> pauseOn(Loop loop) {
    CompletableFuture<Boolean> pause = new CompletableFuture<>();
    loop.execute(() -> loop.schedule(THROTTLED_PAUSE_NANOS, () -> pause.complete(true)));
    return pause;
  }
}
