package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.runtime.Loop;

/** A bucket on four endpoints, any of which a test can pause. Listings are not held up. */
final class SpreadBucket extends ForwardingBlobStore {
  static final int ENDPOINTS = 4;

  private final BlobStore bucket;
  private final Loop loop;
  private final BitSet paused;
  private final Function<String, Integer> endpointOf;

  SpreadBucket(BlobStore bucket, Loop loop, BitSet paused) {
    this(bucket, loop, paused, name -> Endpoint.indexOf(name, ENDPOINTS));
  }

  private SpreadBucket(
      BlobStore bucket, Loop loop, BitSet paused, Function<String, Integer> endpointOf) {
    super(bucket);
    this.bucket = bucket;
    this.loop = loop;
    this.paused = paused;
    this.endpointOf = endpointOf;
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    CompletableFuture<byte[]> result =
        running(name).thenCompose(_ -> super.get(name, offset, length, urgency));
    if (urgency.hasTimeout()) {
      loop.schedule(
          MILLISECONDS.toNanos(urgency.timeoutMillis()),
          () ->
              result.completeExceptionally(new BlobException(BlobException.Kind.TIMED_OUT, name)));
    }
    return result;
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    return running(name).thenCompose(_ -> super.put(name, content, priority)).copy();
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return running(name).thenCompose(_ -> super.delete(name)).copy();
  }

  @Override
  public List<Endpoint> endpoints() {
    return IntStream.range(0, ENDPOINTS)
        .mapToObj(at -> new Endpoint("", "e" + at, new SpreadBucket(bucket, loop, paused, _ -> at)))
        .toList();
  }

  private CompletableFuture<Boolean> running(String name) {
    if (!paused.get(endpointOf.apply(name))) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> later = new CompletableFuture<>();
    loop.schedule(MILLISECONDS.toNanos(100), () -> running(name).thenAccept(later::complete));
    return later;
  }
}
