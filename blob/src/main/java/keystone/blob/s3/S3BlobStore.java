package keystone.blob.s3;

import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.BlobUpload;
import keystone.blob.Endpoint;
import keystone.blob.Priority;
import keystone.blob.Retries;
import keystone.blob.Urgency;
import keystone.blob.WriteGuard;
import keystone.blob.lease.Markers;
import keystone.wire.netty.NettyLoop;
import keystone.wire.storage.BucketResidue;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A bucket on one or several S3 servers. It sends each request at once, whatever its priority. It
 * tries a read once, and anything else several times.
 *
 * <p>All requests travel by an {@link ObjectClient}. Listings, and the start and end of an upload
 * in parts, are made by the AWS SDK, which is slow to load: that happens on first use and on
 * another thread, so opening the store costs nothing.
 */
public final class S3BlobStore implements BlobStore {
  private static final int MAX_REDIRECTS = 3;
  private static final Urgency PROBE = new Urgency(Priority.DURABILITY, 10_000);

  private final S3Settings settings;
  private final StoreAddresses addresses;
  private final NettyLoop loop;
  private final boolean ownsLoop;
  private final List<S3Errors> byEndpoint;
  private final List<GuardedEndpoint> guarded;
  private final List<Landmark> landmarks;
  private final Map<URI, ObjectClient> objectClients = new HashMap<>();
  private final Semaphore sdkSlots = new Semaphore(SdkClients.MAX_CONNECTIONS, true);

  /** Where listings have shown the objects that are not on the endpoint of their name. */
  private final Map<String, Integer> misplaced = new ConcurrentHashMap<>();

  private final Executor starter = task -> Thread.ofVirtual().name("s3-request").start(task);

  private @Nullable CompletableFuture<SdkClients> clients;

  S3BlobStore(S3Settings settings, NettyLoop loop, boolean ownsLoop, StoreAddresses addresses) {
    this(
        settings,
        loop,
        ownsLoop,
        addresses,
        settings.endpoints().stream().map(_ -> new Landmark()).toList());
  }

  private S3BlobStore(
      S3Settings settings,
      NettyLoop loop,
      boolean ownsLoop,
      StoreAddresses addresses,
      List<Landmark> landmarks) {
    this.landmarks = landmarks;
    this.addresses = addresses;
    this.loop = loop;
    this.ownsLoop = ownsLoop;
    this.settings = settings;
    this.guarded =
        IntStream.range(0, settings.endpoints().size())
            .mapToObj(at -> new GuardedEndpoint(at, () -> isAwaited(at)))
            .toList();
    this.byEndpoint =
        settings.endpoints().stream()
            .map(at ->
                new S3Errors(
                    new Route(at, settings.bucket(), settings.dialect().addressing()),
                    settings.credentials()))
            .toList();
  }

  public static S3BlobStore open(S3Settings settings) {
    return new S3BlobStore(settings, new NettyLoop("s3"), true, new StoreAddresses());
  }

  /** Reads on the caller's loop, which saves it two changes of thread for each. */
  public static S3BlobStore open(S3Settings settings, NettyLoop loop) {
    return new S3BlobStore(settings, loop, false, new StoreAddresses());
  }

  /**
   * The same, for a command. A request keeps dialling a server that has stopped, until its time is
   * up, and one that fails is tried for as long as a command waits.
   */
  public static S3BlobStore openAwaitingRestarts(S3Settings settings, NettyLoop loop) {
    S3BlobStore store = open(settings, loop);
    store.addresses.awaitRestarts();
    return store;
  }

