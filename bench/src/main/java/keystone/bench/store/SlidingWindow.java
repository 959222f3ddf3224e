package keystone.bench.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.bench.graph.Period;
import keystone.blob.MemoryBlobStore;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.runtime.Loop;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.job.MergePolicy;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Partition;
import keystone.store.read.PartitionReader;

/**
 * One partition under a steady stream of transfers, whose window turns over many times. It counts
 * what a merge policy uploads, and what it leaves reads to do. Every read's row count is checked.
 */
public final class SlidingWindow {
  private static final int ACCOUNT = 1;
  private static final int TRANSFER = 0;
  private static final int TS = 0;
  private static final int AMOUNT = 1;

  /** The information in a transfer: two accounts, a time and an amount, at each end. */
  private static final double EDGE_BYTES = 21;

  private static final int EDGES_PER_ACCOUNT = 15;
  private static final long WINDOW_SECONDS = 18 * 86_400;
  private static final int READ_BATCH = 16;
  private static final int READS_PER_FLUSH = 2048;

  private final MemoryBlobStore blobs = new MemoryBlobStore(Runnable::run);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Store store;
  private final Partition partition;
  private final PartitionReader reader;
  private final Catalog catalog;
  private final int windowEdges;
  private final List<LongArrayList> timesByAccount;
  private long edges;
  private final long[] uploadedByAge = new long[SegmentRef.Age.values().length];
  private long uploads;
  private long readNanos;
  private long jobNanos;
  private long segments;
  private long youngSegments;
  private long mostYoungBytes;
  private long mostFooterBytes;

  /** Takes how many edges the window holds. */
  public SlidingWindow(MergePolicy policy, int windowEdges, Loop worker) {
    this.windowEdges = windowEdges;
    store =
        new Store(
            blobs, StoreSettings.withMemory(Long.MAX_VALUE / 4).withMergePolicy(policy), worker);
    partition = store.newPartition(0, 1);
    reader = store.newReader();
    Catalog empty = Catalog.EMPTY;
    catalog =
        Catalog.ofSchema(
            0,
            empty.labels(),
            empty.types(),
            empty.properties(),
            List.of(),
            List.of(new TimeProperty(TRANSFER, TS, WINDOW_SECONDS)),
            List.of(),
            List.of());
    timesByAccount =
        Stream.generate(LongArrayList::new).limit(windowEdges / EDGES_PER_ACCOUNT).toList();
  }

  /** Runs, and describes the outcome on one line. Reads are judged once the window is full. */
  public String run(int turnovers, int flushesPerWindow) {
    int measured = (turnovers - 1) * flushesPerWindow;
    for (int flush = 0; flush < turnovers * flushesPerWindow; flush++) {
      for (int i = 0; i < windowEdges / flushesPerWindow; i++) {
        addTransfer();
      }
      jobNanos -= System.nanoTime();
      install(store.flush(partition, edges, "f" + flush, catalog));
      for (int merges = 0; store.wantsMerge(partition, catalog); merges++) {
        install(store.merge(partition, "m" + flush + "-" + merges, catalog));
      }
      jobNanos += System.nanoTime();
      store.maintain();
      if (flush >= flushesPerWindow) {
        measure();
      }
    }
    double uploaded = (double) LongStream.of(uploadedByAge).sum() / (double) edges;
    return String.format(
        Locale.ROOT,
        "%3.0f bytes uploaded an edge (%4.1f times: %.0f of flushes, %.0f of the window, %.0f old), %.2f PUTs a flush, %4.1f us of jobs an edge; %3.1f young segments, at most %2.0f bytes for each edge of the window;"
            + " %3.1f old ones; footers at most %.1f%% of the data; %3d ns to expand",
        uploaded,
        uploaded / EDGE_BYTES,
        uploadedByAge[SegmentRef.Age.FRESH.ordinal()] / (double) edges,
        uploadedByAge[SegmentRef.Age.RECENT.ordinal()] / (double) edges,
        uploadedByAge[SegmentRef.Age.OLD.ordinal()] / (double) edges,
        (double) uploads / turnovers / flushesPerWindow,
        (double) jobNanos / 1000 / (double) edges,
        (double) youngSegments / measured,
        (double) mostYoungBytes / windowEdges,
        (double) (segments - youngSegments) / measured,
        100.0 * (double) mostFooterBytes / (double) partition.manifest().sizeBytes(),
        readNanos / measured / READS_PER_FLUSH);
  }

