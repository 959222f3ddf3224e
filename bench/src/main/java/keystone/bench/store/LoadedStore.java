package keystone.bench.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import keystone.bench.direct.PartitionWriter;
import keystone.bench.direct.StoredGraph;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.Period;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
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

/** The fraud graph in one store, as a node that holds every partition has it. */
final class LoadedStore {
  static final int ACCOUNT = 1;
  static final int DEVICE = 2;
  static final int USED = 0;
  static final int TRANSFER = 1;
  static final int FLAGGED = 0;
  static final int RISK = 1;
  static final int COUNTRY = 2;
  static final int TS = 3;
  static final int AMOUNT = 4;
  static final ReadSpec TRANSFERS =
      new ReadSpec.Expand(
          true,
          false,
          new int[] {TRANSFER},
          ACCOUNT,
          List.of(),
          null,
          null,
          Limit.NONE,
          new Projection(true, false, new int[0], false, false));

  final FraudGraph graph;
  final Store store;
  final Partition[] partitions;
  long version = 1;

  private final MemoryBlobStore blobs = new MemoryBlobStore(Runnable::run);
  private final StoredGraph stored;
  private long nextEdgeId;

  LoadedStore(FraudGraph graph, int partitionCount, long memoryBytes, Loop worker) {
    this(graph, partitionCount, memoryBytes, worker, blobs -> blobs, CompletableFuture::join);
  }

  /** The store reads through the given layers, and {@code await} waits for its work. */
  LoadedStore(
      FraudGraph graph,
      int partitionCount,
      long memoryBytes,
      Loop worker,
      UnaryOperator<BlobStore> layers,
      Consumer<CompletableFuture<?>> await) {
    this.graph = graph;
    store = new Store(layers.apply(blobs), StoreSettings.withMemory(memoryBytes), worker);
    stored =
        new StoredGraph(
            graph,
            new StoredGraph.Tokens(
                ACCOUNT, DEVICE, USED, TRANSFER, FLAGGED, RISK, COUNTRY, TS, AMOUNT),
            0);
    nextEdgeId = StoredGraph.edgeIdCount(graph);
    List<LongArrayList> members = stored.membersOf(0, partitionCount, partitionCount);
    List<SegmentRef> segments =
        IntStream.range(0, partitionCount)
            .parallel()
            .mapToObj(p -> write(p, members.get(p)))
            .toList();
    partitions = new Partition[partitionCount];
    for (int p = 0; p < partitionCount; p++) {
      Manifest manifest = new Manifest(version, List.of(segments.get(p)));
      await.accept(store.warm(p, manifest));
      partitions[p] = store.newPartition(p, partitionCount);
      partitions[p].install(manifest);
    }
  }

  Partition partitionOf(long hash) {
    return partitions[VertexHash.partition(hash, partitions.length)];
  }

  /** One reply. The caller is a fiber, which waits here for whatever has to be fetched. */
  ReadReply read(
      PartitionReader reader,
      ReadSpec spec,
      VertexColumn vertices,
      ReadCursor cursor,
      int timeoutMillis) {
    Partition[] targets = new Partition[vertices.size()];
    Arrays.setAll(targets, row -> partitionOf(vertices.hash(row)));
    int[] none = {};
    Read request =
        new Read(
            0,
            version,
            0,
            timeoutMillis,
            false,
            spec,
            ReadInput.of(vertices),
            none,
            0,
            none,
            Map.of(),
            List.of(),
            cursor);
    ReadTask task = new ReadTask(request, targets);
    ReadReply reply = reader.read(task);
    for (; reply == null; reply = reader.read(task)) {
      Fiber.await(task.loaded());
    }
    return reply;
  }

  long storedBytes() {
    return List.of(partitions).stream().mapToLong(each -> each.manifest().sizeBytes()).sum();
  }

  /** Commits a transfer between two uniformly drawn accounts. */
  void addTransfer(RandomGenerator random) {
    VertexId from = stored.idOf(random.nextLong(graph.spec().accounts()));
    VertexId to = stored.idOf(random.nextLong(graph.spec().accounts()));
    PropertyMap row =
        new PropertyMap(
            new int[] {TS, AMOUNT},
            new Object[] {(long) Period.END_SECONDS, random.nextLong(1 << 20)});
    TransactionId id = new TransactionId(1, ++version);
    commit(id, new Change.AddEdge(from, Direction.OUT, TRANSFER, to, ++nextEdgeId, row));
    commit(id, new Change.AddEdge(to, Direction.IN, TRANSFER, from, nextEdgeId, row));
  }

  /**
   * Flushes every partition, and runs the merges that this makes due. Returns the bytes written.
   */
  long flushAndMerge() {
    long writtenBytes = 0;
    for (Partition each : partitions) {
      String prefix = "p" + each.id() + "/" + version;
      writtenBytes += install(each, store.flush(each, version, prefix, Catalog.EMPTY));
      for (int merges = 0; store.wantsMerge(each, Catalog.EMPTY); merges++) {
        writtenBytes += install(each, store.merge(each, prefix + "m" + merges, Catalog.EMPTY));
      }
    }
    store.maintain();
    return writtenBytes;
  }

  /** Reads as a node would, waiting for what is cold. */
  static ReadReply read(
      PartitionReader reader,
      long version,
      ReadSpec spec,
      VertexColumn vertices,
      Partition[] targets) {
    int[] none = {};
    ReadTask task =
        new ReadTask(
            new Read(
                0,
                version,
                0,
                1000,
                false,
                spec,
                ReadInput.of(vertices),
                none,
                0,
                none,
                Map.of(),
                List.of(),
                ReadCursor.START),
            targets);
    ReadReply reply;
    while ((reply = reader.read(task)) == null) {
      task.loaded().join();
    }
    return reply;
  }

  private long install(Partition partition, CompletableFuture<ManifestEdit> job) {
    ManifestEdit edit = job.join();
    List<String> dropped = new ArrayList<>(partition.manifest().objectNames());
    partition.install(Objects.requireNonNull(edit.applyTo(partition.manifest())));
    dropped.removeAll(partition.manifest().objectNames());
    dropped.forEach(blobs::delete);
    return partition.manifest().segments().stream()
        .filter(segment -> edit.objectNames().contains(segment.name()))
        .mapToLong(SegmentRef::sizeBytes)
        .sum();
  }

  private void commit(TransactionId id, Change change) {
    Partition partition = partitionOf(change.vertex().hash());
    List<Change> changes = List.of(change);
    if (partition.conflict(version - 1, changes) != null) {
      throw new IllegalStateException("a new edge met a conflict");
    }
    partition.commit(partition.prepare(id, changes), version);
  }

  private SegmentRef write(int partition, LongArrayList vertices) {
    BlobSink sink =
        new BlobSink(
            blobs, "p" + partition + "/import", Priority.BACKGROUND, CompletableFuture::join);
    SegmentWriter writer = new SegmentWriter(sink, Catalog.EMPTY);
    new PartitionWriter(stored).write(vertices, writer);
    return writer.finish().at(version);
  }
}
