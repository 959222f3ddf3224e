package keystone.bench.command;

import keystone.bench.store.SlidingWindow;
import keystone.store.job.MergePolicy;
import keystone.wire.netty.NettyLoop;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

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

  @Option(
      names = "--fan-in",
      paramLabel = "N",
      split = ",",
      description = "Tiered policies to try beside the eager one. Default: ${DEFAULT-VALUE}.")
  int[] fanIns = {2, 4, 7};

  @Override
  public void run() {
    run("eager   ", MergePolicy.EAGER);
    for (int fanIn : fanIns) {
      MergePolicy.Tiering tiering = MergePolicy.Tiering.byFanIn(fanIn);
      run("fan-in " + fanIn, new MergePolicy(tiering, tiering, 0));
    }
  }

  private void run(String name, MergePolicy policy) {
    try (NettyLoop worker = new NettyLoop("worker")) {
      System.out.println(
          name + ": " + new SlidingWindow(policy, windowEdges, worker).run(turnovers, flushes));
    }
  }
}
