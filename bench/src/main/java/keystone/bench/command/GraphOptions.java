package keystone.bench.command;

import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import picocli.CommandLine.Option;

/** The flags that decide the generated graph. */
final class GraphOptions {
  @Option(
      names = "--size",
      description = "Millions of accounts (default: ${DEFAULT-VALUE}).",
      paramLabel = "N")
  double size = 1;

  @Option(
      names = "--transfers",
      description = "Transfers an account (default: ${DEFAULT-VALUE}).",
      paramLabel = "N")
  double transfers = 15;

  @Option(
      names = "--seed",
      description = "Decides the graph and the requests (default: ${DEFAULT-VALUE}).",
      paramLabel = "N")
  long seed = 1;

  @Option(
      names = "--hub",
      description = "Transfers to one more supernode, each from another account (default: none).",
      paramLabel = "N")
  long hubTransfers;

  @Option(
      names = "--window-percent",
      description = "The share of the edges that is in recent's 18 days (default: 18 in 365).",
      paramLabel = "N")
  double windowPercent;

  FraudGraph graph(WorkloadName workload) {
    double windowShare = windowPercent == 0 ? GraphSpec.EVEN_WINDOW_SHARE : windowPercent / 100;
    return new FraudGraph(
        new GraphSpec(
            size, transfers, workload == WorkloadName.RECENT, seed, hubTransfers, windowShare));
  }
}
