package keystone.bench.wide;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keystone.bench.report.Latencies;
import keystone.bench.run.CpuMeter;
import keystone.bench.run.PeakSearch;
import keystone.bench.system.ServerProcess;
import keystone.bench.wide.Requests.Request;

/**
 * One workload on Keystone and Neo4j. Every run goes to both, one after the other, so that they
 * hold the same graph between runs, and every answer has a twin.
 */
public final class Comparison {
  private static final double FIRST_RATE = 500;
  private static final double PROBE_SECONDS = 4;
  private static final int QUIET_REQUESTS = 500;
  private static final List<Double> WARM_UP_SHARES = List.of(0.1, 0.3, 0.6);

  /** A database, with the processes whose CPU counts. */
  public record Side(Client client, List<ServerProcess> processes) {}

  private record Half(
      List<Request> run, Client.Played played, Map<String, Double> cores, double seconds) {
    double rate() {
      return run.size() / seconds;
    }

    double cpuMicros() {
      return 1e6 * allCores() / rate();
    }

    Latencies latencies(Predicate<RequestKind> kinds) {
      Latencies latencies = new Latencies();
      for (int i = 0; i < run.size(); i++) {
        if (kinds.test(run.get(i).kind())) {
          latencies.add(played.latencyNanos()[i]);
        }
      }
      return latencies;
    }

    /** Batches deadlock in Neo4j, and wait a second to be retried. That would set its peak. */
    Latencies interactive() {
      return latencies(kind -> !kind.isBatch());
    }

    double allCores() {
      return cores.values().stream().mapToDouble(Double::doubleValue).sum();
    }
  }

  private record Pair(Half keystone, Half neo4j) {}

  private final Side keystone;
  private final Side neo4j;
  private final List<RequestKind> kinds;
  private final Requests requests;
  private final Map<String, Long> wrong = new TreeMap<>();
  private long compared;
  private long raced;

  public Comparison(Side keystone, Side neo4j, List<RequestKind> kinds, Requests requests) {
    this.keystone = keystone;
    this.neo4j = neo4j;
    this.kinds = kinds;
    this.requests = requests;
  }

  /** Lets both compile their code, at rates that rise towards the peak if that is known. */
  public void warmUp(double peakRate, double seconds) {
    for (double share : WARM_UP_SHARES) {
      play(peakRate > 0 ? peakRate * share : FIRST_RATE, seconds / 3);
    }
  }

  /** The highest rate at which Neo4j's p99 is within the limit, in short probes. */
  public double findNeo4jPeak() throws IOException, InterruptedException {
    return PeakSearch.estimate(
        FIRST_RATE, rate -> play(rate, PROBE_SECONDS).neo4j.interactive().withinLimit());
  }

  /**
   * Prints each request's latency at half of Neo4j's peak rate, and CPU at a quarter and at all.
   */
  public void report(double peakRate, double seconds) {
    Pair half = play(peakRate / 2, seconds);
    print(
        "%nAt %,.0f a second, in ms: Keystone p50, p99     Neo4j p50, p99   difference",
        peakRate / 2);
    for (RequestKind kind : kinds) {
      Latencies ours = half.keystone.latencies(kind::equals);
      Latencies theirs = half.neo4j.latencies(kind::equals);
      print(
          "  %-26s %9s %7s %10s %7s %+10.1f",
          kind.name(),
          ours.text(50),
          ours.text(99),
          theirs.text(50),
          theirs.text(99),
          ours.millis(50) - theirs.millis(50));
    }
    reportCpu(peakRate / 4, seconds);
    reportCpu(peakRate, seconds);
  }

  /**
   * Prints the rate and the CPU of clients that wait for their answers. Each run is sized by the
   * slower system's rate in the run before.
   */
  public void reportClosedLoop(double warmUpSeconds, double seconds) {
    double rate = FIRST_RATE;
    for (double share : WARM_UP_SHARES) {
      rate = playClosedLoop("Warming up", rate, warmUpSeconds * share);
    }
    playClosedLoop("Measured", rate, seconds);
  }

