package keystone.blob.s3;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.Retries;

/**
 * How long one upload may go without sending a byte or being answered. A gateway may take a body
 * whole and pass it on slowly, so the limit doubles whenever an attempt has used it up, but only if
 * the server answers other requests. An outage so leaves no long wait behind.
 */
final class UploadTimeout {
  static final long FIRST_MILLIS = 30_000;

  private final long firstMillis;
  private final long longestMillis;
  private final Supplier<CompletableFuture<?>> probe;
  private final BooleanSupplier isAwaited;
  private volatile long limitMillis;

  /**
   * Makes the limit of a first attempt.
   *
   * @param probe makes a small request of the same server
   * @param isAwaited as for {@link Retries}. Such an upload may have no third attempt, so its limit
   *     does not double but goes straight to the longest
   */
  UploadTimeout(int bytes, Supplier<CompletableFuture<?>> probe, BooleanSupplier isAwaited) {
    this.isAwaited = isAwaited;
    this.probe = probe;
    longestMillis = S3BlobStore.timeoutMillisFor(bytes);
    firstMillis = Math.min(FIRST_MILLIS, longestMillis);
    limitMillis = firstMillis;
  }

  /** Makes one attempt, which is given its limit. */
  <T> CompletableFuture<T> attempt(LongFunction<CompletableFuture<T>> request) {
    long usedMillis = limitMillis;
    return request
        .apply(usedMillis)
        .exceptionallyCompose(failure -> {
          BlobException cause = BlobException.of(failure);
          if (cause.kind() != BlobException.Kind.TIMED_OUT || firstMillis == longestMillis) {
            throw cause;
          }
          return probe
              .get()
              .handle((_, refusal) -> {
                boolean answers = refusal == null || !GuardedEndpoint.isSilence(refusal);
                long nextMillis = isAwaited.getAsBoolean() ? longestMillis : 2 * usedMillis;
                limitMillis = answers ? Math.min(longestMillis, nextMillis) : firstMillis;
                throw cause;
              });
        });
  }
}
