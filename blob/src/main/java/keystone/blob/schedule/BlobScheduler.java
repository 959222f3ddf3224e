package keystone.blob.schedule;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The gate that all of a node's blob traffic passes. It shares and merges reads, hedges slow ones,
 * retries failed ones, keeps the store's own queue short, and in an overload refuses new queries so
 * that older ones finish. A caller who no longer needs a read cancels its future.
 *
 * <p>Each endpoint has its own queues and windows, so one that stalls holds up only its own
 * objects.
 *
 * <p>Any thread may call. The work, and the completion of reads and writes, is on the given loop.
 */
public final class BlobScheduler implements BlobStore {
  private static final long GATHERING_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Gathering(int endpoint, long untilNanos) {}

  private final BlobStore store;
  private final Loop loop;
  private final BlobCounts counts = new BlobCounts();
  private final List<Reads> byEndpoint;
  private final SilentEndpoints silent;

  /** A listing waits for every endpoint. */
  private final Dispatcher listings;

  private volatile @Nullable Gathering gathering;

  public BlobScheduler(BlobStore store, Loop loop) {
    this(store, loop, true);
  }

  private BlobScheduler(BlobStore store, Loop loop, boolean ofNode) {
    this.store = store;
    this.loop = loop;
    List<Endpoint> endpoints = store.endpoints();
    byEndpoint =
        endpoints.stream()
            .map(_ -> new Reads(store, new Dispatcher(loop), counts, !ofNode))
            .toList();
    silent = new SilentEndpoints(loop, ofNode ? endpoints : List.of());
    listings = new Dispatcher(loop);
  }

  /**
   * One whose writes wait for a slow endpoint, for a command, which cannot choose other names. Its
   * queued reads fail once one has been tried in vain.
   */
  public static BlobScheduler forFixedNames(BlobStore store, Loop loop) {
    return new BlobScheduler(store, loop, false);
  }

  public BlobCounts counts() {
    return counts;
  }

  /** Has the listener told, on the loop, the name of each object that a read finds missing. */
  public void onMissing(Consumer<String> listener) {
    loop.execute(() -> byEndpoint.forEach(reads -> reads.onMissing = listener));
  }

  /**
   * While the node serves queries, background work resumes slowly after an outage. It is asked on
   * the loop.
   */
  public void yieldWhile(BooleanSupplier isServing) {
    loop.execute(() -> byEndpoint.forEach(reads -> reads.dispatcher.isServing = isServing));
  }

  /** Caps this node's traffic at its share of a budget. With 0, it takes a fair share of any. */
  public void setBytesPerSecond(long bytesPerSecond) {
    long each = Math.ceilDiv(bytesPerSecond, byEndpoint.size());
    loop.execute(() -> byEndpoint.forEach(reads -> reads.dispatcher.setBytesPerSecond(each)));
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    loop.execute(() -> {
      Reads reads = byEndpoint.get(endpointOf(name));
      Dispatcher dispatcher = reads.dispatcher;
      long nowNanos = dispatcher.nowNanos();
      long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(urgency.timeoutMillis());
      long deadlineNanos = nowNanos + Math.min(timeoutNanos, Transfer.NO_DEADLINE - nowNanos);
      reads.add(
          name,
          dispatcher.lane(urgency.priority()),
          new Fetch.Waiter(offset, length, urgency.team(), deadlineNanos, result));
    });
    return result;
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    ByteBuffer body = content.slice();
    return write(name, priority, body.remaining(), () -> store.put(name, body, priority));
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    return new QueuedUpload(
        store.upload(name, priority), (sizeBytes, part) -> write(name, priority, sizeBytes, part));
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return write(name, Priority.BACKGROUND, 0, () -> store.delete(name));
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    return send(listings, Priority.BACKGROUND, 0, () -> store.list(prefix));
  }

  @Override
  public boolean avoids(String name) {
    return silent.isSilent(endpointOf(name));
  }

  /** Names are random, so the first that is asked about chooses the next server. */
  @Override
  public boolean gathers(String name) {
    Gathering at = gathering;
    long nowNanos = loop.nowNanos();
    if (at == null || nowNanos - at.untilNanos > 0 || silent.isSilent(at.endpoint)) {
      at = new Gathering(endpointOf(name), nowNanos + GATHERING_NANOS);
      gathering = at;
    }
    return at.endpoint == endpointOf(name) && !avoids(name);
  }

  @Override
  public BlobStore origin() {
    return store.origin();
  }

  @Override
  public List<Endpoint> endpoints() {
    return store.endpoints();
  }

  @Override
  public void close() {
    store.close();
  }

  private int endpointOf(String name) {
    return Endpoint.indexOf(name, byEndpoint.size());
  }

  private CompletableFuture<Void> write(
      String name, Priority priority, int sizeBytes, Supplier<CompletableFuture<Void>> request) {
    int endpoint = endpointOf(name);
    CompletableFuture<Void> result =
        send(byEndpoint.get(endpoint).dispatcher, priority, sizeBytes, request);
    loop.execute(() -> silent.watch(endpoint, result));
    return result;
  }

  private <T> CompletableFuture<T> send(
      Dispatcher dispatcher,
      Priority priority,
      int sizeBytes,
      Supplier<CompletableFuture<T>> request) {
    Request<T> transfer = new Request<>(dispatcher, priority, sizeBytes, request);
    loop.execute(() -> dispatcher.submit(transfer));
    return transfer.result;
  }

  /** Anything but a read. These have no deadline, so a lane starts them in the order they came. */
  private final class Request<T> extends Transfer {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Dispatcher dispatcher;
    private final Supplier<CompletableFuture<T>> request;

    Request(
        Dispatcher dispatcher,
        Priority priority,
        int sizeBytes,
        Supplier<CompletableFuture<T>> request) {
      super(dispatcher.lane(priority), sizeBytes);
      this.dispatcher = dispatcher;
      this.request = request;
    }

    @Override
    void start() {
      if (result.isDone()) {
        dispatcher.finished(this, false);
        return;
      }
      dispatcher.charge(sizeBytes);
      counts.puts.add(sizeBytes > 0 ? 1 : 0);
      counts.putBytes.add(sizeBytes);
      CompletableFuture<T> sent = request.get();
      // One that is given up here is not tried again below.
      result.whenComplete((_, _) -> sent.cancel(false));
      sent.whenCompleteAsync(
          (value, failure) -> {
            dispatcher.finished(this, failure == null);
            if (failure == null) {
              result.complete(value);
            } else {
              result.completeExceptionally(BlobException.of(failure));
            }
          },
          loop);
    }

    @Override
    void refuse(BlobException reason) {
      result.completeExceptionally(reason);
    }
  }
}