  /** Returns the slower system's rate. */
  private double playClosedLoop(String title, double rate, double seconds) {
    List<Request> run = requests.draw(rate, seconds);
    Pair pair = new Pair(playClosedLoop(keystone, run), playClosedLoop(neo4j, run));
    print(
        "%s: Keystone takes %.2f of Neo4j's CPU for a request%n  Keystone %s%n  Neo4j    %s",
        title,
        pair.keystone.cpuMicros() / pair.neo4j.cpuMicros(),
        closedLoopSummary(pair.keystone),
        closedLoopSummary(pair.neo4j));
    compare(run, pair);
    return Math.min(pair.keystone.rate(), pair.neo4j.rate());
  }

  private static Half playClosedLoop(Side side, List<Request> run) {
    CpuMeter meter = new CpuMeter(side.processes);
    long startNanos = System.nanoTime();
    Client.Played played = side.client.play(run, true);
    long nanos = System.nanoTime() - startNanos;
    return new Half(run, played, meter.busyCores(nanos), (double) nanos / 1e9);
  }

  private static String closedLoopSummary(Half half) {
    return String.format(
        Locale.ROOT,
        "%,.0f a second, %,.0f us of CPU each, %s",
        half.rate(),
        half.cpuMicros(),
        summary(half));
  }

  private void reportCpu(double rate, double seconds) {
    Pair pair = play(rate, seconds);
    print(
        "At %,.0f a second, Keystone takes %.2f of Neo4j's CPU: %s",
        rate,
        pair.keystone.allCores() / pair.neo4j.allCores(),
        pair.keystone.cores.entrySet().stream()
            .map(role -> String.format(Locale.ROOT, "%s %.2f", role.getKey(), role.getValue()))
            .collect(Collectors.joining(", ")));
  }

  /** Asks both the same, one request at a time, and returns whether no answer was ever wrong. */
  public boolean check() {
    for (Request request : requests.draw(QUIET_REQUESTS, 1)) {
      compared++;
      compareQuietly(request);
    }
    print(
        "%,d answers compared; %,d differed beside concurrent writes; wrong when quiet: %s",
        compared, raced, wrong.isEmpty() ? "none" : wrong);
    return wrong.isEmpty();
  }

  private Pair play(double rate, double seconds) {
    List<Request> run = requests.draw(rate, seconds);
    Pair pair = new Pair(play(keystone, run, seconds), play(neo4j, run, seconds));
    print(
        "%,7.0f a second: Keystone %s; Neo4j %s",
        rate, summary(pair.keystone), summary(pair.neo4j));
    compare(run, pair);
    return pair;
  }

  private void compare(List<Request> run, Pair pair) {
    List<Request> differing = new ArrayList<>();
    for (int i = 0; i < run.size(); i++) {
      if (pair.keystone.played.digests()[i] != pair.neo4j.played.digests()[i]) {
        differing.add(run.get(i));
      }
    }
    compared += run.size();
    raced += differing.size();
    // The two may have seen different writes. Now that all have landed, they must agree.
    differing.stream().filter(request -> !request.kind().writes()).forEach(this::compareQuietly);
  }

  /** CPU is over the planned time, so that falling behind does not look like thrift. */
  private static Half play(Side side, List<Request> run, double seconds) {
    CpuMeter meter = new CpuMeter(side.processes);
    Client.Played played = side.client.play(run, false);
    return new Half(run, played, meter.busyCores((long) (seconds * 1e9)), seconds);
  }

  private void compareQuietly(Request request) {
    if (keystone.client.ask(request) != neo4j.client.ask(request)
        && wrong.merge(request.kind().name(), 1L, Long::sum) == 1) {
      print("DIFFERENT: %s with %s", request.kind().name(), request.parameters());
    }
  }

  private static String summary(Half half) {
    Latencies all = half.interactive();
    return String.format(
        Locale.ROOT,
        "p50 %s, p99 %s ms, %.2f cores%s",
        all.text(50),
        all.text(99),
        half.allCores(),
        half.played.errors().isEmpty() ? "" : ", errors " + half.played.errors());
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void print(String format, Object... values) {
    System.out.println(String.format(Locale.ROOT, format, values));
  }
}
