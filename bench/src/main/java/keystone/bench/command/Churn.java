package keystone.bench.command;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import keystone.bench.index.IndexBuilds;
import keystone.bench.load.BoltClient;
import keystone.bench.load.Login;
import keystone.bench.report.Report;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Launcher;
import keystone.bench.system.Product;
import keystone.bench.system.Target;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What makes {@code recent} into {@code churn}: a mostly cold graph, moves and index builds. */
final class Churn {
  @Option(
      names = "--directory",
      paramLabel = "HOST:PORT,...",
      description = "With --attach, the directory's members, which are told to move partitions.")
  @Nullable String directory;

  /** Sets the share of the partitions that keep moving, and returns what the servers said. */
  private interface Mover {
    String keepMoving(String percent) throws IOException;
  }

  void prepare(ServerOptions servers, TierOptions tiers) {
    if (attachedToKeystone(servers) && directory == null) {
      throw new IllegalArgumentException("churn needs --directory with --attach");
    }
    tiers.memoryPercent = tiers.memoryPercent == 0 ? 15 : tiers.memoryPercent;
    // With three nodes, three replicas have nowhere to move to.
    tiers.nodes = Math.max(4, tiers.nodes);
    tiers.fewPartitions(servers);
  }

  /** Starts the moves and builds, if the servers are Keystone's and this is the first generator. */
  Closeable start(Target target, ServerOptions servers, Login administrator, Report report)
      throws IOException {
    if (target instanceof KeystoneCluster cluster) {
      return start(
          percent -> cluster.admin("churn", percent), cluster.client(administrator), report);
    }
    if (attachedToKeystone(servers) && servers.generator == 0) {
      Launcher launcher = new Launcher(servers.launcher, servers.serverCores);
      return start(
          percent -> launcher.run(List.of("admin", "churn", percent, "--directory=" + directory)),
          new BoltClient(servers.attach.getFirst()).as(administrator),
          report);
    }
    return () -> {};
  }

  private static boolean attachedToKeystone(ServerOptions servers) {
    return !servers.attach.isEmpty() && servers.products.contains(Product.KEYSTONE);
  }

  private static Closeable start(Mover mover, BoltClient client, Report report) throws IOException {
    IndexBuilds builds = new IndexBuilds(client);
    mover.keepMoving("2");
    return () -> {
      report.line(mover.keepMoving("0").strip());
      report.line(builds.stop());
    };
  }
}
