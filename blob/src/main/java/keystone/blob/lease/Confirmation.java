package keystone.blob.lease;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.runtime.Loop;
import keystone.wire.directory.UploadBarrier;

/**
 * Shows that some uploads to one endpoint have reached the cluster's bucket (B7). The marker is
 * read first and the objects second, all after the uploads: if the endpoint had another bucket at
 * any time in between, one of them fails. Their barrier, which no other bucket has, is logged
 * before the objects are read, and is read last (B8). Call it on its loop only.
 */
final class Confirmation {
  private static final int READS_AT_ONCE = 64;

  private final Loop loop;
  private final long patienceNanos;
  private final EndpointCheck check;
  private final BarrierWriter writer;
  private final Backoff backoff;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private List<String> left;
  private CompletableFuture<UploadBarrier> barrier;
  private long failingSinceNanos;

  Confirmation(
      Loop loop, LeaseTerms terms, EndpointCheck check, BarrierWriter writer, List<String> names) {
    this.loop = loop;
    this.check = check;
    this.writer = writer;
    patienceNanos = terms.durationNanos();
    backoff = new Backoff(loop, terms.maxPauseNanos());
    left = names;
    barrier = writer.next();
  }

  CompletableFuture<Boolean> start() {
    List<String> batch = left.subList(0, Math.min(READS_AT_ONCE, left.size()));
    check
        .require(Depth.MARKER)
        .thenCompose(_ -> barrier)
        .thenCompose(_ -> firstMissing(batch))
        .thenCompose(missing -> requireBarrier().thenApply(_ -> missing))
        .whenComplete((missing, failure) -> {
          if (failure != null) {
            retry(batch.getFirst(), BlobException.of(failure));
          } else if (missing.isPresent()) {
            check.suspect();
            fail("the bucket lacks " + missing.get() + ", which must have gone to another");
          } else if (batch.size() == left.size()) {
            result.complete(true);
          } else {
            left = left.subList(batch.size(), left.size());
            backoff.reset();
            start();
          }
        });
    return result;
  }

  private CompletableFuture<Optional<String>> firstMissing(List<String> names) {
    List<CompletableFuture<Boolean>> reads =
        names.stream().map(name -> check.store().hasByte(name, 0)).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            IntStream.range(0, names.size())
                .filter(at -> !reads.get(at).join())
                .mapToObj(names::get)
                .findFirst());
  }

  /** One that is gone may only have been swept, if there are many objects or the reads are slow. */
  private CompletableFuture<Void> requireBarrier() {
    return barrier
        .thenCompose(check::missing)
        .thenAccept(missing -> {
          if (missing.isPresent()) {
            barrier = writer.next();
            throw new BlobException(
                BlobException.Kind.UNAVAILABLE, "the bucket lacks " + missing.get());
          }
        });
  }

  private void retry(String name, BlobException cause) {
    failingSinceNanos = backoff.isReset() ? loop.nowNanos() : failingSinceNanos;
    if (barrier.isCompletedExceptionally() || loop.nowNanos() - failingSinceNanos > patienceNanos) {
      fail("cannot confirm " + name + ": " + cause.getMessage());
    } else {
      backoff.pause();
      backoff.over().thenRun(this::start);
    }
  }

  private void fail(String reason) {
    result.completeExceptionally(new BlobException(BlobException.Kind.UNAVAILABLE, reason));
  }
}
