package keystone.bench.command;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import keystone.bench.index.IndexBuilds;
import keystone.bench.load.BoltClient;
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

  /** The warm-up has moves and builds too, since their code also has to be compiled. */
  @Override
  Closeable background(Target target) throws IOException {
    if (target instanceof KeystoneCluster cluster) {
      return churn(percent -> cluster.admin("churn", percent), cluster.proxies().getFirst());
    }
    if (attachedToKeystone() && servers.generator == 0) {
      Launcher launcher = new Launcher(servers.launcher, servers.serverCores);
      return churn(
          percent -> launcher.run(List.of("admin", "churn", percent, "--directory=" + directory)),
          servers.attach.getFirst());
    }
    return super.background(target);
  }

  private boolean attachedToKeystone() {
    return !servers.attach.isEmpty() && servers.products.contains(Product.KEYSTONE);
  }

  private Closeable churn(Mover mover, InetSocketAddress proxy) throws IOException {
    IndexBuilds builds = new IndexBuilds(new BoltClient(proxy));
    mover.keepMoving("2");
    return () -> {
      report.line(mover.keepMoving("0").strip());
      report.line(builds.stop());
    };
  }
}
