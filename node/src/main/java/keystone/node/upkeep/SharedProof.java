package keystone.node.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import keystone.node.bucket.BucketWatch.Confirmer;
import keystone.runtime.Loop;

/**
 * Has the uploads of many small jobs confirmed together (B7). The marker and the barrier take
 * several requests, and each object only one more. Call it on the node's loop only.
 */
final class SharedProof implements Confirmer {
  private static final long MOST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Loop loop;
  private final Confirmer bucket;
  private final BooleanSupplier expectsMore;
  private List<String> gathered = new ArrayList<>();
  private CompletableFuture<Void> confirmed = new CompletableFuture<>();
  private Loop.Timer timer = () -> {};

  /** The last job waits for no other, so a build ends no later. */
  SharedProof(Loop loop, Confirmer bucket, BooleanSupplier expectsMore) {
    this.loop = loop;
    this.bucket = bucket;
    this.expectsMore = expectsMore;
  }

  @Override
  public CompletableFuture<Void> confirm(List<String> names) {
    CompletableFuture<Void> result = names.isEmpty() ? CompletableFuture.allOf() : confirmed;
    if (gathered.isEmpty() && !names.isEmpty()) {
      timer = loop.schedule(MOST_WAIT_NANOS, this::start);
    }
    gathered.addAll(names);
    if (!gathered.isEmpty() && !expectsMore.getAsBoolean()) {
      timer.cancel();
      start();
    }
    return result;
  }

  private void start() {
    List<String> names = gathered;
    CompletableFuture<Void> result = confirmed;
    gathered = new ArrayList<>();
    confirmed = new CompletableFuture<>();
    bucket
        .confirm(names)
        .whenComplete((_, failure) -> {
          if (failure == null) {
            result.complete(null);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }
}
