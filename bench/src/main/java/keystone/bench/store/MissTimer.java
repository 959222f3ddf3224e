package keystone.bench.store;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.blob.NodeBlobs;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import keystone.runtime.Fiber;
import keystone.store.manifest.SegmentRef;
import keystone.store.read.PartitionReader;
import keystone.store.tier.TierStatus;
import keystone.wire.netty.NettyLoop;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.HdrHistogram.Histogram;

/**
 * Times whole-history traversals in one store, on one read loop, over a real disk cache. Each
 * starts at a uniformly drawn account, has two hops or for one in ten three, and comes with a
 * write's check that another account exists. Every hop's number of rows is checked.
 */
public final class MissTimer implements AutoCloseable {
  private static final int PARTITIONS = 16;
  private static final int TIMEOUT_MILLIS = 20_000;
  private static final int MERGE_READ_BYTES = 512 << 10;
  private static final long LOOKUP_GAP_NANOS = 2_000_000;
  private static final Path IO_COUNTS = Path.of("/proc/self/io");

  /** A read, and how many rows it must give. */
  private record Hop(ReadSpec spec, VertexColumn vertices, long rows) {}

  private final NettyLoop worker = new NettyLoop("store");
  private final NettyLoop loop = new NettyLoop("read");
  private final List<NodeBlobs> tiers = new ArrayList<>();
  private final LoadedStore data;
  private final PartitionReader reader;
  private final Histogram lookupMicros = new Histogram(2);
  private final Histogram hopMicros = new Histogram(2);
  private long drawn;

  public MissTimer(FraudGraph graph, long memoryBytes, Path cacheFolder) {
    data =
        new LoadedStore(
            graph,
            PARTITIONS,
            memoryBytes,
            worker,
            blobs -> {
              tiers.add(NodeBlobs.over(blobs, cacheFolder, Long.MAX_VALUE / 2));
              return tiers.getFirst().store();
            },
            CompletableFuture::join);
    tiers.getFirst().attach(List.of(loop));
    reader = data.store.newReader();
  }

  /**
   * Runs new traversals, and describes what each cost.
   *
   * @param atOnce how many run at a time
   * @param merges how many streams of a merge's large reads compete for the disk
   */
  public String run(int traversals, int atOnce, int merges) throws IOException {
    List<List<Hop>> all =
        LongStream.range(drawn, drawn + traversals).parallel().mapToObj(this::draw).toList();
    drawn += traversals;
    data.store.maintain();
    lookupMicros.reset();
    hopMicros.reset();
    TierStatus before = data.store.status();
    long diskBytes = -diskBytes();
    long cpuNanos = -cpuNanos();
    long startNanos = System.nanoTime();
    Iterator<List<Hop>> left = all.iterator();
    CompletableFuture<Void> done = inFibers(atOnce, () -> traverseAll(left));
    CompletableFuture<Void> merging = inFibers(merges, () -> readAsAMerge(done));
    CompletableFuture.allOf(merging, inFibers(1, () -> timeLookups(done))).join();
    done.join();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    cpuNanos += cpuNanos();
    diskBytes += diskBytes();
    TierStatus after = data.store.status();
    return String.format(
        Locale.ROOT,
        "%5.0f/s; a traversal: %.1f lookups, %.2f reads, %.1f KB asked for, %.1f KB from the disk,"
            + " %.0f us CPU; p99 of a lookup's read %d us, of a hop %d us; footers %.1f MB, stored %.1f MB",
        traversals / seconds,
        all.stream().flatMap(List::stream).mapToLong(hop -> hop.vertices.size()).sum()
            / (double) traversals,
        (after.coldReads() - before.coldReads()) / (double) traversals,
        (after.coldReadBytes() - before.coldReadBytes()) / 1e3 / traversals,
        diskBytes / 1e3 / traversals,
        cpuNanos / 1e3 / traversals,
        lookupMicros.getValueAtPercentile(99),
        hopMicros.getValueAtPercentile(99),
        after.footerBytes() / 1e6,
        data.storedBytes() / 1e6);
  }

