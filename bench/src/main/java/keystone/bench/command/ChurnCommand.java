package keystone.bench.command;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import keystone.bench.index.IndexBuilds;
import keystone.bench.load.BoltClient;
import keystone.bench.report.Result;
import keystone.bench.run.Runner;
import keystone.bench.run.Trial;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Launcher;
import keystone.bench.system.Product;
import keystone.bench.system.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@code recent} on a mostly cold graph, while partitions move and indexes are built. */
@Command(
    name = "churn",
    description = "The main job: recent, with 85%% cold, 2%% moving and an index being built.")
final class ChurnCommand extends WorkloadCommand {
  @Option(
      names = "--directory",
      paramLabel = "HOST:PORT,...",
      description = "With --attach, the directory's members, which are told to move partitions.")
  @Nullable String directory;

  /** Sets the share of the partitions that keep moving, and returns what the servers said. */
  private interface Mover {
    String keepMoving(String percent) throws IOException;
  }

  ChurnCommand() {
    super(WorkloadName.RECENT);
  }

  @Override
  void prepare() {
    if (attachedToKeystone() && directory == null) {
      throw new IllegalArgumentException("churn needs --directory with --attach");
    }
    tiers.memoryPercent = tiers.memoryPercent == 0 ? 15 : tiers.memoryPercent;
    // With three nodes, three replicas have nowhere to move to.
    tiers.nodes = Math.max(4, tiers.nodes);
    tiers.fewPartitions(servers);
  }

  @Override
  Result warmUpAndRun(Target target, Runner runner, Trial trial)
      throws IOException, InterruptedException {
    if (target instanceof KeystoneCluster cluster) {
      Mover mover = percent -> cluster.admin("churn", percent);
      return churning(mover, cluster.proxies().getFirst(), target, runner, trial);
    }
    if (attachedToKeystone() && servers.generator == 0) {
      Launcher launcher = new Launcher(servers.launcher, servers.serverCores);
      Mover mover =
          percent -> launcher.run(List.of("admin", "churn", percent, "--directory=" + directory));
      return churning(mover, servers.attach.getFirst(), target, runner, trial);
    }
    return super.warmUpAndRun(target, runner, trial);
  }

  private boolean attachedToKeystone() {
    return !servers.attach.isEmpty() && servers.products.contains(Product.KEYSTONE);
  }

  /** The warm-up has moves and builds too, since their code also has to be compiled. */
  private Result churning(
      Mover mover, InetSocketAddress proxy, Target target, Runner runner, Trial trial)
      throws IOException, InterruptedException {
    mover.keepMoving("2");
    IndexBuilds builds = new IndexBuilds(new BoltClient(proxy));
    try {
      return super.warmUpAndRun(target, runner, trial);
    } finally {
      report.line(builds.stop());
      report.line(mover.keepMoving("0").strip());
    }
  }
}
