package keystone.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import keystone.bench.check.Verdict;
import keystone.bench.graph.FraudGraph;
import keystone.bench.load.Login;
import keystone.bench.report.HistogramFile;
import keystone.bench.report.Report;
import keystone.bench.report.Result;
import keystone.bench.report.SpanTable;
import keystone.bench.report.SpanTable.Span;
import keystone.bench.run.Background;
import keystone.bench.run.Fault;
import keystone.bench.run.FaultInjector;
import keystone.bench.run.PeakSearch;
import keystone.bench.run.Runner;
import keystone.bench.run.Trial;
import keystone.bench.system.BlobService;
import keystone.bench.system.BoltTarget;
import keystone.bench.system.FlagIndex;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.Product;
import keystone.bench.system.Target;
import keystone.bench.teams.LimitedUser;
import keystone.bench.workload.Mix;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Starts;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures a workload at a fixed rate, or searches for its peak. Exits 1 on a wrong answer. */
abstract class WorkloadCommand implements Callable<Integer> {
  /** A run that has lost this share of its requests cannot hold, whichever stream they were in. */
  private static final double HOPELESS_SHARE = 0.02;

  @Command(name = "fraud", description = "Traversals over the whole history, beside writes.")
  static final class Fraud extends WorkloadCommand {
    Fraud() {
      super(WorkloadName.FRAUD);
    }
  }

  @Command(name = "recent", description = "The same over 18 days, among the active accounts.")
  static final class Recent extends WorkloadCommand {
    Recent() {
      super(WorkloadName.RECENT);
    }

    @Override
    void prepare() {
      tiers.fewPartitions(servers);
    }
  }

  @Command(
      name = "churn",
      description = "The main job: recent, with 85%% cold, 2%% moving and an index being built.")
  static class Churning extends WorkloadCommand {
    @Mixin Churn churn;

    @Option(names = "--no-expiry", description = "Keep the edges that are over 365 days old.")
    boolean noExpiry;

    @Option(
        names = "--limited",
        description =
            "Send the load as a user who may touch only the workload's part of the graph.")
    boolean limited;

    @Option(
        names = "--isolation",
        paramLabel = "NAME",
        description = "Send the load as a user whose isolation is serializable, or snapshot.")
    @Nullable String isolation;

    Churning() {
      super(WorkloadName.RECENT);
    }

    private boolean hasUsers() {
      return limited || isolation != null;
    }

    @Override
    Login administrator() {
      return hasUsers() ? LimitedUser.ADMIN : super.administrator();
    }

    @Override
    void prepare() {
      if (hasUsers() && !servers.attach.isEmpty()) {
        throw new IllegalArgumentException(
            "--limited and --isolation need a local Keystone cluster");
      }
      churn.prepare(servers, tiers);
    }

    @Override
    void connect(BoltTarget cluster, Runner runner) throws IOException {
      if (hasUsers()) {
        Login enrolled = LimitedUser.enrol(cluster);
        Login user = limited ? enrolled : LimitedUser.ADMIN;
        if (isolation != null) {
          cluster
              .client(LimitedUser.ADMIN)
              .run(
                  "CALL keystone.setUser('%s', {isolation: '%s'})"
                      .formatted(user.user(), isolation));
        }
        runner.use(cluster.endpoint(Product.KEYSTONE.statements().all(), List.of(user)));
      }
      if (noExpiry) {
        return;
      }
      try {
        cluster
            .client(administrator())
            .run("CALL keystone.retentions() YIELD unit RETURN count(*)");
        runner.expireOldEdges();
      } catch (IOException e) {
        report.line(
            "Nothing will expire, since "
                + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
      }
    }

    @Override
    Background background(Target target) throws IOException {
      return churn.start(target, servers, administrator(), report);
    }
  }

  @Mixin GraphOptions graph;
  @Mixin ServerOptions servers;
  @Mixin TierOptions tiers;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Traversals a second; with --peak, the first tried (default: ${DEFAULT-VALUE}).")
  double rate = 2_000;

  @Option(names = "--peak", description = "Find the highest rate that holds p99 <= 50 ms.")
  boolean peak;

