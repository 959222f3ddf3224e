package keystone.bench.store;

import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import keystone.bench.alternatives.RangeCache;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.blob.BlobStore;
import keystone.blob.schedule.BlobScheduler;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.simkit.Simulation;
import keystone.store.read.PartitionReader;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Runs three-hop traversals from uniformly drawn accounts against one cache design: the real store,
 * segments and scheduler, on a simulated clock. Each hop's edge count is checked.
 */
public final class TierTrial {
  /** What memory holds. */
  public enum Design {
    LISTS,
    BLOCKS,
    PARTITIONS
  }

  private static final int PARTITIONS = 512;
  private static final int BLOCK_BYTES = 16 << 10;
  private static final long LINK_BYTES_PER_SECOND = 100 << 20;
  private static final int TIMEOUT_MILLIS = 20_000;
  private static final int HOPS = 3;

  private final Simulation simulation = new Simulation(1);
  private final Loop loop = simulation.newProcess("node");
  private final Design design;
  private final LoadedStore data;
  private final PartitionReader reader;
  private final Histogram millis = new Histogram(2);
  private @Nullable DistantStore link;
  private long lookups;
  private int running;

  public TierTrial(FraudGraph graph, Design design, long memoryBytes) {
    this.design = design;
    // The rivals get the whole budget for their cache, and their footers for nothing.
    data =
        new LoadedStore(
            graph,
            PARTITIONS,
            design == Design.LISTS ? memoryBytes : 1,
            loop,
            blobs -> layers(blobs, memoryBytes),
            work -> simulation.await(work, Duration.ofHours(1)));
    reader = data.store.newReader();
  }

  /** Warms up with as many traversals as it then measures, and describes the result. */
  public String run(int traversals, double perSecond) {
    offer(traversals, perSecond);
    DistantStore counted = Objects.requireNonNull(link);
    counted.gets = 0;
    counted.bytes = 0;
    lookups = 0;
    millis.reset();
    offer(traversals, perSecond);
    return String.format(
        Locale.ROOT,
        "%-10s %5.1f%% answered, p50 %5d ms, p99 %5d ms; a traversal: %4d lookups, %4d GETs, %6d KiB",
        design.name().toLowerCase(Locale.ROOT),
        100.0 * millis.getTotalCount() / traversals,
        millis.getValueAtPercentile(50),
        millis.getValueAtPercentile(99),
        lookups / traversals,
        counted.gets / traversals,
        counted.bytes / traversals >> 10);
  }

  private BlobStore layers(BlobStore blobs, long memoryBytes) {
    link = new DistantStore(blobs, loop, LINK_BYTES_PER_SECOND);
    BlobStore scheduled = new BlobScheduler(link, loop);
    int blockBytes = design == Design.BLOCKS ? BLOCK_BYTES : RangeCache.WHOLE_OBJECTS;
    return design == Design.LISTS
        ? scheduled
        : new RangeCache(
            scheduled,
            name -> blobs.list(name).join().getFirst().sizeBytes(),
            blockBytes,
            memoryBytes);
  }

  private void offer(int traversals, double perSecond) {
    for (int i = 0; i < traversals; i++) {
      long account = simulation.random().nextLong(data.graph.spec().accounts());
      running++;
      loop.execute(() -> Fiber.start(loop, () -> traverse(account)));
      if (i % Math.ceil(perSecond) == 0) {
        loop.execute(data.store::maintain);
      }
      simulation.runFor(
          Duration.ofNanos((long) (simulation.random().nextExponential() * 1e9 / perSecond)));
    }
    simulation.runUntil(() -> running == 0, Duration.ofHours(1));
  }

  private void traverse(long account) {
    long startNanos = loop.nowNanos();
    VertexColumn frontier = new VertexColumn(1);
    frontier.add(LoadedStore.ACCOUNT, data.graph.accountId(account), null);
    for (int hop = 0; hop < HOPS && frontier != null; hop++) {
      frontier = expand(frontier, startNanos);
    }
    if (frontier != null) {
      millis.recordValue((loop.nowNanos() - startNanos) / 1_000_000);
    }
    running--;
  }

  /** Returns the distinct far ends, or null if the store refused. */
  private @Nullable VertexColumn expand(VertexColumn vertices, long startNanos) {
    EdgeList edges = new EdgeList();
    long missingEdges = 0;
    for (int row = 0; row < vertices.size(); row++) {
      data.graph.transfersFrom(data.graph.accountOf(vertices.key(row)), edges);
      missingEdges += edges.size();
    }
    lookups += vertices.size();
    VertexSet ends = new VertexSet(16);
    for (ReadCursor cursor = ReadCursor.START; cursor != null && vertices.size() > 0; ) {
      int leftMillis =
          (int) Math.max(1, TIMEOUT_MILLIS - (loop.nowNanos() - startNanos) / 1_000_000);
      ReadReply reply = data.read(reader, LoadedStore.TRANSFERS, vertices, cursor, leftMillis);
      if (!reply.refused().isEmpty()) {
        return null;
      }
      for (int row = 0; row < reply.rows().size(); row++, missingEdges--) {
        ends.add(reply.rows().vertices(), row);
      }
      cursor = reply.next();
    }
    if (missingEdges != 0) {
      throw new IllegalStateException("a hop's answer is off by " + missingEdges + " edges");
    }
    return ends.vertices();
  }
}
