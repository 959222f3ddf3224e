package keystone.blob.s3;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.BlobUpload;
import keystone.blob.Retries;
import keystone.blob.WriteGuard;
import keystone.blob.lease.Barriers;
import keystone.blob.lease.Markers;
import org.jspecify.annotations.Nullable;

/** Holds back each change to one server until its guard allows it, and longer after a failure. */
final class GuardedEndpoint {
  private final int position;
  private final BooleanSupplier isAwaited;
  private final AtomicLong failures = new AtomicLong();
  private final AtomicLong confirmedFailures = new AtomicLong();
  private volatile WriteGuard guard = WriteGuard.NONE;

  /**
   * Makes one that allows everything until it is given a guard.
   *
   * @param isAwaited as for {@link Retries}
   */
  GuardedEndpoint(int position, BooleanSupplier isAwaited) {
    this.isAwaited = isAwaited;
    this.position = position;
  }

  void setGuard(WriteGuard guard) {
    this.guard = guard;
  }

  /** Makes one attempt at a delete. Any retry may outlast the lease under which it began. */
  <T> CompletableFuture<T> delete(Supplier<CompletableFuture<T>> attempt) {
    return change(attempt, BlobException::retryable);
  }

  private <T> CompletableFuture<T> change(
      Supplier<CompletableFuture<T>> attempt, Predicate<BlobException> counts) {
    return (hasFailed() ? confirm() : guard.admit(position))
        .thenCompose(_ -> watch(attempt.get(), counts));
  }

  private boolean hasFailed() {
    return failures.get() != confirmedFailures.get();
  }

  /**
   * Makes one attempt at storing an object. Data and barriers are confirmed afterwards (B7, B8),
   * but a marker is not.
   */
  <T> CompletableFuture<T> put(String name, Supplier<CompletableFuture<T>> attempt) {
    return change(
        () ->
            attempt
                .get()
                .whenComplete((_, failure) -> {
                  if (isSilence(failure)) {
                    guard.unanswered(name);
                  }
                }),
        Markers.isMarkerOrVote(name) && !Barriers.isBarrier(name)
            ? BlobException::retryable
            : GuardedEndpoint::isSilence);
  }

  /** Makes one attempt at storing a part, which by itself never becomes an object. */
  <T> CompletableFuture<T> part(Supplier<CompletableFuture<T>> attempt) {
    return hasFailed()
        ? change(attempt, GuardedEndpoint::isSilence)
        : watch(attempt.get(), GuardedEndpoint::isSilence);
  }

  /** An upload is begun and ended through the SDK, whose failures are not seen here. */
  BlobUpload guard(String name, BlobUpload upload) {
    return new BlobUpload() {
      @Override
      public CompletableFuture<Void> write(ByteBuffer part) {
        return upload.write(part);
      }

      @Override
      public CompletableFuture<Void> finish() {
        return Retries.of(() -> confirm(), isAwaited).thenCompose(_ -> put(name, upload::finish));
      }

      @Override
      public CompletableFuture<Void> abort() {
        return upload.abort();
      }
    };
  }

  private CompletableFuture<Void> confirm() {
    long seen = failures.get();
    return guard
        .reinspect(position)
        .thenRun(() -> confirmedFailures.accumulateAndGet(seen, Math::max));
  }

  private <T> CompletableFuture<T> watch(
      CompletableFuture<T> request, Predicate<BlobException> counts) {
    return request.whenComplete((_, failure) -> {
      if (failure != null && counts.test(BlobException.of(failure))) {
        failures.incrementAndGet();
      }
    });
  }

  static boolean isSilence(@Nullable Throwable failure) {
    return failure != null && BlobException.of(failure).isSilence();
  }
}
