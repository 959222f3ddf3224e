package keystone.bench.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import keystone.bench.graph.FraudGraph;
import keystone.bench.host.Folders;
import keystone.bench.store.MissTimer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link MissTimer}: a warm-up, and then passes under four kinds of load. */
@Command(
    name = "misses",
    description = "Count and time the disk reads of whole-history traversals, in one store.")
final class MissesCommand implements Callable<Integer> {
  private static final int BUSY = 32;

  @Mixin GraphOptions graph;

  @Option(
      names = "--traversals",
      paramLabel = "N",
      description = "In each pass. Default: ${DEFAULT-VALUE}.")
  int traversals = 12_000;

  @Option(
      names = "--memory-percent",
      paramLabel = "N",
      description =
          "The store's memory, beside the graph. Default: ${DEFAULT-VALUE}, its part of 15.")
  double memoryPercent = 11.25;

  @Override
  public Integer call() throws IOException {
    FraudGraph generated = graph.graph(WorkloadName.FRAUD);
    long memoryBytes = TierOptions.shareOfGraphBytes(generated.spec(), memoryPercent);
    Path folder = Files.createTempDirectory("keystone-misses");
    try (MissTimer timer = new MissTimer(generated, memoryBytes, folder)) {
      System.out.println("warm-up         " + timer.run(4 * traversals, BUSY, 0));
      for (int pass = 0; pass < 3; pass++) {
        System.out.println("32 at once      " + timer.run(traversals, BUSY, 0));
      }
      System.out.println("128 at once     " + timer.run(traversals, 128, 0));
      System.out.println("2 at once       " + timer.run(traversals / 4, 2, 0));
      System.out.println("beside 16 merges" + timer.run(traversals / 12, 2, 16));
    } finally {
      Folders.delete(folder);
    }
    return 0;
  }
}
