package keystone.sim.width;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import keystone.directory.client.NodeAgent;
import keystone.model.KeystoneException;
import keystone.node.replica.NodeSettings;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.read.ReadCounts;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.cluster.Statements;
import keystone.sim.fault.Noise;
import keystone.sim.latency.Latencies;
import keystone.sim.latency.Trouble;
import keystone.simkit.SimNetwork.Weather;
import keystone.simkit.Simulation;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.tier.Heats;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;

/**
 * Times traversals and writes on machines that all have {@link Noise}, and counts what the cluster
 * does about it. Every answer is checked.
 */
public final class NoisyRun {
  private static final int ACCOUNTS_A_NODE = 50;
  private static final int PARTITIONS_A_NODE = 8;
  private static final int WARM_UP_SECONDS = 10;
  private static final Duration LIMIT = Duration.ofSeconds(90);

  /** A round trip of about 2.5 ms. */
  private static final Weather NETWORK = new Weather(0, 0, 0, 0, MICROSECONDS.toNanos(2_400));

  private final Plan plan;
  private final Simulation simulation;
  private final Observer observer = Observer.withoutChecks();
  private final SimCluster cluster;
  private final List<Statements> proxies = new ArrayList<>();
  private final Payments payments;
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private int running;

  /** What to run. There are as many writes as traversals, and both are counted for each node. */
  public record Plan(long seed, int nodes, int traversalsASecond, int seconds, boolean spells) {}

  /** What a run found. The counts are by what was counted. */
  public record Result(Latencies traversals, Latencies writes, SortedMap<String, Long> counts) {}

  private NoisyRun(Plan plan) {
    this.plan = plan;
    simulation = new Simulation(plan.seed);
    payments = new Payments(ACCOUNTS_A_NODE * plan.nodes, simulation.random());
    cluster =
        new SimCluster(
            simulation,
            new Scenario(plan.nodes, 3, PARTITIONS_A_NODE * plan.nodes, 2, false, List.of()),
            NodeSettings.withMemory(256 << 20),
            observer,
            (process, database) -> proxies.add(new Statements(process, database)));
    cluster.setStores((blobs, loop) -> {
      Store store = new Store(blobs, StoreSettings.withMemory(0), loop);
      store.restoreHeat(new Heats().save());
      return store;
    });
  }

  /** The trouble befalls the first node as the count begins. */
  public static Result of(Plan plan, Trouble trouble) {
    return new NoisyRun(plan).play(trouble);
  }

  private Result play(Trouble trouble) {
    simulation.network().setWeather(NETWORK);
    for (Machine machine : cluster.machines()) {
      simulation.schedule(simulation.random().nextLong(NodeAgent.HEARTBEAT_NANOS), machine::start);
    }
    simulation.runFor(Duration.ofSeconds(5));
    Statements loader = proxies.getFirst();
    simulation.await(
        Fiber.submit(
            loader.process(),
            () -> {
              payments.load(loader);
              return true;
            }),
        LIMIT);
    Noise.begin(plan.seed, simulation, cluster);
    if (plan.spells) {
      Noise.beginSpells(plan.seed, simulation, cluster);
    }
    offer(WARM_UP_SECONDS);
    trouble.begin(simulation, cluster, cluster.storage().getFirst());
    Result result = offer(plan.seconds);
    simulation.runUntil(() -> running == 0, LIMIT);
    return result;
  }

  private Result offer(int seconds) {
    long endNanos = simulation.nowNanos() + SECONDS.toNanos(seconds);
    Latencies traversals = new Latencies(simulation.nowNanos(), seconds);
    Latencies writes = new Latencies(simulation.nowNanos(), seconds);
    double gapNanos = 1e9 / (2 * plan.traversalsASecond * plan.nodes);
    counts.clear();
    countTotals(-1);
    while (simulation.nowNanos() < endNanos) {
      boolean reads = simulation.random().nextBoolean();
      start(reads ? payments::traverse : payments::pay, reads ? traversals : writes);
      ClusterImage before = observer.image();
      int leader = cluster.consensus().leader();
      simulation.runFor(
          Duration.ofNanos((long) (simulation.random().nextExponential() * gapNanos)));
      count("elections", cluster.consensus().leader() != leader);
      if (observer.image().version() != before.version()) {
        countChanges(before, observer.image());
      }
    }
    countChanges(observer.image(), observer.image());
    countTotals(1);
    return new Result(traversals, writes, new TreeMap<>(counts));
  }

  private void start(BiConsumer<Statements, RandomGenerator> request, Latencies latencies) {
    Statements proxy = proxies.get(simulation.random().nextInt(proxies.size()));
    long beganNanos = simulation.nowNanos();
    running++;
    proxy.start(() -> {
      try {
        request.accept(proxy, simulation.random());
        latencies.add(beganNanos, simulation.nowNanos(), true);
      } catch (KeystoneException _) {
        latencies.add(beganNanos, simulation.nowNanos(), false);
      }
      running--;
    });
  }

  private void countTotals(long sign) {
    for (Statements proxy : proxies) {
      ReadCounts reads = ((ProxyLoop) proxy.database()).readCounts();
      counts.merge("reads", sign * reads.requests(), Long::sum);
      counts.merge("hedges", sign * reads.hedged(), Long::sum);
    }
  }

  private void countChanges(ClusterImage before, ClusterImage after) {
    for (NodeInfo node : after.nodes()) {
      count("benchings", node.isBenched() && !before.node(node.id()).isBenched());
    }
    for (Placement next : after.placements()) {
      Placement last = before.placement(next.partition());
      count("copies taken out", next.inSync().size() < last.inSync().size());
      count("new primaries", next.term() != last.term());
      count("moves", !last.targets().containsAll(next.targets()));
    }
  }

  private void count(String what, boolean happened) {
    counts.merge(what, happened ? 1L : 0, Long::sum);
  }
}
