package keystone.bench.command;

import java.util.List;
import keystone.bench.store.SlidingWindow;
import keystone.store.job.MergePolicy;
import keystone.wire.netty.NettyLoop;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a {@link SlidingWindow} for each of several policies. */
@Command(
    name = "merge-policies",
    description = "Compare merge policies by uploads and by reads, under a sliding window.")
final class MergePoliciesCommand implements Runnable {
  @Option(
      names = "--window-edges",
      paramLabel = "N",
      description = "In one partition. Default: ${DEFAULT-VALUE}.")
  int windowEdges = 350_000;

  @Option(
      names = "--flushes",
      paramLabel = "N",
      description = "For each window. Default: ${DEFAULT-VALUE}.")
  int flushes = 90;

  @Option(names = "--turnovers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int turnovers = 16;

  @Parameters(
      paramLabel = "POLICY",
      description =
          "'eager', or FRESH/REFILL/OLD: how many flushes merge at a time, the share of the window at"
              + " which they join it, and how many old slices merge at a time. Default: ${DEFAULT-VALUE}.")
  List<String> policies = List.of("eager", "4/0.5/4", "7/0.5/7", "7/0.75/7", "7/1/7");

  @Override
  public void run() {
    policies.forEach(name -> run(name, policyNamed(name)));
  }

  private static MergePolicy policyNamed(String name) {
    if (name.equals("eager")) {
      return MergePolicy.EAGER;
    }
    if (!name.matches("([2-9]|1[0-6])/[0-9]+(\\.[0-9]+)?/([2-9]|1[0-6])")) {
      throw new IllegalArgumentException(
          "a policy is 'eager', or like 4/0.5/4 with 2 to 16 at a time, not " + name);
    }
    String[] parts = name.split("/", -1);
    return new MergePolicy(
        MergePolicy.Tiering.byFanIn(Integer.parseInt(parts[0])),
        Double.parseDouble(parts[1]),
        MergePolicy.Tiering.byFanIn(Integer.parseInt(parts[2])),
        0);
  }

  private void run(String name, MergePolicy policy) {
    try (NettyLoop worker = new NettyLoop("worker")) {
      System.out.println(
          name + ": " + new SlidingWindow(policy, windowEdges, worker).run(turnovers, flushes));
    }
  }
}