  @Override
  public void close() {
    loop.close();
    tiers.forEach(NodeBlobs::close);
    worker.close();
  }

  private List<Hop> draw(long number) {
    SplittableRandom random = new SplittableRandom(number);
    long accounts = data.graph.spec().accounts();
    List<Hop> hops = new ArrayList<>();
    hops.add(new Hop(ReadSpec.Fetch.EXISTENCE, idsOf(new long[] {random.nextLong(accounts)}), 1));
    long[] frontier = {random.nextLong(accounts)};
    EdgeList edges = new EdgeList();
    for (int left = number % 10 == 0 ? 3 : 2; left > 0 && frontier.length > 0; left--) {
      LongStream.Builder ends = LongStream.builder();
      long rows = 0;
      for (long account : frontier) {
        data.graph.transfersFrom(account, edges);
        rows += edges.size();
        IntStream.range(0, left > 1 ? edges.size() : 0).forEach(edge -> ends.add(edges.far(edge)));
      }
      hops.add(new Hop(LoadedStore.TRANSFERS, idsOf(frontier), rows));
      frontier = ends.build().distinct().toArray();
    }
    return hops;
  }

  private VertexColumn idsOf(long[] accounts) {
    VertexColumn vertices = new VertexColumn(accounts.length);
    for (long account : accounts) {
      vertices.add(LoadedStore.ACCOUNT, data.graph.accountId(account), null);
    }
    return vertices;
  }

  private CompletableFuture<Void> inFibers(int count, Runnable work) {
    return CompletableFuture.allOf(
        IntStream.range(0, count)
            .mapToObj(_ ->
                Fiber.submit(
                    loop,
                    () -> {
                      work.run();
                      return true;
                    }))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void traverseAll(Iterator<List<Hop>> left) {
    while (left.hasNext()) {
      left.next().forEach(this::read);
    }
  }

  private void read(Hop hop) {
    long startNanos = loop.nowNanos();
    long rows = 0;
    for (ReadCursor cursor = ReadCursor.START; cursor != null; ) {
      ReadReply reply = data.read(reader, hop.spec, hop.vertices, cursor, TIMEOUT_MILLIS);
      // The disk's queue sheds some of the largest hops, which are then asked again.
      if (reply.refused().stream()
          .noneMatch(each -> each.reason() == ReadReply.Reason.OVERLOADED)) {
        rows += reply.rows().size();
        cursor = reply.next();
      }
    }
    if (rows != hop.rows) {
      throw new IllegalStateException("a hop gave " + rows + " rows, and not " + hop.rows);
    }
    if (hop.spec instanceof ReadSpec.Expand) {
      hopMicros.recordValue((loop.nowNanos() - startNanos) / 1000);
    }
  }

  private void readAsAMerge(CompletableFuture<Void> until) {
    while (!until.isDone()) {
      readAnywhere(MERGE_READ_BYTES, Urgency.BACKGROUND);
    }
  }

  /** The reads that a write or a warm hop would make, were its data on the disk. */
  private void timeLookups(CompletableFuture<Void> until) {
    while (!until.isDone()) {
      long startNanos = loop.nowNanos();
      readAnywhere(1, new Urgency(Priority.LOOKUP, TIMEOUT_MILLIS));
      lookupMicros.recordValue((loop.nowNanos() - startNanos) / 1000);
      Fiber.sleep(LOOKUP_GAP_NANOS);
    }
  }

  private void readAnywhere(int mostBytes, Urgency urgency) {
    SegmentRef segment =
        data.partitions[loop.random().nextInt(PARTITIONS)].manifest().segments().getFirst();
    int length = (int) Math.min(mostBytes, segment.sizeBytes());
    long offset = loop.random().nextLong(segment.sizeBytes() - length + 1);
    Fiber.await(tiers.getFirst().store().get(segment.name(), offset, length, urgency));
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  /** Only Linux says. */
  private static long diskBytes() throws IOException {
    return (Files.exists(IO_COUNTS) ? Files.readAllLines(IO_COUNTS) : List.<String>of())
        .stream()
            .filter(line -> line.startsWith("read_bytes:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
            .sum();
  }
}