  @Option(names = "--seconds", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int seconds = 60;

  @Option(names = "--warmup", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 30;

  @Option(
      names = "--probe",
      paramLabel = "S",
      description = "The length of --peak's probes; 0 for none (default: ${DEFAULT-VALUE}).")
  int probeSeconds = 8;

  @Option(
      names = "--sweep",
      split = ",",
      paramLabel = "N",
      description = "Rates to try after the measured run, each for as long as a probe.")
  List<Double> sweep = new ArrayList<>();

  @Option(
      names = "--writes",
      paramLabel = "N",
      description = "Writes for each traversal (default: ${DEFAULT-VALUE}).")
  double writes = Mix.STANDARD.writesPerTraversal();

  @Option(
      names = "--cold",
      paramLabel = "N",
      description =
          "In recent and cold, cold queries for each traversal (default: ${DEFAULT-VALUE}).")
  double cold = Mix.STANDARD.coldPerTraversal();

  @Option(names = "--uniform", description = "Start at every account alike, not by Zipf's law.")
  boolean uniform;

  @Option(names = "--no-flag-index", description = "Leave Keystone without its index on flagged.")
  boolean noFlagIndex;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "OPERATION",
      description = "Send only these operations' share of the load, such as rings,add_transfer.")
  List<Operation> only = new ArrayList<>();

  @Option(
      names = "--at",
      paramLabel = "FAULT",
      description = {
        "SECOND:kill|pause|resume:NAME, SECOND:up or SECOND:run:COMMAND; repeatable.",
        "Or for a span: FROM-TO:late|lossy|slow_disk|stall|pause|kill:NAME, FROM-TO:cut:NAME/NAME.",
        "Or FROM-TO:throttle:PERCENT of the bucket's answers, or FROM-TO:scans|idle:COUNT of clients.",
        "NAME is a process, leader, follower or all. A command finds the cluster in $$DIR."
      })
  List<Fault> faults = new ArrayList<>();

  @Option(names = "--timeline", description = "Print every second, as --at does.")
  boolean timeline;

  @Option(
      names = "--histograms",
      paramLabel = "FILE",
      description = "Write each second's latencies, with its time of day, as an HdrHistogram log.")
  @Nullable Path histograms;

  private final WorkloadName workload;
  final Report report = new Report(System.out);
  private final List<String> summaries = new ArrayList<>();
  private long wrongAnswers;

  WorkloadCommand(WorkloadName workload) {
    this.workload = workload;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Trial trial = new Trial(mix(), rate, seconds, 1, faults);
    boolean localCluster =
        servers.attach.isEmpty() && servers.products.equals(List.of(Product.KEYSTONE));
    if (!sweep.isEmpty() && (probeSeconds < 1 || !sweep.stream().allMatch(each -> each > 0))) {
      throw new IllegalArgumentException("--sweep needs rates above 0, and a --probe of 1 or more");
    }
    if (!faults.isEmpty() && (peak || !localCluster)) {
      throw new IllegalArgumentException("--at needs a fixed rate and a local Keystone cluster");
    }
    FraudGraph generated = graph.graph(workload);
    prepare();
    tiers.configure(servers, generated.spec());
    servers.hasHotSet = trial.mix().starts() instanceof Starts.HotSet;
    try (Workbench workbench = new Workbench(servers, generated, report)) {
      for (Product product : servers.products) {
        workbench.with(product, (target, runner) -> measure(product, target, runner, trial));
      }
    }
    report.line("");
    summaries.forEach(report::line);
    return wrongAnswers == 0 ? 0 : 1;
  }

  Mix mix() {
    return new Mix(
        writes,
        cold,
        Set.copyOf(only.isEmpty() ? Operation.ALL : only),
        uniform ? Starts.UNIFORM : Starts.ZIPF);
  }

  /** Sets the defaults that a variant of the workload has. */
  void prepare() {}

  /** Chooses other connections to Keystone, before the warm-up. */
  void connect(BoltTarget cluster, Runner runner) throws IOException {}

  /** Who may change the schema, once {@link #connect} has run. */
  Login administrator() {
    return servers.signIn.login();
  }

  /** Makes the measured run, on servers that have been warmed up. */
  Result run(Target target, Runner runner, Trial trial) throws IOException, InterruptedException {
    if (target instanceof KeystoneCluster cluster) {
      return runOn(cluster, runner, trial);
    }
    return peak ? findPeak(runner, trial.mix()) : runner.run(trial);
  }

  /** The same on a local Keystone cluster. */
  Result runOn(KeystoneCluster cluster, Runner runner, Trial trial)
      throws IOException, InterruptedException {
    if (peak) {
      return findPeak(runner, trial.mix());
    }
    BlobService blobs = new BlobService(cluster.blobService());
    BlobService.Totals before = blobs.totals();
    Result result = runner.run(trial);
    report.line(blobs.totals().since(before).describe(result));
    return result;
  }

  /** Starts whatever else the servers do meanwhile, from the warm-up to the end of the last run. */
  Background background(Target target) throws IOException {
    return Background.NONE;
  }

  /** Checks the servers once all work on them has stopped. */
  void afterwards(Target target) throws IOException {}

  private void measure(Product product, Target target, Runner runner, Trial trial)
      throws IOException, InterruptedException {
    if (product == Product.KEYSTONE && target instanceof BoltTarget proxies) {
      connect(proxies, runner);
      FlagIndex.set(proxies.client(administrator()), !noFlagIndex);
    }
    if (target instanceof KeystoneCluster cluster) {
      tiers.apply(cluster, report);
      FaultInjector.prepare(cluster, faults);
    }
    Result result;
    try (Background background = background(target)) {
      WarmUp.run(runner, trial.mix(), rate, warmupSeconds, step -> report.step("warm-up", step));
      runner.require(background);
      result = run(target, runner, trial);
      describe(result);
      for (double tried : sweep) {
        attempt(runner, trial.mix(), "sweep", tried, probeSeconds);
      }
    }
    runner.require(Background.NONE);
    afterwards(target);
    Verdict verdict = runner.verdict();
    wrongAnswers += verdict.wrong();
    summaries.add(
        String.format(
            Locale.ROOT,
            "%s %s%s: %s, %d wrong of %d checked",
            product.label(),
            workload.label(),
            peak ? " peak" : "",
            Report.summary(result),
            verdict.wrong(),
            verdict.checked()));
  }

  private void describe(Result result) throws IOException {
    if (timeline || !faults.isEmpty()) {
      report.timeline(result);
    }
    report.details(result);
    if (!servers.attach.isEmpty()) {
      report.measuredSpan(result);
    }
    if (faults.stream().anyMatch(Fault::isHeld)) {
      new SpanTable(report.out()).print(result.timings(), spans());
    }
    if (histograms != null) {
      HistogramFile.write(result.timings(), histograms);
    }
  }

  /** The quiet seconds before any fault, and then those of each fault that is held. */
  private List<Span> spans() {
    List<Span> spans = new ArrayList<>();
    int quietSeconds = (int) faults.stream().mapToDouble(Fault::atSeconds).min().orElseThrow();
    if (quietSeconds > 0) {
      spans.add(new Span("none", 0, quietSeconds));
    }
    faults.stream()
        .filter(Fault::isHeld)
        .map(each -> new Span(each.label(), (int) each.atSeconds(), (int) each.untilSeconds()))
        .forEach(spans::add);
    return spans;
  }

  /** Returns the fastest whole run that held or, if none did, the slowest. */
  Result findPeak(Runner runner, Mix mix) throws IOException, InterruptedException {
    return findPeak(runner, mix, seconds);
  }

  Result findPeak(Runner runner, Mix mix, int runSeconds) throws IOException, InterruptedException {
    double estimate =
        probeSeconds == 0
            ? rate
            : PeakSearch.estimate(
                rate, tried -> attempt(runner, mix, "probe", tried, probeSeconds).held());
    List<Result> runs = new ArrayList<>();
    PeakSearch.confirm(
        estimate,
        tried -> {
          runs.add(attempt(runner, mix, "run", tried, runSeconds));
          return runs.getLast().held();
        });
    return runs.reversed().stream().filter(Result::held).findFirst().orElse(runs.getLast());
  }

  private Result attempt(Runner runner, Mix mix, String name, double tried, int length)
      throws IOException, InterruptedException {
    Result result = runner.run(new Trial(mix, tried, length, HOPELESS_SHARE, List.of()));
    report.step(name, result);
    return result;
  }
}
