package keystone.blob.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.wire.netty.NettyLoop;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/**
 * A bucket on one or several S3 servers. It sends each request at once, whatever its priority. It
 * tries a read once, and anything else several times.
 *
 * <p>The frequent requests go through {@link ObjectClient}. Listings and uploads in parts go
 * through the AWS SDK, which is slow to load: that happens on first use and on another thread, so
 * opening the store costs nothing.
 */
public final class S3BlobStore implements BlobStore {
  private static final int MAX_ATTEMPTS = 8;

  private final S3Settings settings;
  private final NettyLoop loop;
  private final boolean ownsLoop;
  private final Map<Integer, ObjectClient> objectClients = new HashMap<>();

  /** Signing hashes the whole body, which must not happen on a caller's event loop. */
  private final Executor starter = task -> Thread.ofVirtual().name("s3-request").start(task);

  private @Nullable CompletableFuture<SdkClients> clients;

  private S3BlobStore(S3Settings settings, NettyLoop loop, boolean ownsLoop) {
    this.loop = loop;
    this.ownsLoop = ownsLoop;
    this.settings = settings;
  }

  public static S3BlobStore open(S3Settings settings) {
    return new S3BlobStore(settings, new NettyLoop("s3"), true);
  }

  /** Reads on the caller's loop, which saves it two changes of thread for each. */
  public static S3BlobStore open(S3Settings settings, NettyLoop loop) {
    return new S3BlobStore(settings, loop, false);
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    if (length == 0) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    long timeoutMillis = urgency.hasTimeout() ? urgency.timeoutMillis() : timeoutMillisFor(length);
    return send(Exchange.get(name, offset, length), timeoutMillis);
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    ByteBuffer body = content.slice();
    return retried(() -> send(Exchange.put(name, body), timeoutMillisFor(body.remaining())), 1);
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    return new S3Upload(client(endpointOf(name)), starter, settings.bucket(), name);
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    return retried(() -> send(Exchange.delete(name), timeoutMillisFor(0)), 1);
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    List<CompletableFuture<List<BlobInfo>>> listings =
        IntStream.range(0, settings.endpoints().size())
            .mapToObj(index -> client(index).thenComposeAsync(s3 -> list(s3, prefix), starter))
            .toList();
    return S3Errors.translated(
        prefix,
        CompletableFuture.allOf(listings.toArray(CompletableFuture<?>[]::new))
            .thenApply(done ->
                listings.stream()
                    .flatMap(listing -> listing.join().stream())
                    .sorted(Comparator.comparing(BlobInfo::name))
                    .toList()));
  }

  @Override
  public List<Endpoint> endpoints() {
    return settings.endpoints().stream()
        .map(at -> new Endpoint(settings.bucket(), at.toString(), open(settings.onlyAt(at), loop)))
        .toList();
  }

  @Override
  public void close() {
    if (ownsLoop) {
      loop.close();
    }
    closeSdk();
  }

  private synchronized void closeSdk() {
    if (clients != null) {
      clients.thenAcceptAsync(SdkClients::close, starter);
    }
  }

  private CompletableFuture<List<BlobInfo>> list(S3AsyncClient s3, String prefix) {
    List<BlobInfo> found = new ArrayList<>();
    return s3.listObjectsV2Paginator(list -> list.bucket(settings.bucket()).prefix(prefix))
        .contents()
        .subscribe(object ->
            found.add(
                new BlobInfo(object.key(), object.size(), object.lastModified().toEpochMilli())))
        .thenApply(done -> found);
  }

  private CompletableFuture<byte[]> send(Exchange exchange, long timeoutMillis) {
    loop.execute(() -> objectClient(endpointOf(exchange.name)).send(exchange, timeoutMillis));
    return exchange.result;
  }

  private CompletableFuture<Void> retried(Supplier<CompletableFuture<?>> request, int attempt) {
    return request
        .get()
        .thenRun(() -> {})
        .exceptionallyCompose(failure -> {
          if (attempt == MAX_ATTEMPTS || !BlobException.of(failure).retryable()) {
            return CompletableFuture.failedFuture(BlobException.of(failure));
          }
          long pauseMillis = ThreadLocalRandom.current().nextLong(10L << attempt, 20L << attempt);
          return new CompletableFuture<Boolean>()
              .completeOnTimeout(true, pauseMillis, TimeUnit.MILLISECONDS)
              .thenCompose(_ -> retried(request, attempt + 1));
        });
  }

  /** A request is lost if it moves less than about 16 KB a second. */
  private static long timeoutMillisFor(int bytes) {
    return 15_000L + bytes / 16;
  }

  private ObjectClient objectClient(int endpoint) {
    return objectClients.computeIfAbsent(
        endpoint, _ -> new ObjectClient(settings, settings.endpoints().get(endpoint), loop));
  }

  /** Part of the stored format: a different function would look for objects on the wrong server. */
  private int endpointOf(String name) {
    CRC32C hash = new CRC32C();
    hash.update(name.getBytes(UTF_8));
    return (int) ((hash.getValue() * settings.endpoints().size()) >>> 32);
  }

  private synchronized CompletableFuture<S3AsyncClient> client(int endpoint) {
    if (clients == null) {
      clients = CompletableFuture.supplyAsync(() -> new SdkClients(settings), starter);
    }
    return clients.thenApply(loaded -> loaded.forEndpoint(endpoint));
  }
}
