package keystone.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.Period;
import keystone.bench.graph.Seeds;

/**
 * Draws the schedules of successive runs against one database: {@code fraud}, or {@code recent} if
 * the graph has locality. Its clock carries on from run to run, so that each has new hot accounts
 * and later timestamps.
 */
public final class Workload {
  private final FraudGraph graph;
  private final long seed;
  private final long drawSeed;
  private final int generators;
  private boolean expires;
  private boolean forYears;
  private int elapsedSeconds;
  private int graphSeconds = Period.END_SECONDS;

  public Workload(FraudGraph graph, long seed) {
    this(graph, seed, 0, 1);
  }

  /**
   * Load generators that share a seed agree on the hot accounts and the time, and draw different
   * requests.
   */
  public Workload(FraudGraph graph, long seed, int generator, int generators) {
    this.generators = generators;
    this.graph = graph;
    this.drawSeed = generator == 0 ? ~seed : Seeds.derive(seed, -generator);
    this.seed = seed;
  }

  /** From now on its runs expire the edges that the graph's clock leaves a year behind. */
  public void expireOldEdges() {
    expires = true;
  }

  /**
   * Lets later runs outlast the generated history. Every account takes its turn at being active
   * once a year, or a tenth of them would end up with all the edges. Deletes find the transfers
   * that the run itself has added.
   */
  public void runForYears() {
    forYears = true;
  }

  /** How long the writes at a rate take to replace every edge. Needs locality. */
  public double secondsPerYear(Mix mix, double traversalsPerSecond) {
    return Period.YEAR.lengthSeconds() / clock(mix, traversalsPerSecond).speed();
  }

  /** Starts again, so that the same runs draw the same requests. */
  public void rewind() {
    elapsedSeconds = 0;
  }

  /** Takes up the graph's time where the writes that were really sent have left it. */
  public void continueFrom(int latestWriteSeconds) {
    graphSeconds = latestWriteSeconds;
  }

  /** As {@link #next}, but the cold stream is in as many schedules again, after the others. */
  public List<Schedule> nextWithColdApart(
      Mix mix, double traversalsPerSecond, int seconds, int threads) {
    List<Schedule> cold = new ArrayList<>();
    double perSecond = traversalsPerSecond * mix.coldPerTraversal() / threads;
    for (int thread = threads; thread < 2 * threads; thread++) {
      cold.add(drawer(mix, traversalsPerSecond, thread).drawCold(perSecond, seconds));
    }
    List<Schedule> run =
        new ArrayList<>(next(mix.withCold(0), traversalsPerSecond, seconds, threads));
    run.addAll(cold);
    return run;
  }

  /** Returns one schedule for each load thread. Together they are one Poisson stream. */
  public List<Schedule> next(Mix mix, double traversalsPerSecond, int seconds, int threads) {
    double cold = mix.hasColdStream(graph.spec().locality()) ? mix.coldPerTraversal() : 0;
    Mix drawn = mix.withCold(cold);
    double perSecond = traversalsPerSecond * (1 + drawn.writesPerTraversal() + cold);
    int endSeconds = clock(mix, traversalsPerSecond).at(seconds);
    List<Schedule> run =
        IntStream.range(0, threads)
            .parallel()
            .mapToObj(thread ->
                drawer(drawn, traversalsPerSecond, thread).draw(perSecond / threads, seconds))
            .toList();
    elapsedSeconds += seconds;
    graphSeconds = endSeconds;
    return run;
  }

  private RequestDrawer drawer(Mix mix, double traversalsPerSecond, int thread) {
    long own = Seeds.derive(Seeds.derive(drawSeed, elapsedSeconds), thread);
    RequestDrawer drawer =
        new RequestDrawer(graph, mix, seed, own, elapsedSeconds, clock(mix, traversalsPerSecond));
    if (expires && thread == 0) {
      drawer.expireOldEdges();
    }
    if (forYears) {
      drawer.runForYears();
    }
    return drawer;
  }

  private GraphClock clock(Mix mix, double traversalsPerSecond) {
    if (!graph.spec().locality()) {
      return new GraphClock(Period.END_SECONDS + elapsedSeconds, 1);
    }
    double writesPerSecond =
        mix.operations().contains(Operation.ADD_TRANSFER)
            ? generators * traversalsPerSecond * mix.writesPerTraversal()
            : 0;
    return GraphClock.keepingWindow(graph.spec(), graphSeconds, writesPerSecond);
  }
}
