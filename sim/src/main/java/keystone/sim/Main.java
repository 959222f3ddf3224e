package keystone.sim;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keystone.sim.latency.Latencies;
import keystone.sim.latency.Trial;
import keystone.sim.latency.Trouble;
import keystone.sim.width.Census;
import keystone.sim.width.NoisyRun;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code keystone simulate}. */
@Command(
    name = "keystone simulate",
    mixinStandardHelpOptions = true,
    description =
        "Runs whole clusters through faults, each on one thread and from one seed. Exits with 1 on a violation.")
public final class Main implements Callable<Integer> {
  private static final int CENSUS_MILLIS = 500;
  private static final int MOST_LATENCY_NODES = 200;

  /** In a second, for the whole cluster. */
  private static final int NOISY_TRAVERSALS = 1000;

  @Option(names = "--seed", description = "The first seed. Default: ${DEFAULT-VALUE}.")
  private long firstSeed = 1;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many seeds to run, on all cores. Default: ${DEFAULT-VALUE}.")
  private long seedCount = 1;

  @Option(
      names = "--trace",
      description = "Print each fault and the servers' logs, and a failure's stack.")
  private boolean trace;

  @Option(names = "--messages", description = "As --trace, with every message too.")
  private boolean messages;

  @Option(
      names = "--latency",
      paramLabel = "NODES",
      description = "Time writes through each slow fault instead, on this many storage nodes.")
  private int latencyNodes;

  @Option(
      names = "--packets",
      arity = "4",
      paramLabel = "N",
      description =
          "Count a loaded cluster's packets instead. Takes its storage nodes, partitions and proxies, and a packet's cost in microseconds.")
  private int[] census = {};

  @Option(
      names = "--noise",
      paramLabel = "NODES",
      description =
          "Time requests on machines that all stall now and then instead, with this many storage nodes.")
  private int noisyNodes;

  @Option(
      names = "--trouble",
      description = "With --packets or --noise, what befalls one node: ${COMPLETION-CANDIDATES}.")
  private Trouble trouble = Trouble.NONE;

  @Spec private CommandSpec spec;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException {
    trace |= messages;
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", trace ? "debug" : "off");
    System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
    if (latencyNodes != 0) {
      return timeWrites();
    }
    if (noisyNodes != 0) {
      return timeNoise();
    }
    if (census.length > 0) {
      return countPackets();
    }
    PrintWriter out = spec.commandLine().getOut();
    Consumer<String> lines = trace ? out::println : _ -> {};
    Sweep sweep = new Sweep(out, trace);
    return sweep.run(firstSeed, seedCount, seed -> Run.of(seed, lines, messages)) ? 0 : 1;
  }

  private int timeWrites() {
    if (latencyNodes < 3 || latencyNodes > MOST_LATENCY_NODES) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--latency takes 3 to " + MOST_LATENCY_NODES + " nodes");
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println(
        "Milliseconds     quiet p99       p99  worst second  the same, after  failed  benchings  whole after, s");
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      Trial.Plan plan = new Trial.Plan(seed, latencyNodes, 4 * latencyNodes, 1000, 30);
      Stream.of(Trouble.values())
          .parallel()
          .map(trouble -> row(trouble, Trial.of(plan, trouble)))
          .forEachOrdered(out::println);
    }
    return 0;
  }

  private int timeNoise() {
    if (noisyNodes < 3 || noisyNodes > NOISY_TRAVERSALS) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--noise takes 3 to " + NOISY_TRAVERSALS + " nodes");
    }
    NoisyRun.Result result =
        NoisyRun.of(
            new NoisyRun.Plan(firstSeed, noisyNodes, NOISY_TRAVERSALS / noisyNodes, 30, true),
            trouble);
    PrintWriter out = spec.commandLine().getOut();
    result.counts().forEach((what, count) -> out.printf("%8d %s%n", count, what));
    out.println(summary("Traversals", result.traversals()));
    out.println(summary("Writes", result.writes()));
    return 0;
  }

  private int countPackets() {
    if (census[0] < 3 || census[1] < 1 || census[2] < 1 || census[3] < 0) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--packets needs at least 3 nodes, a partition and a proxy");
    }
    Census.Result result =
        Census.of(
            new Census.Plan(firstSeed, census[0], census[1], census[2], census[3], CENSUS_MILLIS),
            trouble);
    PrintWriter out = spec.commandLine().getOut();
    out.println("For one traversal and its share of writes:");
    result.counts().forEach((what, count) -> out.printf("%8.3f %s%n", count, what));
    out.println("Packets a second from the busiest machine: " + result.busiest());
    out.println(summary("Traversals", result.traversals()));
    out.println(summary("Writes", result.writes()));
    return 0;
  }

  private static String summary(String name, Latencies latencies) {
    return "%s: p50 %.1f ms, p99 %.1f ms, %d failed"
        .formatted(name, latencies.medianMillis(), latencies.p99Millis(), latencies.failures());
  }

  private static String row(Trouble trouble, Trial.Result result) {
    return "%-16s %9.1f %9.1f %13.1f %16.1f %7d %10d %15.1f"
        .formatted(
            trouble,
            result.quiet().p99Millis(),
            result.troubled().p99Millis(),
            result.troubled().worstSecondMillis(),
            result.after().worstSecondMillis(),
            result.troubled().failures() + result.after().failures(),
            result.benchings(),
            result.secondsToWhole());
  }
}
