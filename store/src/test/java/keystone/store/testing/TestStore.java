package keystone.store.testing;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.cache.DiskCache;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.BlobSink;
import keystone.store.partition.Partition;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentWriter;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/** A store with one partition on a simulated loop, and the steps that a node and a proxy take. */
public final class TestStore {
  private static final Duration LIMIT = Duration.ofHours(1);

  public final Simulation simulation = new Simulation(1);
  public final SimProcess process = simulation.newProcess("store");
  public final MemoryBlobStore blobs = new MemoryBlobStore(process);
  public final StoreSettings settings;
  public Store store;
  public Partition partition;
  public Catalog catalog = Catalog.EMPTY;

  /** The commit versions that the directory knows, whether or not the partition has been told. */
  public final Map<TransactionId, Long> decisions = new HashMap<>();

  public final NavigableSet<Long> pins = new TreeSet<>();
  public long version;
  public int fetchRounds;
  public int largestReplyBytes;

  /** Whether every read is told that its turn is over. */
  public boolean hurried;

  private PartitionReader reader;
  private long names;
  private final BlobStore backing;

  public TestStore(StoreSettings settings) {
    this(settings, null);
  }

  /** Keeps its objects in files, if it is given a folder. */
  public TestStore(StoreSettings settings, @Nullable Path folder) {
    this.settings = settings;
    backing = folder == null ? blobs : new FileBlobStore(folder, process);
    store = new Store(backing, settings, process);
    partition = store.newPartition(0, 1);
    reader = store.newReader();
  }

  public static Catalog catalogWith(List<TimeProperty> times, List<Index> indexes) {
    Catalog empty = Catalog.EMPTY;
    return Catalog.ofSchema(
        0, empty.labels(), empty.types(), empty.properties(), List.of(), times, indexes, List.of());
  }

  /** Starts again from the manifest, with nothing in memory. */
  public void restart() {
    restart(_ -> {});
  }

  /** The same, with a say in the new store before it has the manifest. */
  public void restart(Consumer<Store> setUp) {
    restart(backing, setUp);
  }

  /** The same, over a store that stands in front of {@link #blobs}. */
  public void restart(BlobStore over, Consumer<Store> setUp) {
    Manifest manifest = partition.manifest();
    store = new Store(over, settings, process);
    setUp.accept(store);
    partition = store.newPartition(0, 1);
    reader = store.newReader();
    partition.install(manifest);
  }

  /** Restarts over an empty disk cache, which it returns. */
  public DiskCache restartWithDisk(long capacityBytes, Consumer<Store> setUp) {
    DiskCache cache = new DiskCache(backing, simulation.newDisk(), capacityBytes, process, process);
    restart(cache, setUp);
    return cache;
  }

  public <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, LIMIT);
  }

  /** Lets loading and other background work finish. */
  public void settle() {
    simulation.runFor(Duration.ofSeconds(1));
  }

  public TransactionId newId() {
    return new TransactionId(1, ++names);
  }

  public void commit(List<? extends Change> changes) {
    partition.commit(partition.prepare(newId(), changes), ++version);
  }

  public SegmentRef writeSegment(Consumer<SegmentWriter> contents) {
    return await(
        Fiber.submit(
            process,
            () -> {
              BlobSink sink =
                  new BlobSink(backing, "import" + ++names, Priority.BACKGROUND, Fiber::await);
              SegmentWriter writer = new SegmentWriter(sink, catalog, settings.segmentLimits());
              contents.accept(writer);
              return writer.finish();
            }));
  }

  /** Imports a segment, and takes it into the manifest. */
  public SegmentRef importSegment(Consumer<SegmentWriter> contents) {
    SegmentRef segment = writeSegment(contents);
    commit(List.of(segment.attachment(VertexId.of(0, 0))));
    flush();
    return segment;
  }

  public CompletableFuture<ManifestEdit> startFlush(long through) {
    return store.flush(partition, through, pins, "flush" + ++names, catalog);
  }

  public CompletableFuture<ManifestEdit> startMerge() {
    return store.merge(partition, "merge" + ++names, catalog);
  }

  public void flush() {
    install(startFlush(version));
  }

  public void mergeWhileDue() {
    for (int merges = 0; store.wantsMerge(partition, catalog); merges++) {
      if (merges == 100) {
        throw new AssertionError("merging never ends: " + partition.manifest());
      }
      install(startMerge());
    }
  }

  /** Waits for a job, and installs its manifest by way of the bytes that a log would hold. */
  public void install(CompletableFuture<ManifestEdit> job) {
    ByteWriter out = new ByteWriter();
    Objects.requireNonNullElse(await(job).applyTo(partition.manifest()), partition.manifest())
        .keepingPinned(pins::contains)
        .write(out);
    partition.install(Manifest.read(new ByteReader(out.toArray())));
  }

  public List<ReadReply> read(ReadSpec spec, ReadInput input) {
    return read(spec, input, version, List.of(), () -> {});
  }

  /** Reads every chunk as a proxy would, asking again with verdicts where one does not stand. */
  public List<ReadReply> read(
      ReadSpec spec, ReadInput input, long at, List<Change> own, Runnable betweenChunks) {
    List<ReadReply> replies = new ArrayList<>();
    forEachReply(spec, input, at, own, betweenChunks, replies::add);
    return replies;
  }

  /** The same, keeping no chunk. */
  public void forEachReply(
      ReadSpec spec,
      ReadInput input,
      long at,
      List<Change> own,
      Runnable betweenChunks,
      Consumer<ReadReply> replies) {
    Map<TransactionId, Long> verdicts = new HashMap<>();
    ReadCursor cursor = ReadCursor.START;
    while (cursor != null) {
      ReadReply reply =
          answer(
              new Read(
                  1,
                  at,
                  0,
                  1000,
                  false,
                  spec,
                  input,
                  new int[0],
                  0,
                  new int[0],
                  Map.copyOf(verdicts),
                  own,
                  cursor));
      List<TransactionId> missed =
          reply.pending().stream()
              .filter(id -> decisions.getOrDefault(id, Long.MAX_VALUE) <= at)
              .toList();
      missed.forEach(id -> verdicts.put(id, Objects.requireNonNull(decisions.get(id))));
      if (missed.isEmpty()) {
        replies.accept(reply);
        cursor = reply.next();
      }
      betweenChunks.run();
    }
  }

  /** A read of the latest version, for a test to run by itself. */
  public ReadTask newTask(ReadSpec spec, ReadInput input) {
    int[] none = {};
    return taskOf(
        new Read(
            1,
            version,
            0,
            1000,
            false,
            spec,
            input,
            none,
            0,
            none,
            Map.of(),
            List.of(),
            ReadCursor.START));
  }

  private ReadTask taskOf(Read request) {
    Partition[] targets = new Partition[request.spec().isScan() ? 1 : request.input().size()];
    Arrays.fill(targets, partition);
    ReadTask task = new ReadTask(request, targets);
    if (hurried) {
      task.keepShort(() -> true);
    }
    return task;
  }

  private ReadReply answer(Read request) {
    ReadTask task = taskOf(request);
    ReadReply reply;
    while ((reply = reader.read(task)) == null) {
      fetchRounds++;
      await(task.loaded().thenApply(_ -> true));
    }
    ByteWriter out = new ByteWriter();
    out.setLevel(Level.NEWEST);
    reply.write(out);
    largestReplyBytes = Math.max(largestReplyBytes, out.size());
    ByteReader in = new ByteReader(out.array(), 0, out.size());
    in.setLevel(Level.NEWEST);
    return ReadReply.read(in);
  }
}
