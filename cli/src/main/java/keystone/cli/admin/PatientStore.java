package keystone.cli.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;

/** Repeats a request that a store, or any one of its endpoints, answers by throttling. */
final class PatientStore extends ForwardingBlobStore {
  private static final long PATIENCE_NANOS = MINUTES.toNanos(2);
  private static final long PAUSE_MILLIS = 100;

  PatientStore(BlobStore below) {
    super(below);
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    return attempt(System.nanoTime(), () -> super.get(name, offset, length, urgency));
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    return attempt(System.nanoTime(), () -> super.put(name, content.duplicate(), priority));
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    return attempt(System.nanoTime(), () -> super.list(prefix));
  }

  @Override
  public List<Endpoint> endpoints() {
    return super.endpoints().stream()
        .map(one -> new Endpoint(one.bucket(), one.address(), new PatientStore(one.store())))
        .toList();
  }

  private static <T> CompletableFuture<T> attempt(
      long sinceNanos, Supplier<CompletableFuture<T>> request) {
    return request
        .get()
        .exceptionallyComposeAsync(
            failure ->
                System.nanoTime() - sinceNanos < PATIENCE_NANOS
                        && BlobException.of(failure).kind() == BlobException.Kind.THROTTLED
                    ? attempt(sinceNanos, request)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(PAUSE_MILLIS, MILLISECONDS));
  }
}