  private long now() {
    return Period.END_SECONDS + edges * WINDOW_SECONDS / windowEdges;
  }

  private static VertexId idOf(long account) {
    return VertexId.of(ACCOUNT, account * 251);
  }

  /** The two halves stand for those of two edges, whose other ends are in other partitions. */
  private void addTransfer() {
    int from = random.nextInt(timesByAccount.size());
    VertexId to = idOf(random.nextInt(timesByAccount.size()));
    VertexId far = VertexId.of(ACCOUNT, random.nextInt(1 << 24));
    edges++;
    timesByAccount.get(from).add(now());
    PropertyMap row =
        new PropertyMap(new int[] {TS, AMOUNT}, new Object[] {now(), random.nextLong(1 << 20)});
    long id = edges * 16;
    partition.commit(
        partition.prepare(
            new TransactionId(1, edges),
            List.of(
                new Change.AddEdge(idOf(from), Direction.OUT, TRANSFER, far, id, row),
                new Change.AddEdge(to, Direction.IN, TRANSFER, far, id + 1, row))),
        edges);
  }

  private void install(CompletableFuture<ManifestEdit> job) {
    ManifestEdit edit = job.join();
    List<String> dropped = new ArrayList<>(partition.manifest().objectNames());
    partition.install(Objects.requireNonNull(edit.applyTo(partition.manifest())));
    dropped.removeAll(partition.manifest().objectNames());
    dropped.forEach(blobs::delete);
    uploads += edit.objectNames().size();
    partition.manifest().segments().stream()
        .filter(segment -> edit.objectNames().contains(segment.name()))
        .forEach(segment -> uploadedByAge[segment.age().ordinal()] += segment.sizeBytes());
  }

  private void measure() {
    List<SegmentRef> all = partition.manifest().segments();
    List<SegmentRef> young =
        all.stream().filter(segment -> segment.age() != SegmentRef.Age.OLD).toList();
    segments += all.size();
    youngSegments += young.size();
    mostYoungBytes =
        Math.max(mostYoungBytes, young.stream().mapToLong(SegmentRef::sizeBytes).sum());
    mostFooterBytes =
        Math.max(mostFooterBytes, all.stream().mapToLong(SegmentRef::footerBytes).sum());
    long since = now() - WINDOW_SECONDS * 17 / 18;
    ReadSpec spec =
        new ReadSpec.Expand(
            true,
            false,
            new int[] {TRANSFER},
            ACCOUNT,
            List.of(new Filter(TS, Comparison.GREATER_OR_EQUAL, since)),
            null,
            null,
            Limit.NONE,
            new Projection(true, false, new int[] {AMOUNT}, false, false));
    int[] accounts = random.ints(READS_PER_FLUSH, 0, timesByAccount.size()).toArray();
    long rows = 0;
    readNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int from = 0; from < accounts.length; from += READ_BATCH) {
      rows += expand(spec, accounts, from);
    }
    readNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    if (rows
        != IntStream.of(accounts)
            .mapToLong(account ->
                timesByAccount.get(account).longStream().filter(time -> time >= since).count())
            .sum()) {
      throw new IllegalStateException("a wrong answer after " + edges + " edges");
    }
  }

  private int expand(ReadSpec spec, int[] accounts, int from) {
    VertexColumn vertices = new VertexColumn(READ_BATCH);
    Partition[] targets = new Partition[READ_BATCH];
    for (int row = 0; row < READ_BATCH; row++) {
      vertices.add(idOf(accounts[from + row]));
      targets[row] = partition;
    }
    return LoadedStore.read(reader, edges, spec, vertices, targets).rows().size();
  }
}
