package keystone.bench.command;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import keystone.bench.graph.GraphSpec;
import keystone.bench.graph.Period;
import keystone.bench.report.Report;
import keystone.bench.system.BlobService;
import keystone.bench.system.KeystoneCluster;
import picocli.CommandLine.Option;

/** The flags that make most of the graph cold. */
final class TierOptions {
  /** A little under what segments take, so that a share of memory is never overstated. */
  private static final double STORED_BYTES_PER_EDGE = 27;

  static final List<String> TIMED_TYPES = List.of("TRANSFER", "USED");

  /** A little longer than the queries' window, since later writes may overtake a query. */
  static final int WINDOW_SECONDS = Period.RECENT.lengthSeconds() + 3600;

  private static final int DEVICE_EDGES_PER_ACCOUNT = 3;
  private static final int PARTITIONS_PER_NODE = 16;

  @Option(
      names = "--memory-percent",
      paramLabel = "N",
      description =
          "Give all nodes together this share of the graph's stored size as memory, and the blob"
              + " store a latency of 25 ms median and 120 ms p99.")
  double memoryPercent;

  @Option(names = "--no-disk-cache", description = "Read whatever is not in memory from blobs.")
  boolean noDiskCache;

  @Option(
      names = "--disk-percent",
      paramLabel = "N",
      description = "Give all nodes together this share of the graph's size as disk cache.")
  double diskPercent;

  @Option(
      names = "--blob-mib",
      paramLabel = "N",
      description =
          "With --memory-percent, the blob store's cap in MiB/s (default: ${DEFAULT-VALUE}).")
  double blobMibPerSecond = 100;

  @Option(names = "--nodes", paramLabel = "N", description = "Storage nodes (default: 3).")
  int nodes;

  static long shareOfGraphBytes(GraphSpec spec, double percent) {
    double edges = spec.accounts() * (spec.transfersPerAccount() + DEVICE_EDGES_PER_ACCOUNT);
    return (long) (edges * STORED_BYTES_PER_EDGE * percent / 100);
  }

  private int nodeCount() {
    return nodes > 0 ? nodes : 3;
  }

  long blobBytesPerSecond() {
    return (long) (blobMibPerSecond * (1 << 20));
  }

  /** Gives each node as few copies as it would have in a large cluster, unless told otherwise. */
  void fewPartitions(ServerOptions servers) {
    if (servers.partitions == 0) {
      servers.partitions = PARTITIONS_PER_NODE * nodeCount();
    }
  }

  /** Adds to how a new cluster is made. */
  void configure(ServerOptions servers, GraphSpec spec) {
    if (nodes > 0) {
      servers.upFlags.add("--storage=" + nodes);
    }
    if (noDiskCache) {
      servers.upFlags.add("--disk-cache=0");
    } else if (diskPercent > 0) {
      servers.upFlags.add("--disk-cache=" + shareOfGraphBytes(spec, diskPercent) / nodeCount());
    }
    if (memoryPercent > 0) {
      long bytes = shareOfGraphBytes(spec, memoryPercent);
      servers.upFlags.add("--memory=" + bytes / nodeCount());
    }
    if (spec.locality()) {
      for (String type : TIMED_TYPES) {
        servers.setup.add(
            "CALL keystone.setTimeProperty('%s', 'ts', %s)".formatted(type, WINDOW_SECONDS));
      }
    }
  }

  /** Lets a loaded cluster settle at full speed, and only then slows its blob store. */
  void apply(KeystoneCluster cluster, Report report) throws IOException, InterruptedException {
    if (memoryPercent > 0) {
      BlobService blobs = new BlobService(cluster.blobService());
      long startNanos = System.nanoTime();
      blobs.slowOnceQuiet(blobBytesPerSecond());
      report.line(
          String.format(Locale.ROOT, "Settled in %.0f s", (System.nanoTime() - startNanos) / 1e9));
    }
  }
}
