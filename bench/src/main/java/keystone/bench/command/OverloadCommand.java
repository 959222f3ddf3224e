package keystone.bench.command;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import keystone.bench.load.Endpoint;
import keystone.bench.load.Login;
import keystone.bench.report.Result;
import keystone.bench.report.Surge;
import keystone.bench.run.Background;
import keystone.bench.run.Runner;
import keystone.bench.run.Trial;
import keystone.bench.system.BoltTarget;
import keystone.bench.system.Product;
import keystone.bench.system.Target;
import keystone.bench.teams.Tenants;
import keystone.bench.workload.Schedule;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Offers a multiple of the peak and then, with no pause, an ordinary load again. */
abstract class OverloadCommand extends WorkloadCommand {
  private static final double SHARE_OF_PEAK_AFTER = 0.6;
  private static final int SECONDS_AFTER = 10;
  private static final int CONNECTIONS = 8_000;

  /** Without a limit, what is measured after the surge is the generator's own backlog. */
  private static final Duration WAIT_FOR_CONNECTION = Duration.ofMillis(5);

  @Option(names = "--times", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  double times = 3;

  @Option(names = "--teams", paramLabel = "N", description = "Spread it over this many teams.")
  int teams;

  @Option(
      names = "--password",
      paramLabel = "TEXT",
      description =
          "With --attach and --teams, for the users that it creates. Without --user, admin is one.")
  @Nullable String password;

  @Command(name = "overload", description = "fraud at three times its peak, which --rate gives.")
  static final class OfFraud extends OverloadCommand {
    OfFraud() {
      super(WorkloadName.FRAUD);
    }
  }

  @Command(name = "churn-overload", description = "The same with churn.")
  static final class OfChurn extends OverloadCommand {
    @Mixin Churn churn;

    OfChurn() {
      super(WorkloadName.RECENT);
    }

    @Override
    void prepare() {
      super.prepare();
      churn.prepare(servers, tiers);
    }

    @Override
    Background background(Target target) throws IOException {
      return churn.start(target, servers, administrator(), report);
    }
  }

  OverloadCommand(WorkloadName workload) {
    super(workload);
  }

  Tenants tenants() {
    if (password == null) {
      return new Tenants(teams);
    }
    Login given = servers.signIn.login();
    return given.equals(Login.NONE)
        ? new Tenants(teams, password)
        : new Tenants(teams, password, given);
  }

  @Override
  void prepare() {
    if (!(times >= 1) || !faults.isEmpty()) {
      throw new IllegalArgumentException("--times must be at least 1, and --at is not taken");
    }
    if (teams > 0 && !servers.attach.isEmpty() && password == null) {
      throw new IllegalArgumentException(
          "--teams turns sign-in on for good, so with --attach it needs --password");
    }
    servers.connections =
        servers.connections == 0 ? CONNECTIONS / servers.generators : servers.connections;
  }

  @Override
  Login administrator() {
    return teams > 0 ? tenants().admin() : super.administrator();
  }

  @Override
  void connect(BoltTarget cluster, Runner runner) throws IOException {
    List<Login> logins = List.of(administrator());
    if (teams > 0) {
      if (servers.generator == 0) {
        tenants().enrol(cluster);
      }
      runner.awaitOtherGenerators();
      logins = tenants().logins(teams, false);
    }
    Endpoint endpoint = cluster.endpoint(Product.KEYSTONE.statements().all(), logins);
    runner.use(endpoint.waitingAtMost(WAIT_FOR_CONNECTION));
  }

  @Override
  Result run(Target target, Runner runner, Trial trial) throws IOException, InterruptedException {
    double peakRate = peak ? findPeak(runner, trial.mix()).rate() : rate;
    long surgeNanos = TimeUnit.SECONDS.toNanos(seconds);
    Surge surge = new Surge(peakRate, seconds, SECONDS_AFTER);
    Result result =
        runner.run(
            Trial.whole(trial.mix(), times * peakRate, seconds + SECONDS_AFTER),
            schedules -> {
              for (Schedule schedule : schedules) {
                schedule.stretch(
                    surgeNanos,
                    times / SHARE_OF_PEAK_AFTER,
                    surgeNanos + TimeUnit.SECONDS.toNanos(SECONDS_AFTER));
              }
            });
    surge.describe(result).forEach(report::line);
    return result;
  }
}
