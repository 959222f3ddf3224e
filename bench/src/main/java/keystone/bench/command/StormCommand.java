package keystone.bench.command;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import keystone.bench.report.Latencies;
import keystone.bench.report.Result;
import keystone.bench.run.Fault;
import keystone.bench.run.Runner;
import keystone.bench.run.Trial;
import keystone.bench.system.BlobService;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.workload.Mix;
import keystone.bench.workload.Traffic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs {@code recent} while far more cold data is demanded, from every partition at once, than the
 * blob store can deliver; and again afterwards, to see it recover.
 */
@Command(name = "storm", description = "Warm traffic beside a storm of cold reads.")
final class StormCommand extends WorkloadCommand {
  private static final String RESTARTED = "storage-0";
  private static final int CALM_SECONDS = 10;
  private static final double CALM_RATE = 20;

  @Option(
      names = "--storm-rate",
      paramLabel = "N",
      description = "Cold traversals a second (default: ${DEFAULT-VALUE}).")
  double stormRate = 300;

  @Option(
      names = "--restart",
      description =
          "Keep the disk caches, and restart one node with an empty one as the storm begins.")
  boolean restart;

  StormCommand() {
    super(WorkloadName.RECENT);
  }

  @Override
  void prepare() {
    tiers.memoryPercent = tiers.memoryPercent == 0 ? 15 : tiers.memoryPercent;
    tiers.noDiskCache = !restart;
  }

  @Override
  Result runOn(KeystoneCluster cluster, Runner runner, Trial trial)
      throws IOException, InterruptedException {
    BlobService blobs = new BlobService(cluster.blobService());
    if (!restart) {
      measureCalm(blobs, runner, trial.mix());
    }
    double usefulBefore = usefulReads(cluster);
    Mix stormy = trial.mix().withCold(stormRate / rate);
    BlobService.Totals before = blobs.totals();
    Result storm =
        runner.run(new Trial(stormy, rate, seconds, 1, restart ? restart(cluster) : faults));
    double capBytes = tiers.blobBytesPerSecond() * storm.timings().busySeconds();
    BlobService.Totals traffic = blobs.totals().since(before);
    double usefulBytes =
        (usefulReads(cluster) - usefulBefore)
            * (double) traffic.getBytes()
            / (double) traffic.gets();
    Latencies cold = storm.timings().of(Traffic.COLD);
    report.line(
        String.format(
            Locale.ROOT,
            "Storm: %d cold traversals answered, the first after %.2f s and the slowest in %.2f s;"
                + " %d refused. GETs took %.0f%% of the cap%s",
            cold.answers(),
            storm.timings().firstColdAnswerMillis() / 1e3,
            storm.timings().slowestColdMillis() / 1e3,
            cold.failures(),
            100 * traffic.getBytes() / capBytes,
            restart
                ? ""
                : ", and those for requests that were answered "
                    + Math.round(100 * usefulBytes / capBytes)
                    + "%"));
    storm.events().forEach(report::line);
    report.step("after", runner.run(Trial.whole(trial.mix(), rate, CALM_SECONDS)));
    return storm;
  }

  /** Runs a few cold traversals alone, and reports what they cost. */
  private void measureCalm(BlobService blobs, Runner runner, Mix mix)
      throws IOException, InterruptedException {
    blobs.awaitQuiet();
    BlobService.Totals before = blobs.totals();
    Result calm = runner.run(Trial.whole(new Mix(0, CALM_RATE, mix.operations()), 1, CALM_SECONDS));
    BlobService.Totals traffic = blobs.totals().since(before);
    Latencies cold = calm.timings().of(Traffic.COLD);
    report.line(
        String.format(
            Locale.ROOT,
            "Calm: a cold traversal meets %d vertices, and takes %d GETs and %d KiB (a partition"
                + " has %d KiB); p50 %s ms, p99 %s ms",
            calm.cold().vertices() / cold.requests(),
            traffic.gets() / cold.requests(),
            traffic.getBytes() / cold.requests() >> 10,
            before.storedBytes() / servers.partitions() >> 10,
            cold.text(50),
            cold.text(99)));
  }

  /** Each range counts once, however many times it was sent for. */
  private static double usefulReads(KeystoneCluster cluster) throws IOException {
    return cluster.proxyMetric("keystone_proxy_cold_reads_total")
        - cluster.proxyMetric("keystone_proxy_cold_reads_wasted_total");
  }

  private static List<Fault> restart(KeystoneCluster cluster) throws IOException {
    String cache = cluster.folderOf(RESTARTED).resolve("cache").toString().replace("'", "'\\''");
    return List.of(
        new Fault(0, Fault.Action.KILL, RESTARTED),
        new Fault(0.5, Fault.Action.RUN, "rm -r '" + cache + "'"),
        new Fault(2.5, Fault.Action.UP, ""));
  }
}
