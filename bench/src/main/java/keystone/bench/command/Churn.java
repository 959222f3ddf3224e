package keystone.bench.command;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.bench.load.Login;
import keystone.bench.report.Report;
import keystone.bench.run.Background;
import keystone.bench.run.Progress;
import keystone.bench.system.BoltTarget;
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

  @Option(
      names = "--progress-within",
      paramLabel = "S",
      description =
          "A run holds only if a build and a move complete this often (default: ${DEFAULT-VALUE}).")
  int progressSeconds = 20;

  void prepare(ServerOptions servers, TierOptions tiers) {
    if (attachedToKeystone(servers) && directory == null) {
      throw new IllegalArgumentException("churn needs --directory with --attach");
    }
    if (progressSeconds < 1) {
      throw new IllegalArgumentException("--progress-within must be at least 1");
    }
    tiers.memoryPercent = tiers.memoryPercent == 0 ? 15 : tiers.memoryPercent;
    // With three nodes, three replicas have nowhere to move to.
    tiers.nodes = Math.max(4, tiers.nodes);
    tiers.fewPartitions(servers);
  }

  /** Starts the moves and builds, if the servers are Keystone's and this is the first generator. */
  Background start(Target target, ServerOptions servers, Login administrator, Report report)
      throws IOException {
    Progress progress = new Progress(Duration.ofSeconds(progressSeconds));
    if (target instanceof KeystoneCluster cluster) {
      return new MovesAndBuilds(
          cluster.commandedFrom(servers.loadCores)::command,
          cluster.client(administrator),
          progress,
          report);
    }
    if (target instanceof BoltTarget proxies
        && attachedToKeystone(servers)
        && servers.generator == 0) {
      Launcher launcher = new Launcher(servers.launcher, servers.serverCores);
      return new MovesAndBuilds(
          words -> launcher.run(withCluster(words, servers)),
          proxies.client(administrator),
          progress,
          report);
    }
    return Background.NONE;
  }

  private List<String> withCluster(String[] words, ServerOptions servers) {
    List<String> command = new ArrayList<>(List.of(words));
    command.add("--directory=" + directory);
    if (servers.certificates != null) {
      command.add("--tls=" + servers.certificates);
    }
    return command;
  }

  private static boolean attachedToKeystone(ServerOptions servers) {
    return !servers.attach.isEmpty() && servers.products.contains(Product.KEYSTONE);
  }
}
