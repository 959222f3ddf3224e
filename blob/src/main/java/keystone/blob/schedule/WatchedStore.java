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
  private final List<Watches> watches;

  /** Those of one endpoint. */
  private record Watches(SilenceWatch all, SilenceWatch uploads) {}

  /**
   * Watches each of a store's endpoints.
   *
   * @param direct the same bucket, whose uploads wait for nothing and soon fail, for probes
   */
  public WatchedStore(BlobStore below, BlobStore direct, Loop loop) {
    this(below, loop, watchesOf(below.endpoints(), direct.endpoints(), loop));
  }

  private static List<Watches> watchesOf(List<Endpoint> below, List<Endpoint> direct, Loop loop) {
    List<Watches> watches = new ArrayList<>();
    for (Endpoint at : below) {
      SilenceWatch all = SilenceWatch.ofAllRequests(loop, at);
      watches.add(new Watches(all, SilenceWatch.ofUploads(loop, direct.get(watches.size()), all)));
    }
    return watches;
  }

  private WatchedStore(BlobStore below, Loop loop, List<Watches> watches) {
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
    return sendUpload(name, () -> below.put(name, content, priority));
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    BlobUpload upload = below.upload(name, priority);
    return new BlobUpload() {
      private CompletableFuture<Void> parts = CompletableFuture.allOf();

      @Override
      public CompletableFuture<Void> write(ByteBuffer part) {
        CompletableFuture<Void> written = sendUpload(name, () -> upload.write(part));
        parts = CompletableFuture.allOf(parts, written);
        return written;
      }

      // The store below knows nothing of a part that was refused here, and would leave it out.
      @Override
      public CompletableFuture<Void> finish() {
        return parts.thenCompose(_ -> send(name, upload::finish));
      }

      // It waits for the parts that are under way.
      @Override
      public CompletableFuture<Void> abort() {
        return sendUpload(name, upload::abort);
      }
    };
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return send(name, () -> below.delete(name));
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    return send(watches.stream().map(Watches::all).toList(), () -> below.list(prefix));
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
    return send(List.of(watchesOf(name).all), request);
  }

  private <T> CompletableFuture<T> sendUpload(String name, Supplier<CompletableFuture<T>> request) {
    Watches both = watchesOf(name);
    return send(List.of(both.all, both.uploads), request);
  }

  private Watches watchesOf(String name) {
    return watches.get(Endpoint.indexOf(name, watches.size()));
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