  @Override
  public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
    if (length == 0) {
      return CompletableFuture.completedFuture(new byte[0]);
    }
    long timeoutMillis = urgency.hasTimeout() ? urgency.timeoutMillis() : timeoutMillisFor(length);
    return send(endpointOf(name), Exchange.get(name, offset, length), timeoutMillis, 0);
  }

  @Override
  public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
    return store(
            Exchange.put(name, content.slice()), attempt -> guardedFor(name).put(name, attempt))
        .thenRun(() -> {});
  }

  @Override
  public BlobUpload upload(String name, Priority priority) {
    GuardedEndpoint endpoint = guardedFor(name);
    return endpoint.guard(
        name,
        new S3Upload(
            sdk(endpointOf(name)), this, part -> store(part, endpoint::part), settings, name));
  }

  @Override
  public CompletableFuture<Void> delete(String name) {
    Integer elsewhere = misplaced.get(name);
    CompletableFuture<Void> atHome = delete(endpointOf(name), name);
    return elsewhere == null
        ? atHome
        : atHome.thenCompose(_ -> delete(elsewhere, name)).thenRun(() -> misplaced.remove(name));
  }

  private CompletableFuture<Void> delete(int endpoint, String name) {
    return Retries.of(
            () ->
                guarded
                    .get(endpoint)
                    .delete(() -> send(endpoint, Exchange.delete(name), timeoutMillisFor(0), 0)),
            () -> isAwaited(endpoint))
        .handle((_, failure) -> {
          // S3 answers 204 for an object that is not there, and some other stores 404.
          if (failure != null && BlobException.of(failure).kind() != BlobException.Kind.MISSING) {
            throw BlobException.of(failure);
          }
          return true;
        })
        .thenRun(() -> {});
  }

  @Override
  public CompletableFuture<List<BlobInfo>> list(String prefix) {
    List<CompletableFuture<List<BlobInfo>>> listings =
        IntStream.range(0, settings.endpoints().size())
            .mapToObj(index -> list(sdk(index), prefix, null, new ArrayList<>()))
            .toList();
    return CompletableFuture.allOf(listings.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> merge(listings.stream().map(CompletableFuture::join).toList()));
  }

  /** Two endpoints may be addresses of one store, and so list the same objects. */
  private List<BlobInfo> merge(List<List<BlobInfo>> listings) {
    Map<String, BlobInfo> byName = new TreeMap<>();
    Map<String, Integer> elsewhere = new HashMap<>();
    for (int at = 0; at < listings.size(); at++) {
      for (BlobInfo object : listings.get(at)) {
        if (endpointOf(object.name()) == at) {
          byName.put(object.name(), object);
          elsewhere.remove(object.name());
        } else if (byName.putIfAbsent(object.name(), object) == null
            && !Markers.isMarkerOrVote(object.name())) {
          elsewhere.put(object.name(), at);
        }
      }
    }
    misplaced.putAll(elsewhere);
    return List.copyOf(byName.values());
  }

  @Override
  public CompletableFuture<BucketResidue> residue(Predicate<String> isData) {
    return ResidueSurvey.of(settings, this::sdk, isData);
  }

  @Override
  public List<Endpoint> endpoints() {
    return IntStream.range(0, settings.endpoints().size()).mapToObj(this::endpoint).toList();
  }

  private Endpoint endpoint(int position) {
    URI at = settings.endpoints().get(position);
    return new Endpoint(
        settings.bucket(),
        at.toString(),
        new S3BlobStore(
            settings.onlyAt(at), loop, false, addresses, List.of(landmarks.get(position))));
  }

  @Override
  public void recognizeBy(@Nullable String name, boolean seen) {
    landmarks.getFirst().propose(name, seen);
  }

  @Override
  public void guardWrites(WriteGuard guard) {
    guarded.forEach(endpoint -> endpoint.setGuard(guard));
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

  private CompletableFuture<List<BlobInfo>> list(
      SdkCaller sdk, String prefix, @Nullable String token, List<BlobInfo> found) {
    return sdk.call(
            "",
            s3 ->
                s3.listObjectsV2(list ->
                        list.bucket(settings.bucket()).prefix(prefix).continuationToken(token))
                    .thenApply(page -> Pages.whole(page, token)))
        .thenCompose(page -> {
          for (S3Object object : page.contents()) {
            found.add(
                new BlobInfo(object.key(), object.size(), object.lastModified().toEpochMilli()));
          }
          return page.isTruncated()
              ? list(sdk, prefix, page.nextContinuationToken(), found)
              : CompletableFuture.completedFuture(found);
        });
  }

  private CompletableFuture<byte[]> store(
      Exchange put,
      Function<Supplier<CompletableFuture<byte[]>>, CompletableFuture<byte[]>> guard) {
    BooleanSupplier isAwaited = () -> isAwaited(endpointOf(put.name));
    UploadTimeout timeout =
        new UploadTimeout(put.content().remaining(), () -> get(put.name, 0, 1, PROBE), isAwaited);
    return Retries.of(
        () ->
            timeout.attempt(
                millis -> guard.apply(() -> send(endpointOf(put.name), put.again(), millis, 0))),
        isAwaited);
  }

  private boolean isAwaited(int endpoint) {
    return addresses.isAwaited(byEndpoint.get(endpoint).route().bucket());
  }

  private CompletableFuture<byte[]> send(
      int endpoint, Exchange exchange, long timeoutMillis, int redirects) {
    carry(endpoint, byEndpoint.get(endpoint).route().bucket(), exchange, timeoutMillis);
    return exchange.result.exceptionallyCompose(failure ->
        exchange.isWorthRepeating()
                && redirects < MAX_REDIRECTS
                && BlobException.of(failure).retryable()
            ? send(endpoint, exchange.again(), timeoutMillis, redirects + 1)
            : exchange.result);
  }

  private void carry(int endpoint, URI bucket, Call call, long timeoutMillis) {
    settings
        .credentials()
        .current(loop.epochMillis())
        .whenCompleteAsync(
            (keys, failure) -> {
              if (failure == null) {
                objectClient(endpoint, bucket).send(call, keys, timeoutMillis);
              } else {
                call.result.completeExceptionally(BlobException.of(failure));
              }
            },
            loop);
  }

  /** A request is lost if it moves less than about 16 KB a second. */
  static long timeoutMillisFor(int bytes) {
    return 15_000L + bytes / 16;
  }

  private ObjectClient objectClient(int endpoint, URI bucket) {
    return objectClients.computeIfAbsent(
        bucket,
        at ->
            new ObjectClient(
                at, settings, addresses, byEndpoint.get(endpoint), landmarks.get(endpoint), loop));
  }

  private GuardedEndpoint guardedFor(String name) {
    return guarded.get(endpointOf(name));
  }

  private int endpointOf(String name) {
    return Endpoint.indexOf(name, settings.endpoints().size());
  }

  /** The SDK has shorter limits of its own. */
  private SdkTransport transport(int endpoint) {
    return new SdkTransport(
        sdkSlots,
        (url, call) ->
            carry(
                endpoint,
                byEndpoint.get(endpoint).route().bucketOf(url),
                call,
                2 * S3Upload.LONGEST_JOIN.toMillis()));
  }

  private synchronized SdkCaller sdk(int endpoint) {
    if (clients == null) {
      List<Route> routes = byEndpoint.stream().map(S3Errors::route).toList();
      clients =
          CompletableFuture.supplyAsync(
              () -> new SdkClients(settings, routes, this::transport), starter);
    }
    return new SdkCaller(
        clients.thenApply(loaded -> loaded.forEndpoint(endpoint)),
        byEndpoint.get(endpoint),
        starter,
        () -> isAwaited(endpoint));
  }
}
