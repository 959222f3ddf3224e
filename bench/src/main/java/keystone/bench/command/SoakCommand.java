package keystone.bench.command;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import keystone.bench.load.Login;
import keystone.bench.report.Result;
import keystone.bench.run.Runner;
import keystone.bench.run.Trial;
import keystone.bench.soak.Drift;
import keystone.bench.soak.SoakLog;
import keystone.bench.system.BoltTarget;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Product;
import keystone.bench.system.Target;
import picocli.CommandLine.Command;

/** Runs {@code churn} without a pause until every edge has been replaced twice, and then audits. */
@Command(
    name = "soak",
    description = "churn for years of the graph's time. With --peak, at 60%% of the peak.")
final class SoakCommand extends WorkloadCommand.Churning {
  private static final double SHARE_OF_PEAK = 0.6;
  private static final int PEAK_SECONDS = 60;
  private static final int LEAST_YEARS = 2;

  SoakCommand() {
    seconds = 3_600;
  }

  @Override
  void prepare() {
    if (!servers.attach.isEmpty() || !servers.products.equals(List.of(Product.KEYSTONE))) {
      throw new IllegalArgumentException("a soak needs a local Keystone cluster");
    }
    if (noExpiry || servers.tls || !faults.isEmpty() || seconds % SoakLog.PERIODS != 0) {
      throw new IllegalArgumentException(
          "a soak takes no --no-expiry, --tls or --at, and its --seconds must divide by "
              + SoakLog.PERIODS);
    }
    // The history must come and go within the run, as the edges do, or the bucket would only grow.
    if (servers.upFlags.stream().noneMatch(flag -> flag.startsWith("--history"))) {
      servers.upFlags.add("--history=" + Math.max(60, seconds / 12) + "s");
    }
    super.prepare();
  }

  @Override
  void connect(BoltTarget cluster, Runner runner) throws IOException {
    super.connect(cluster, runner);
    runner.workload().runForYears();
    if (!peak) {
      secondsPerYear(runner, Trial.whole(mix(), rate, seconds));
    }
  }

  @Override
  Result runOn(KeystoneCluster cluster, Runner runner, Trial asked)
      throws IOException, InterruptedException {
    double soakRate =
        peak ? SHARE_OF_PEAK * findPeak(runner, asked.mix(), PEAK_SECONDS).rate() : rate;
    Trial trial = Trial.whole(asked.mix(), soakRate, seconds);
    double secondsPerYear = secondsPerYear(runner, trial);
    report.line(
        String.format(
            Locale.ROOT,
            "Soaking at %.0f/s for %d s, which replaces every edge %.1f times",
            soakRate,
            seconds,
            seconds / secondsPerYear));
    SoakLog log = new SoakLog(cluster, seconds, report.out());
    Result result = runner.run(trial, _ -> log.start());
    Drift drift = new Drift(log.finish(result.timings()), secondsPerYear);
    drift.print(report.out());
    List<String> drifted = drift.drifted();
    report.line(drifted.isEmpty() ? "Steady" : "NOT STEADY: " + String.join("; ", drifted));
    return result;
  }

  @Override
  void afterwards(Target target) throws IOException {
    if (target instanceof KeystoneCluster cluster) {
      cluster
          .client(Login.NONE)
          .run("CREATE INDEX audit IF NOT EXISTS FOR (a:Account) ON (a.risk)");
      cluster.client(Login.NONE).run("CALL db.awaitIndex('audit')");
      report.line(cluster.audit().strip());
      cluster.client(Login.NONE).run("DROP INDEX audit");
    }
  }

  private double secondsPerYear(Runner runner, Trial trial) {
    double secondsPerYear = runner.workload().secondsPerYear(trial.mix(), trial.rate());
    if (!(seconds >= LEAST_YEARS * secondsPerYear)) {
      throw new IllegalArgumentException(
          "at this rate and size, replacing every edge twice takes %.0f s"
              .formatted(LEAST_YEARS * secondsPerYear));
    }
    return secondsPerYear;
  }
}
