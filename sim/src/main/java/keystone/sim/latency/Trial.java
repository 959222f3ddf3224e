package keystone.sim.latency;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.model.KeystoneException;
import keystone.node.replica.NodeSettings;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.cluster.Statements;
import keystone.simkit.SimNetwork.Weather;
import keystone.simkit.Simulation;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;

/**
 * Times a steady stream of writes before, during and after one {@link Trouble}, on the simulated
 * clock. Work takes no time there, so it shows what the protocol waits for, and nothing of load.
 */
public final class Trial {
  private static final int ACCOUNTS = 1000;

  /** Little enough that flushes go on throughout. */
  private static final long UNFLUSHED_BYTES = 1 << 20;

  private static final int QUIET_SECONDS = 3;
  private static final Duration LIMIT = Duration.ofSeconds(90);

  /** A round trip of about 2.5 ms. */
  private static final Weather NETWORK = new Weather(0, 0, 0, 0, MICROSECONDS.toNanos(2_400));

  private final Simulation simulation;
  private final Plan plan;
  private final Observer observer = new Observer();
  private final SimCluster cluster;
  private final List<Statements> proxies = new ArrayList<>();
  private int running;
  private long acknowledged;
  private List<String> benched = List.of();
  private int mostBenched;
  private int benchings;
  private long lastShortNanos;

  /** What to run. The trouble lasts for {@code seconds}, and half as many are timed after it. */
  public record Plan(long seed, int nodes, int partitions, int writesASecond, int seconds) {}

  /**
   * What a trial found.
   *
   * @param mostBenched the most nodes that were benched at once
   * @param benchings how often one was
   * @param secondsToWhole from the end of the trouble until every partition had its copies again
   * @param benchedAtEnd the names of those that were as the trouble ended
   */
  public record Result(
      Latencies quiet,
      Latencies troubled,
      Latencies after,
      int mostBenched,
      int benchings,
      double secondsToWhole,
      List<String> benchedAtEnd) {}

  private Trial(Plan plan) {
    this.plan = plan;
    simulation = new Simulation(plan.seed);
    cluster =
        new SimCluster(
            simulation,
            new Scenario(plan.nodes, 3, plan.partitions, 2, false, List.of()),
            NodeSettings.withMemory(UNFLUSHED_BYTES),
            observer,
            (process, database) -> proxies.add(new Statements(process, database)));
  }

  /** Fails if the cluster does not recover, or then has other edges than those acknowledged. */
  public static Result of(Plan plan, Trouble trouble) {
    return new Trial(plan).play(trouble);
  }

  private Result play(Trouble trouble) {
    simulation.network().setWeather(NETWORK);
    cluster.machines().forEach(Machine::start);
    simulation.runUntil(cluster::isFullyReplicated, LIMIT);
    await("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    await("UNWIND range(0, " + (ACCOUNTS - 1) + ") AS id CREATE (:Account {id: id})");
    write(QUIET_SECONDS);
    Latencies quiet = write(QUIET_SECONDS);

    String primary = observer.image().node(observer.image().placement(0).primary().node()).name();
    Machine node =
        cluster.storage().stream()
            .filter(any -> any.name().equals(primary))
            .findAny()
            .orElseThrow();
    Runnable end = trouble.begin(simulation, cluster, node);
    Latencies troubled = write(plan.seconds);
    List<String> benchedAtEnd = benched;
    long endedNanos = simulation.nowNanos();
    end.run();
    Latencies after = write(plan.seconds / 2);

    simulation.runUntil(() -> running == 0 && cluster.isFullyReplicated(), LIMIT);
    Object edges = await("MATCH ()-[e:PAID]->() RETURN count(e)").getFirst();
    if (!edges.equals(acknowledged)) {
      throw new AssertionError(acknowledged + " writes were acknowledged, but found " + edges);
    }
    double secondsToWhole = (double) Math.max(0, lastShortNanos - endedNanos) / 1e9;
    return new Result(quiet, troubled, after, mostBenched, benchings, secondsToWhole, benchedAtEnd);
  }

  /** Starts writes at their times, however many are still waiting. */
  private Latencies write(int seconds) {
    Latencies latencies = new Latencies(simulation.nowNanos(), seconds);
    for (int i = 0; i < seconds * plan.writesASecond; i++) {
      Statements proxy = proxies.get(i % proxies.size());
      running++;
      proxy.start(() -> pay(proxy, latencies));
      simulation.runFor(Duration.ofNanos(SECONDS.toNanos(1) / plan.writesASecond));
      watchNodes();
    }
    return latencies;
  }

  private void pay(Statements proxy, Latencies latencies) {
    long beganNanos = simulation.nowNanos();
    try {
      proxy.run(
          "MATCH (a:Account {id: $a}), (b:Account {id: $b}) CREATE (a)-[:PAID]->(b)",
          Map.of("a", anyAccount(), "b", anyAccount()));
      acknowledged++;
      latencies.add(beganNanos, simulation.nowNanos(), true);
    } catch (KeystoneException _) {
      latencies.add(beganNanos, simulation.nowNanos(), false);
    }
    running--;
  }

  private long anyAccount() {
    return simulation.random().nextLong(ACCOUNTS);
  }

  private void watchNodes() {
    ClusterImage image = observer.image();
    List<String> before = benched;
    benched = image.nodes().stream().filter(NodeInfo::isBenched).map(NodeInfo::name).toList();
    benchings += (int) benched.stream().filter(name -> !before.contains(name)).count();
    mostBenched = Math.max(mostBenched, benched.size());
    if (image.placements().stream().anyMatch(placement -> image.liveCopies(placement) < 3)) {
      lastShortNanos = simulation.nowNanos();
    }
  }

  private List<Object> await(String statement) {
    return proxies.getFirst().await(simulation, statement, LIMIT);
  }
}
