package keystone.sim.check;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteWriter;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.sim.workload.FeedFollower;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.history.Description;
import keystone.store.history.Replay;
import keystone.store.history.RestorePoint;
import keystone.store.history.Split;
import keystone.store.history.StoredHistory;
import keystone.store.job.StoredRows;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.Message;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Epoch;
import keystone.wire.history.HistoryState;

/**
 * The history in the bucket is true. Every epoch, logged or not, holds exactly what committed in
 * it. Every checkpoint that a restore could find has all its objects. And each checkpoint, with the
 * epochs after it, gives the graph and the catalog of the frontier.
 */
public final class SoundHistory {
  /** So little that a replay flushes on its way. */
  private static final long REPLAY_MEMORY_BYTES = 1 << 10;

  /** The last restore is also divided into so many times the partitions. */
  private static final int WIDENING = 3;

  private final CommittedChanges truth = new CommittedChanges();
  private final NavigableMap<Long, Catalog> catalogs = new TreeMap<>();
  private final ToldCutoffs cutoffs = new ToldCutoffs();
  private final Set<String> checkedEpochs = new HashSet<>();
  private final Map<String, List<String>> objectsOfCheckpoints = new HashMap<>();
  private MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private DirectoryState directory = new DirectoryState();

  /** Sets the store to look into. */
  public void watch(MemoryBlobStore blobs) {
    bucket = blobs.through(Runnable::run);
  }

  void onSend(Message message) {
    truth.onSend(message);
  }

  void onEntry(DirectoryState state) {
    directory = state;
    truth.onEntry(state.sessions().decisions()::commitVersion);
    catalogs.put(state.image().catalog().version(), state.image().catalog());
    for (BlobInfo object : bucket.list("history/epochs/").join()) {
      if (checkedEpochs.add(object.name())) {
        Epoch epoch = Epoch.decode(fetch(object.name(), object.sizeBytes()), object.name());
        check(epoch);
        cutoffs.onHeader(object.name(), epoch);
      }
    }
    cutoffs.onEntry(state);
    // A deletion waits for many entries, so it is enough to look now and then.
    if (state.version() % 8 == 0) {
      bucket.list("history/checkpoints/").join().forEach(this::requireObjects);
    }
  }

  public HistoryState state() {
    return directory.history().state();
  }

  /** Whether a restore would have every commit so far. */
  public boolean isUpToDate() {
    return state().scheduled().stream().anyMatch(Checkpoint::isReady)
        && state().archive().frontier() >= directory.changedAt();
  }

  /** Throws unless each stretch of the change feed is what committed. */
  public void checkFeed(List<FeedFollower.Stretch> stretches) {
    ClusterImage image = directory.image();
    stretches.forEach(
        new SoundFeed(
                truth.between(0, Long.MAX_VALUE), image.catalog(), image.partitionCount(), cutoffs)
            ::check);
  }

  /** Restores a copy of the bucket by way of each checkpoint. The future fails if one is wrong. */
  public CompletableFuture<Boolean> startRestores(Loop loop) {
    return Fiber.submit(
        loop,
        () -> {
          checkRestores(loop);
          return true;
        });
  }

  private void checkRestores(Loop loop) {
    MemoryBlobStore copy = new MemoryBlobStore(Runnable::run);
    for (BlobInfo object : bucket.list("").join()) {
      copy.put(
              object.name(),
              ByteBuffer.wrap(fetch(object.name(), object.sizeBytes())),
              Priority.DURABILITY)
          .join();
    }
    BlobStore blobs = copy.through(loop);
    HistoryState state = state();
    List<RestorePoint> points =
        new StoredHistory(blobs)
            .fromEachCheckpoint(
                directory.image().clusterId(), state.scheduled().getFirst().version());
    if (points.isEmpty() || points.getFirst().version() < state.archive().frontier()) {
      throw new AssertionError("no restore reaches the frontier of " + state);
    }
    StoreSettings settings = StoreSettings.withMemory(REPLAY_MEMORY_BYTES);
    for (RestorePoint point : points) {
      String folder = "restored-" + loop.random().nextLong(Long.MAX_VALUE) + "/";
      List<List<SegmentRef>> segments =
          Replay.run(
                  point,
                  blobs,
                  List.of(loop, loop),
                  settings,
                  _ -> true,
                  partition -> folder + partition,
                  _ -> {})
              .stream()
              .map(Manifest::segments)
              .toList();
      check(point, segments, new StoredRows(blobs, loop));
      if (point.equals(points.getLast())) {
        Split split =
            new Split(
                new Store(blobs, settings, loop), point.catalog(), WIDENING * segments.size());
        check(
            point,
            IntStream.range(0, split.partitionCount())
                .mapToObj(partition ->
                    segments.get(partition / WIDENING).stream()
                        .flatMap(segment ->
                            split
                                .shareOf(
                                    segment,
                                    partition,
                                    folder + loop.random().nextLong(Long.MAX_VALUE))
                                .stream())
                        .toList())
                .toList(),
            new StoredRows(blobs, loop));
      }
    }
  }

