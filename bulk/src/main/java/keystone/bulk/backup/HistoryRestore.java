package keystone.bulk.backup;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.cluster.ClusterSession;
import keystone.directory.client.HistoryClient;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.proxy.system.Administration;
import keystone.runtime.Fiber;
import keystone.store.StoreSettings;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.history.HistoryCommand;
import keystone.wire.netty.NettyLoop;

/**
 * Loads a point of a bucket's history into a new cluster, by a {@link Replay} and an {@link
 * Adoption} (A9, K8). Its methods block.
 */
public final class HistoryRestore implements AutoCloseable {
  /** For each thread's cache. It holds several times as much in changes. */
  private static final long MEMORY_BYTES = 16 << 20;

  private static final int MAX_THREADS = 16;

  private final BlobStore source;
  private final PointChoice choice;
  private final Progress progress;
  private final List<NettyLoop> loops;

  /** Stops another cluster from changing the bucket, and returns once it has (B5). */
  public interface Takeover {
    void from(long cluster);
  }

  /**
   * Makes one that has read nothing.
   *
   * @param source tries failed reads again
   */
  public HistoryRestore(BlobStore source, PointChoice choice, Progress progress) {
    this.source = source;
    this.choice = choice;
    this.progress = progress;
    long fit = Runtime.getRuntime().maxMemory() / (32 * MEMORY_BYTES);
    int threads =
        Math.clamp(Math.min(fit, Runtime.getRuntime().availableProcessors()), 1, MAX_THREADS);
    loops =
        IntStream.range(0, threads).mapToObj(number -> new NettyLoop("replay-" + number)).toList();
  }

  /** The point that would be restored. It needs no cluster. */
  public RestorePoint find() {
    return find(0);
  }

  /** Copies the objects, so the cluster that wrote them may go on. */
  public RestorePoint copyInto(
      ClusterSession session, BlobStore target, Instant now, boolean ignoreItsTime) {
    long own = session.call(Administration::clusterId);
    RestorePoint point = find(own);
    Adoption adoption = begin(session, target, point, now, ignoreItsTime);
    List<List<SegmentRef>> replayed = replay(point, new Joined(source, target, own), adoption);
    Map<String, String> newNames = new HashMap<>();
    List<List<SegmentRef>> segments =
        adoption.rename(replayed, name -> !BucketLayout.isOfCluster(name, own), newNames);
    List<Map.Entry<String, Long>> objects =
        new Manifest(0, replayed.stream().flatMap(List::stream).toList())
            .objectSizes().entrySet().stream()
                .filter(object -> newNames.containsKey(object.getKey()))
                .toList();
    new Workers(Copies.WORKERS, progress)
        .forEach(
            "Copying",
            objects.size(),
            (_, at) -> {
              String name = objects.get(at).getKey();
              Copies.transfer(
                  source,
                  name,
                  objects.get(at).getValue(),
                  target,
                  requireNonNull(newNames.get(name)));
            });
    adoption.publish(point.catalog().withoutCommonValues(), point.nextId(), segments);
    return point;
  }

  /** Takes the objects over where they lie, and stops every cluster that could delete one. */
  public RestorePoint inPlace(
      ClusterSession session, Takeover takeover, Instant now, boolean ignoreItsTime) {
    long own = session.call(Administration::clusterId);
    RestorePoint first = find(own);
    Adoption adoption = begin(session, source, first, now, ignoreItsTime);
    long origin = first.layout().clusterId();
    List<Long> family =
        onFiber(() -> new StoredHistory(source).family(origin)).stream()
            .filter(each -> each != own)
            .toList();
    new Workers(family.size(), progress)
        .forEach("Taking the bucket over", family.size(), (_, at) -> takeover.from(family.get(at)));
    // Until now it could add epochs, and drop checkpoints.
    RestorePoint point = find(own);
    List<List<SegmentRef>> segments = replay(point, source, adoption);
    Copies.await(
        source.put(HistoryLayout.heir(own, origin), ByteBuffer.allocate(1), Priority.DURABILITY));
    adoption.publish(
        point.catalog().withoutCommonValues(),
        point.nextId(),
        segments,
        () -> inherit(session, List.of()));
    // Only now, or a cluster whose restore had failed would in time delete the graph.
    inherit(session, family);
    return point;
  }

  @Override
  public void close() {
    loops.forEach(NettyLoop::close);
  }

  private static void inherit(ClusterSession session, List<Long> clusters) {
    session.run(cluster ->
        HistoryClient.repeat(
            () -> session.history().apply(new HistoryCommand.Inherit(clusters)),
            _ -> true,
            cluster::catalog));
  }

  private RestorePoint find(long target) {
    return onFiber(() -> choice.find(new StoredHistory(source), target));
  }

  private static Adoption begin(
      ClusterSession session,
      BlobStore target,
      RestorePoint point,
      Instant now,
      boolean ignoreItsTime) {
    Adoption.requireFit(
        session, "the history", point.level(), point.checkpoint().manifests().size());
    return new Adoption(
        session, target, now, ignoreItsTime ? now : Instant.ofEpochMilli(point.timeMillis()));
  }

  private List<List<SegmentRef>> replay(RestorePoint point, BlobStore blobs, Adoption adoption) {
    List<Manifest> manifests =
        onFiber(() ->
            Replay.run(
                point,
                blobs,
                loops,
                StoreSettings.withMemory(MEMORY_BYTES),
                adoption::prefix,
                share -> progress.update("Replaying", share)));
    return Adoption.segmentsOf(manifests, point.catalog());
  }

  private <T> T onFiber(Supplier<T> work) {
    try {
      return Fiber.submit(loops.getFirst(), work).join();
    } catch (CompletionException e) {
      throw switch (BlobException.unwrap(e)) {
        case BulkException refusal -> refusal;
        case BlobException _, FormatException _, KeystoneException _ ->
            new BulkException(BlobException.unwrap(e).getMessage() + ".", e);
        default -> e;
      };
    }
  }

  /** Writes to the new cluster's bucket, and reads from whichever has the object. */
  private static final class Joined extends ForwardingBlobStore {
    private final BlobStore source;
    private final long own;

    Joined(BlobStore source, BlobStore target, long own) {
      super(target);
      this.source = source;
      this.own = own;
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
      return BucketLayout.isOfCluster(name, own)
          ? super.get(name, offset, length, urgency)
          : source.get(name, offset, length, urgency);
    }
  }
}
