package keystone.node.bucket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.runtime.Loop;

/**
 * Shows that one object has reached the cluster's bucket, before a manifest names it (B7). The
 * marker is read first and the object second, both after the upload: if the endpoint had another
 * bucket at any time in between, one of them fails. Its seal, which no other bucket has, is logged
 * before the object is read, and is read last (B8). Call it on the node's loop only.
 */
final class UploadProof {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final Supplier<CompletableFuture<?>> confirmEndpoint;
  private final ObjectAudit audit;
  private final String name;
  private final Supplier<CompletableFuture<?>> confirmSeal;
  private final long deadlineNanos;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();

  UploadProof(
      Loop loop,
      Supplier<CompletableFuture<?>> confirmEndpoint,
      ObjectAudit audit,
      String name,
      Supplier<CompletableFuture<?>> confirmSeal,
      long patienceNanos) {
    this.loop = loop;
    this.confirmEndpoint = confirmEndpoint;
    this.audit = audit;
    this.name = name;
    this.confirmSeal = confirmSeal;
    deadlineNanos = loop.nowNanos() + patienceNanos;
  }

  /** The future completes on the loop. A failure is retryable: the job is to be done again. */
  CompletableFuture<Boolean> start() {
    confirmEndpoint
        .get()
        .thenCompose(_ -> audit.hasByte(name, 0))
        .thenCompose(present -> confirmSeal.get().thenApply(_ -> present))
        .whenCompleteAsync(
            (present, failure) -> {
              if (failure == null && present) {
                result.complete(true);
              } else if (failure == null) {
                fail("the bucket lacks " + name + ", which must have gone to another");
              } else if (loop.nowNanos() - deadlineNanos < 0) {
                loop.schedule(RETRY_NANOS, this::start);
              } else {
                fail("cannot confirm " + name + ": " + BlobException.of(failure).getMessage());
              }
            },
            loop);
    return result;
  }

  private void fail(String reason) {
    result.completeExceptionally(new BlobException(BlobException.Kind.UNAVAILABLE, reason));
  }
}