  private void check(RestorePoint point, List<List<SegmentRef>> segments, StoredRows stored) {
    String what =
        "version " + point.version() + ", restored from " + point.checkpoint().name() + ",";
    Catalog logged = requireNonNull(catalogs.floorEntry(point.version())).getValue();
    if (!Arrays.equals(encode(point.catalog()), encode(logged))) {
      throw new AssertionError(
          what + " has another catalog than the log, of version " + point.catalog().version());
    }
    PlainRows model = new PlainRows();
    truth.between(0, point.version()).forEach(part -> part.changes().forEach(model::apply));
    PlainRows restored = new PlainRows();
    for (int partition = 0; partition < segments.size(); partition++) {
      for (SegmentRef segment : segments.get(partition)) {
        restored.add(stored, partition, segments.size(), segment);
      }
    }
    requireEqual(what, model.visibleUnder(point.catalog()), restored.visibleUnder(point.catalog()));
  }

  private static byte[] encode(Catalog catalog) {
    ByteWriter out = new ByteWriter();
    catalog.write(out);
    return out.toArray();
  }

  /** What precedes the oldest checkpoint may have been swept already. */
  private void check(Epoch epoch) {
    long after = Math.max(epoch.after(), state().archive().start());
    if (epoch.catalog() == null
        && requireNonNull(catalogs.floorKey(epoch.through())) > epoch.after()) {
      throw new AssertionError(
          "the epoch through " + epoch.through() + " lacks a change of the catalog");
    }
    List<ChangeFile.Part> found = new ArrayList<>();
    epoch.files().stream()
        .filter(file -> file.overlaps(after, epoch.through()))
        .forEach(file ->
            ChangeFile.read(
                file.within(after, epoch.through()),
                fetch(file.name(), file.sizeBytes()),
                _ -> true,
                found::add));
    requireEqual(
        "the epoch from " + epoch.after() + " through " + epoch.through(),
        byPartition(truth.between(after, epoch.through())),
        byPartition(found));
  }

  private static List<String> byPartition(List<ChangeFile.Part> parts) {
    return parts.stream()
        .sorted(Comparator.comparingInt(ChangeFile.Part::partition))
        .map(part ->
            "%d changes of %s at %d in partition %d"
                .formatted(part.changes().size(), part.id(), part.version(), part.partition()))
        .toList();
  }

  /**
   * A coordinator that was paused may describe a checkpoint that has gone meanwhile. A restore from
   * that one fails, and says so.
   */
  private void requireObjects(BlobInfo object) {
    List<String> needed =
        objectsOfCheckpoints.computeIfAbsent(
            object.name(),
            name -> {
              Description description = Description.decode(fetch(name, object.sizeBytes()), name);
              return directory.history().catalogOf(description.version()) == null
                  ? List.of()
                  : description.manifests().stream()
                      .flatMap(manifest -> manifest.objectNames().stream())
                      .toList();
            });
    for (String name : needed) {
      if (bucket.list(name).join().isEmpty()) {
        throw new AssertionError(object.name() + " names the deleted object " + name);
      }
    }
  }

  private static void requireEqual(String what, List<String> expected, List<String> found) {
    if (!expected.equals(found)) {
      throw new AssertionError(
          "%s lacks %s and should not have %s (%d, expected %d)"
              .formatted(
                  what,
                  expected.stream().filter(each -> !found.contains(each)).toList(),
                  found.stream().filter(each -> !expected.contains(each)).toList(),
                  found.size(),
                  expected.size()));
    }
  }

  private byte[] fetch(String name, long sizeBytes) {
    return bucket.get(name, 0, (int) sizeBytes, Urgency.DURABILITY).join();
  }
}
