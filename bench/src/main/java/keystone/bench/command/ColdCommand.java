package keystone.bench.command;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import keystone.bench.report.Result;
import keystone.bench.report.SpanTable;
import keystone.bench.report.SpanTable.Span;
import keystone.bench.run.Runner;
import keystone.bench.run.Trial;
import keystone.bench.system.BlobService;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.workload.Mix;
import keystone.bench.workload.Starts;
import keystone.bench.workload.Traffic;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Runs {@code fraud} on a mostly cold graph that declares no recent window, so that only the reads
 * say what is warm. Its traversals start in a hot set, and its cold stream anywhere.
 */
@Command(name = "cold", description = "A hot set beside uniform starts, with no recent window.")
final class ColdCommand extends WorkloadCommand {
  private static final int SPAN_SECONDS = 5;

  @Option(
      names = "--hot",
      paramLabel = "N",
      description = "Accounts that traversals start at, by Zipf's law (default: ${DEFAULT-VALUE}).")
  long hotAccounts = 300;

  @Option(
      names = "--jump",
      paramLabel = "S",
      description = "Choose other hot accounts this often, warm-up included (default: never).")
  int jumpSeconds;

  ColdCommand() {
    super(WorkloadName.FRAUD);
    rate = 200;
    cold = 1;
  }

  @Override
  void prepare() {
    tiers.memoryPercent = tiers.memoryPercent == 0 ? 15 : tiers.memoryPercent;
    tiers.nodes = tiers.nodes == 0 ? 4 : tiers.nodes;
    servers.partitions = servers.partitions == 0 ? 32 * tiers.nodes : servers.partitions;
  }

  @Override
  Mix mix() {
    return super.mix().withStarts(new Starts.HotSet(hotAccounts, jumpSeconds));
  }

  @Override
  Result runOn(KeystoneCluster cluster, Runner runner, Trial trial)
      throws IOException, InterruptedException {
    BlobService blobs = new BlobService(cluster.blobService());
    BlobService.Totals before = blobs.totals();
    Result result = super.runOn(cluster, runner, trial);
    long fetchedBytes = blobs.totals().since(before).getBytes();
    new SpanTable(report.out(), List.of(Traffic.values())).print(result.timings(), spans(result));
    report.line(
        String.format(
            Locale.ROOT,
            "GETs took %.0f%% of the cap, and %d KiB for each cold traversal that was answered",
            100.0 * fetchedBytes / tiers.blobBytesPerSecond() / result.timings().busySeconds(),
            fetchedBytes / Math.max(1, result.timings().of(Traffic.COLD).answers()) >> 10));
    return result;
  }

  private static List<Span> spans(Result result) {
    int played = result.timings().bySecond(Traffic.TRAVERSALS).size();
    return IntStream.iterate(0, from -> from < played, from -> from + SPAN_SECONDS)
        .mapToObj(from -> new Span("", from, Math.min(played, from + SPAN_SECONDS)))
        .toList();
  }
}
