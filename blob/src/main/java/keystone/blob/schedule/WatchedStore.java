package keystone.blob.schedule;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.WriteGuard;
import keystone.runtime.Loop;

/**
 * Puts each request under its endpoint's {@link SilenceWatch}. It lies above all queues and
 * retries, so none of those adds to the wait. Any thread may call.
 */
public final class WatchedStore extends ForwardingBlobStore {
  private final BlobStore below;
  private final Loop loop;
  private final List<SilenceWatch> watches;

  public WatchedStore(BlobStore below, Loop loop) {
    this(below, loop, below.endpoints().stream().map(at -> new SilenceWatch(loop, at)).toList());
  }

  private WatchedStore(BlobStore below, Loop loop, List<SilenceWatch> watches) {
    super(below);
    this.below = below;
    this.loop = loop;
    this.watches = watches;
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    return send(name, () -> below.get(name, offset, length, urgency));
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    return send(name, () -> below.put(name, content, priority));
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    BlobUpload upload = below.upload(name, priority);
    return new BlobUpload() {
      private CompletableFuture<Void> parts = CompletableFuture.allOf();

      @Override
      public CompletableFuture<Void> write(ByteBuffer part) {
        CompletableFuture<Void> written = send(name, () -> upload.write(part));
        parts = CompletableFuture.allOf(parts, written);
        return written;
      }

      // The store below knows nothing of a part that was refused here, and would leave it out.
      @Override
      public CompletableFuture<Void> finish() {
        return parts.thenCompose(_ -> send(name, upload::finish));
      }

      @Override
      public CompletableFuture<Void> abort() {
        return send(name, upload::abort);
      }
    };
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return send(name, () -> below.delete(name));
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    return send(watches, () -> below.list(prefix));
  }

  @Override
  public void guardWrites(WriteGuard guard) {
    below.guardWrites(guard);
  }

  @Override
  public List<Endpoint> endpoints() {
    List<Endpoint> watched = new ArrayList<>();
    for (Endpoint at : below.endpoints()) {
      BlobStore store = new WatchedStore(at.store(), loop, List.of(watches.get(watched.size())));
      watched.add(new Endpoint(at.bucket(), at.address(), store));
    }
    return watched;
  }

  private <T> CompletableFuture<T> send(String name, Supplier<CompletableFuture<T>> request) {
    return send(List.of(watches.get(Endpoint.indexOf(name, watches.size()))), request);
  }

  private <T> CompletableFuture<T> send(
      List<SilenceWatch> needed, Supplier<CompletableFuture<T>> request) {
    for (SilenceWatch watch : needed) {
      if (watch.hasGivenUp()) {
        return CompletableFuture.failedFuture(watch.failure());
      }
    }
    CompletableFuture<T> sent = request.get();
    CompletableFuture<T> result = sent.copy();
    result.whenComplete((_, _) -> sent.cancel(false));
    loop.execute(() -> needed.forEach(watch -> watch.watch(result)));
    return result;
  }
}
