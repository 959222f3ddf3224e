package keystone.bench.run;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import keystone.bench.check.AnswerChecker;
import keystone.bench.check.Model;
import keystone.bench.check.Verdict;
import keystone.bench.check.WriteFile;
import keystone.bench.fleet.Fleet;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.Seeds;
import keystone.bench.host.Cores;
import keystone.bench.load.Endpoint;
import keystone.bench.load.LoadGenerator;
import keystone.bench.report.Result;
import keystone.bench.report.Timings;
import keystone.bench.system.AttachedTarget;
import keystone.bench.system.KeystoneCluster;
import keystone.bench.system.ServerProcess;
import keystone.bench.system.Target;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Statements;
import keystone.bench.workload.Traffic;
import keystone.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Runs trials against one loaded database, and keeps the model in step with it. Each trial's
 * requests are drawn before it and its answers checked after it, so neither competes with it.
 */
public final class Runner implements Closeable {
  /**
   * How the load is offered.
   *
   * @param coldApart the cold stream gets threads and connections of its own, as many again, so
   *     that it can hold up the others only inside the server
   * @param check false if others write to the database too, so that no answer can be known
   * @param place among the load generators that share the runs
   */
  public record Settings(
      Cores loadCores,
      int threads,
      int connections,
      boolean check,
      boolean coldApart,
      boolean leastBusy,
      Fleet.Place place) {}

  private final Target target;
  private final Settings settings;
  private final Model model;
  private final WriteFile writes;
  private final Workload workload;
  private final String origin;
  private final Fleet fleet;
  private @Nullable LoadGenerator generator;
  private Background background = Background.NONE;
  private Verdict verdict = Verdict.NONE;

  /** The file must hold every write that the database was sent since it was loaded. */
  public Runner(Target target, FraudGraph graph, WriteFile writes, Settings settings, long seed)
      throws IOException, InterruptedException {
    this.target = target;
    this.settings = settings;
    this.model = new Model(graph);
    this.writes = writes;
    long earlierWrites = writes.replayInto(model);
    this.workload =
        new Workload(
            graph,
            Seeds.derive(seed, earlierWrites),
            settings.place().index(),
            settings.place().count());
    this.origin = graph.spec() + " after " + earlierWrites + " writes";
    this.fleet = new Fleet(settings.place());
  }

  /** Sets the text that later trials send, on new connections. The requests start over. */
  public void use(Statements statements) throws IOException {
    use(target.endpoint(statements.all()));
  }

  /** The same, on connections of the caller's choosing. */
  public void use(Endpoint endpoint) throws IOException {
    closeGenerator();
    workload.rewind();
    int pools = settings.coldApart() ? 2 : 1;
    generator =
        new LoadGenerator(
            settings.leastBusy() ? endpoint.toLeastBusy() : endpoint,
            pools * settings.threads(),
            pools * settings.connections());
  }

  /** Has later trials expire old edges, if this is the first of the load generators. */
  public void expireOldEdges() {
    if (settings.place().index() == 0) {
      workload.expireOldEdges();
    }
  }

  /** Has later trials hold only if this work keeps advancing. */
  public void require(Background work) {
    background = work;
  }

  public Workload workload() {
    return workload;
  }

  public void awaitOtherGenerators() throws IOException {
    fleet.awaitAll();
  }

  /** What checking found in all trials so far, warm-ups included. */
  public Verdict verdict() {
    return verdict;
  }

  public Result run(Trial trial) throws IOException, InterruptedException {
    return run(trial, _ -> {});
  }

