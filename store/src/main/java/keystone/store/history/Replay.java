package keystone.store.history;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Partition;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;

/**
 * Makes the manifests of a {@link RestorePoint}, with no cluster. It applies the archive's
 * transactions to the checkpoint's partitions, as a node applies its log, and flushes them. So it
 * reads only the stored rows that were changed, and writes only what is new.
 */
public final class Replay {
  public static final Urgency PATIENT = new Urgency(Priority.DURABILITY, 120_000);

  private static final String TAG = "replay";

  private final Loop loop;
  private final Store store;
  private final RestorePoint point;
  private final IntFunction<String> prefixes;
  private final long maxUnflushedBytes;
  private final Map<Integer, Open> open = new TreeMap<>();
  private int flushes;

  private static final class Open {
    final Partition data;
    long version;

    Open(Partition data) {
      this.data = data;
    }
  }

  private Replay(
      Loop loop,
      BlobStore blobs,
      StoreSettings settings,
      RestorePoint point,
      IntFunction<String> prefixes) {
    this.loop = loop;
    this.store = new Store(blobs, settings, loop);
    this.point = point;
    this.prefixes = prefixes;
    this.maxUnflushedBytes = 8 * settings.memoryBytes();
  }

  /**
   * Returns the manifests, at their partitions. Call it on a fiber.
   *
   * @param loops share the partitions between them
   * @param settings those of each loop, which may hold eight times their memory in changes
   * @param wanted the partitions to replay. The others keep the checkpoint's manifests
   * @param prefixes start the names of each partition's new objects
   * @param progress is told the share of the archive that has been read
   */
  public static List<Manifest> run(
      RestorePoint point,
      BlobStore blobs,
      List<? extends Loop> loops,
      StoreSettings settings,
      IntPredicate wanted,
      IntFunction<String> prefixes,
      DoubleConsumer progress) {
    List<Replay> shares =
        loops.stream()
            .map(loop ->
                Fiber.await(
                    Fiber.submit(loop, () -> new Replay(loop, blobs, settings, point, prefixes))))
            .toList();
    List<ChangeFileRef> files =
        point.files().stream()
            .filter(file ->
                IntStream.rangeClosed(file.firstPartition(), file.lastPartition()).anyMatch(wanted))
            .toList();
    int[] done = {0};
    ReadAhead.forEach(
        files,
        file -> blobs.get(file.name(), 0, file.sizeBytes(), PATIENT),
        (file, bytes) -> {
          onEach(
              shares,
              (share, number) ->
                  share.apply(
                      file,
                      bytes,
                      partition -> partition % shares.size() == number && wanted.test(partition)));
          progress.accept((double) ++done[0] / files.size());
        });
    Manifest[] manifests = point.checkpoint().manifests().toArray(Manifest[]::new);
    onEach(shares, (share, _) -> share.finish(manifests));
    return List.of(manifests);
  }

  /**
   * The version at which a restore attached its graph, if any of these manifests still shows it.
   */
  public static OptionalLong attachedAt(long cluster, List<Manifest> manifests) {
    return manifests.stream()
        .flatMapToLong(manifest ->
            LongStream.concat(
                manifest.segments().stream()
                    .filter(ref -> isRestored(ref.name(), cluster))
                    .mapToLong(SegmentRef::version),
                manifest.history().imports().stream()
                    .filter(
                        each -> each.objects().stream().anyMatch(name -> isRestored(name, cluster)))
                    .mapToLong(each -> each.version())))
        .min();
  }

  static boolean isRestored(String name, long cluster) {
    return !BucketLayout.isOfCluster(name, cluster)
        || (BucketLayout.isImported(name) ? name.contains("-" + TAG) : BucketLayout.isStaged(name));
  }

  private static void onEach(List<Replay> shares, ObjIntConsumer<Replay> work) {
    IntStream.range(0, shares.size())
        .mapToObj(number ->
            Fiber.submit(
                shares.get(number).loop,
                () -> {
                  work.accept(shares.get(number), number);
                  return true;
                }))
        .toList()
        .forEach(Fiber::await);
  }

  /** A file holds whole versions, so a partition can be flushed at its last one afterwards. */
  private void apply(ChangeFileRef file, byte[] bytes, IntPredicate own) {
    ChangeFile.read(
        file,
        bytes,
        own,
        part -> {
          Open partition = open.computeIfAbsent(part.partition(), this::openPartition);
          partition.data.commit(partition.data.prepare(part.id(), part.changes()), part.version());
          partition.version = part.version();
        });
    long unflushedBytes = open.values().stream().mapToLong(each -> each.data.memoryBytes()).sum();
    if (unflushedBytes > maxUnflushedBytes) {
      ReadAhead.forEach(
          open.values().stream()
              .filter(each -> each.data.memoryBytes() >= unflushedBytes / open.size())
              .toList(),
          this::flush,
          (partition, manifest) -> partition.data.install(manifest));
    }
  }

  private void finish(Manifest[] manifests) {
    ReadAhead.forEach(
        List.copyOf(open.values()),
        this::flush,
        (partition, manifest) -> {
          manifests[partition.data.id()] = manifest;
          partition.data.close();
        });
  }

  private Open openPartition(int id) {
    List<Manifest> base = point.checkpoint().manifests();
    Partition data = store.newPartition(id, base.size());
    data.install(base.get(id));
    return new Open(data);
  }

  private CompletableFuture<Manifest> flush(Open partition) {
    Manifest before = partition.data.manifest();
    if (partition.version == before.version()) {
      return CompletableFuture.completedFuture(before);
    }
    String prefix = prefixes.apply(partition.data.id()) + TAG + flushes++;
    return store
        .flush(partition.data, partition.version, prefix, point.catalog())
        .thenApply(edit -> requireNonNull(edit.applyTo(before)));
  }
}
