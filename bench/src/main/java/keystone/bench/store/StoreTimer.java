package keystone.bench.store;

import static keystone.bench.store.LoadedStore.ACCOUNT;
import static keystone.bench.store.LoadedStore.AMOUNT;
import static keystone.bench.store.LoadedStore.FLAGGED;
import static keystone.bench.store.LoadedStore.TRANSFER;
import static keystone.bench.store.LoadedStore.TS;

import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.Period;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.runtime.Loop;
import keystone.store.partition.Partition;
import keystone.store.read.PartitionReader;
import keystone.wire.storage.ReadReply;

/**
 * Times lookups of uniformly drawn accounts, which no processor cache helps, as the store fills
 * with changes and flushes. Every row count on the imported graph is checked against the generator.
 */
public final class StoreTimer {
  private static final int PARTITIONS = 1024;
  private static final int LOOKUPS_PER_PASS = 400_000;
  private static final int PASSES = 5;
  private static final int FLUSHES = 12;

  private static final ReadSpec FETCH =
      new ReadSpec.Fetch(
          List.of(), new Projection(false, false, new int[] {FLAGGED}, false, false));
  private static final ReadSpec EXPAND =
      new ReadSpec.Expand(
          true,
          false,
          new int[] {TRANSFER},
          ACCOUNT,
          List.of(
              new Filter(TS, Comparison.GREATER_OR_EQUAL, (long) Period.HALF_YEAR.fromSeconds())),
          null,
          null,
          Limit.NONE,
          new Projection(true, false, new int[] {AMOUNT}, false, false));

  private final LoadedStore data;
  private final PartitionReader reader;
  private final PrintStream out;
  private final SplittableRandom random;

  public StoreTimer(FraudGraph graph, long memoryBytes, Loop worker, PrintStream out) {
    data = new LoadedStore(graph, PARTITIONS, memoryBytes, worker);
    reader = data.store.newReader();
    this.out = out;
    random = new SplittableRandom(graph.spec().seed());
  }

  public void run() {
    long halves = countHalves();
    out.printf(
        "stored: %,d bytes, %.1f an edge%n",
        data.storedBytes(), 2.0 * (double) data.storedBytes() / (double) halves);
    check();
    timeReads("imported");
    long writes = data.graph.spec().accounts() / 4;
    long writtenBytes = 0;
    long writeNanos = 0;
    long jobNanos = 0;
    for (int flush = 0; flush <= FLUSHES; flush++) {
      writeNanos -= System.nanoTime();
      for (long write = 0; write < writes; write++) {
        data.addTransfer(random);
      }
      writeNanos += System.nanoTime();
      if (flush == 0 || flush == FLUSHES) {
        timeReads(flush + " flushes + memory");
      }
      jobNanos -= System.nanoTime();
      writtenBytes += data.flushAndMerge();
      jobNanos += System.nanoTime();
    }
    long written = writes * (FLUSHES + 1);
    out.printf(
        "a new edge (two halves): %d ns to check, prepare and commit; %d ns and %d bytes in flushes and merges%n",
        writeNanos / written, jobNanos / written, writtenBytes / written);
  }

  private void timeReads(String state) {
    out.printf(
        "%s, %d segments a partition:%n", state, data.partitions[0].manifest().segments().size());
    for (int batch : new int[] {4, 50}) {
      out.printf(
          "  %2d a message: expand %s; fetch %s%n", batch, time(EXPAND, batch), time(FETCH, batch));
    }
  }

  /** The median pass, in this thread's processor time. */
  private String time(ReadSpec spec, int batch) {
    long[] nanos = new long[PASSES];
    long rows = 0;
    for (int pass = 0; pass < PASSES; pass++) {
      long[] keys =
          random
              .longs(LOOKUPS_PER_PASS, 0, data.graph.spec().accounts())
              .map(data.graph::accountId)
              .toArray();
      nanos[pass] = -ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int from = 0; from < keys.length; from += batch) {
        rows += read(spec, keys, from, batch).rows().size();
      }
      nanos[pass] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
    Arrays.sort(nanos);
    return "%4d ns a vertex (%.1f rows)"
        .formatted(nanos[PASSES / 2] / LOOKUPS_PER_PASS, (double) rows / PASSES / LOOKUPS_PER_PASS);
  }

  private ReadReply read(ReadSpec spec, long[] keys, int from, int count) {
    VertexColumn vertices = new VertexColumn(count);
    Partition[] targets = new Partition[count];
    for (int row = 0; row < count; row++) {
      vertices.add(ACCOUNT, keys[from + row], null);
      targets[row] = data.partitionOf(vertices.hash(row));
    }
    return LoadedStore.read(reader, data.version, spec, vertices, targets);
  }

  private void check() {
    EdgeList edges = new EdgeList();
    for (long account = 0; account < data.graph.spec().accounts(); account++) {
      data.graph.transfersFrom(account, edges);
      int expected = 0;
      for (int edge = 0; edge < edges.size(); edge++) {
        expected += edges.tsSeconds(edge) >= Period.HALF_YEAR.fromSeconds() ? 1 : 0;
      }
      if (read(EXPAND, new long[] {data.graph.accountId(account)}, 0, 1).rows().size()
          != expected) {
        throw new IllegalStateException("a wrong answer for account " + account);
      }
    }
  }

  private long countHalves() {
    EdgeList edges = new EdgeList();
    long halves = 0;
    for (long account = 0; account < data.graph.spec().accounts(); account++) {
      data.graph.transfersFrom(account, edges);
      halves += 2L * edges.size();
      data.graph.devicesOf(account, edges);
      halves += 2L * edges.size();
    }
    return halves;
  }
}
