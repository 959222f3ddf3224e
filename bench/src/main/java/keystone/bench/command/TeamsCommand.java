package keystone.bench.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import keystone.bench.graph.FraudGraph;
import keystone.bench.load.Flood;
import keystone.bench.load.Login;
import keystone.bench.report.Report;
import keystone.bench.report.Result;
import keystone.bench.run.Runner;
import keystone.bench.run.Trial;
import keystone.bench.system.BoltTarget;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Product;
import keystone.bench.teams.Abuse;
import keystone.bench.teams.Tenants;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Spreads a workload over many teams, and runs it twice: alone, and beside one more team that
 * floods the cluster. With {@code --peak} it first finds the peak, and then offers 60% of it.
 */
abstract class TeamsCommand extends WorkloadCommand {
  private static final double SHARE_OF_PEAK = 0.6;
  private static final int CONNECTIONS_PER_TEAM = 3;

  @Command(name = "teams", description = "fraud from many teams, while one more floods.")
  static final class InMemory extends TeamsCommand {
    InMemory() {
      super(WorkloadName.FRAUD);
    }
  }

  @Command(name = "cold-teams", description = "The same with recent, and 15%% in memory.")
  static final class Tiered extends TeamsCommand {
    Tiered() {
      super(WorkloadName.RECENT);
    }

    @Override
    void prepare() {
      super.prepare();
      tiers.memoryPercent = tiers.memoryPercent == 0 ? 15 : tiers.memoryPercent;
    }
  }

  @Option(names = "--teams", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int teams = 900;

  @Option(names = "--skewed", description = "Give the teams sizes by Zipf's law.")
  boolean skewed;

  @Option(
      names = "--flood",
      split = ",",
      paramLabel = "KIND",
      description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
  List<Abuse> abuses = new ArrayList<>(List.of(Abuse.values()));

  @Option(
      names = "--flood-connections",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  int floodConnections = 300;

  private final WorkloadName workload;

  TeamsCommand(WorkloadName workload) {
    super(workload);
    this.workload = workload;
  }

  @Override
  void prepare() {
    if (teams < 1 || floodConnections < 1) {
      throw new IllegalArgumentException("--teams and --flood-connections must be at least 1");
    }
    if (!servers.attach.isEmpty() || !servers.products.equals(List.of(Product.KEYSTONE))) {
      throw new IllegalArgumentException("this benchmark needs a local Keystone cluster");
    }
    servers.connections =
        servers.connections == 0
            ? CONNECTIONS_PER_TEAM * teams
            : Math.max(teams, servers.connections);
  }

  @Override
  Login administrator() {
    return new Tenants(teams).admin();
  }

  @Override
  void connect(BoltTarget cluster, Runner runner) throws IOException {
    long startNanos = System.nanoTime();
    Tenants tenants = new Tenants(teams);
    tenants.enrol(cluster);
    report.line(
        String.format(
            Locale.ROOT,
            "Enrolled %d teams in %.0f s",
            teams,
            (System.nanoTime() - startNanos) / 1e9));
    runner.use(
        cluster.endpoint(
            Product.KEYSTONE.statements().all(), tenants.logins(servers.connections, skewed)));
  }

  @Override
  Result runOn(KeystoneCluster cluster, Runner runner, Trial trial)
      throws IOException, InterruptedException {
    double offered = peak ? SHARE_OF_PEAK * findPeak(runner, trial.mix()).rate() : rate;
    report.line("Quiet: " + Report.summary(runner.run(Trial.whole(trial.mix(), offered, seconds))));
    FraudGraph generated = graph.graph(workload);
    try (Flood flood =
        new Flood(
            cluster.endpoint(
                abuses.stream().map(Abuse::statement).toList(),
                List.of(new Tenants(teams).flood())),
            abuses.stream().map(abuse -> abuse.on(generated)).toList(),
            floodConnections)) {
      Result flooded =
          runner.run(new Trial(trial.mix(), offered, seconds, 1, faults), _ -> flood.start());
      report.line("The flood's requests: " + flood.stop());
      if (flood.wrongAnswers() > 0) {
        throw new IOException("the flood got " + flood.wrongAnswers() + " wrong answers");
      }
      return flooded;
    }
  }
}