  /** The callback gets the requests just before they are played. */
  public Result run(Trial trial, Consumer<List<Schedule>> atStart)
      throws IOException, InterruptedException {
    LoadGenerator load = Objects.requireNonNull(generator, "no statements are in use");
    double share = trial.rate() / settings.place().count();
    workload.continueFrom(model.latestWriteSeconds());
    List<Schedule> run =
        settings.coldApart()
            ? workload.nextWithColdApart(trial.mix(), share, trial.seconds(), settings.threads())
            : workload.next(trial.mix(), share, trial.seconds(), settings.threads());
    load.connect();
    List<ServerProcess> processes = target.processes();
    Background.Watch watch = background.watch();
    // Collect now, so that the collector has no reason to stop the load threads later.
    System.gc();
    Played played;
    try (FaultInjector faults = injector(trial, processes);
        Cores.Pin _ = settings.loadCores().pinThisProcess()) {
      atStart.accept(run);
      played = play(load, run, trial, processes, faults);
    } finally {
      model.record(run);
      writes.append(run);
    }
    List<String> stalls = watch.stalls();
    List<Fleet.Part> parts = new ArrayList<>();
    parts.add(new Fleet.Part(run, 0, played.completed(), played.loadCores()));
    for (Fleet.Part other : fleet.gather(parts.getFirst())) {
      model.record(other.schedules(), other.slackNanos());
      writes.append(other.schedules(), other.slackNanos());
      parts.add(other);
    }
    List<Schedule> whole = parts.stream().flatMap(part -> part.schedules().stream()).toList();
    List<String> events = new ArrayList<>(played.events());
    if (parts.size() > 1) {
      events.add(
          String.format(
              Locale.ROOT,
              "The generators' clocks agreed within %.2f ms",
              parts.stream().mapToLong(Fleet.Part::slackNanos).max().orElseThrow() / 1e6));
    }
    Result result =
        new Result(
            trial.rate(),
            parts.stream().allMatch(Fleet.Part::completed),
            new Timings(whole, played.startNanos(), trial.seconds()),
            fleet.total(check(run, Traffic.TRAVERSALS)),
            fleet.total(check(run, Traffic.COLD)),
            played.serverCores(),
            parts.stream().mapToDouble(Fleet.Part::cores).sum(),
            events,
            stalls);
    verdict = verdict.plus(result.verdict());
    return result;
  }

  private record Played(
      long startNanos,
      boolean completed,
      Map<String, Double> serverCores,
      double loadCores,
      List<String> events) {}

  private Played play(
      LoadGenerator load,
      List<Schedule> run,
      Trial trial,
      List<ServerProcess> processes,
      @Nullable FaultInjector faults)
      throws IOException, InterruptedException {
    long startNanos =
        fleet.start(origin + ", " + trial.rate() + " a second for " + trial.seconds() + " s");
    if (target instanceof AttachedTarget) {
      // So that faults and meters on the servers' machines can be lined up with the run.
      System.out.println(
          "Starting %.0f/s for %d s at epoch millisecond %d"
              .formatted(
                  trial.rate(),
                  trial.seconds(),
                  System.currentTimeMillis() + (startNanos - System.nanoTime()) / 1_000_000));
    }
    CpuMeter cpu = new CpuMeter(processes);
    long ownNanos = CpuMeter.cpuNanos(ProcessHandle.current());
    if (faults != null) {
      faults.start(startNanos, cpu);
    }
    boolean completed = load.run(run, startNanos, trial.hopelessShare());
    long elapsedNanos = System.nanoTime() - startNanos;
    return new Played(
        startNanos,
        completed,
        cpu.busyCores(elapsedNanos),
        (double) (CpuMeter.cpuNanos(ProcessHandle.current()) - ownNanos) / elapsedNanos,
        faults == null ? List.of() : faults.finish());
  }

  private @Nullable FaultInjector injector(Trial trial, List<ServerProcess> processes)
      throws IOException {
    if (trial.faults().isEmpty()) {
      return null;
    }
    if (target instanceof KeystoneCluster cluster) {
      return new FaultInjector(cluster, trial.faults(), processes);
    }
    throw new IllegalArgumentException("faults need a local Keystone cluster");
  }

  private Verdict check(List<Schedule> run, Traffic stream) {
    return settings.check() ? AnswerChecker.check(model, run, stream) : Verdict.NONE;
  }

  @Override
  public void close() throws IOException {
    closeGenerator();
    fleet.close();
  }

  private void closeGenerator() throws IOException {
    if (generator != null) {
      generator.close();
    }
  }
}
