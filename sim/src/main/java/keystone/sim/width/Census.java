package keystone.sim.width;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import keystone.blob.BlobStore;
import keystone.directory.client.NodeAgent;
import keystone.model.KeystoneException;
import keystone.node.replica.NodeSettings;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.read.ReadCounts;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.cluster.Statements;
import keystone.sim.latency.Latencies;
import keystone.sim.latency.Trouble;
import keystone.simkit.PacketQueues;
import keystone.simkit.SimNetwork.Weather;
import keystone.simkit.Simulation;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.tier.Heats;
import keystone.wire.directory.AdminCommand;

/**
 * Offers a cluster 400 traversals and 300 writes a second for each storage node while partitions
 * move, and counts its packets. Only packets, syncs and holds take much time, and every answer is
 * checked.
 */
public final class Census {
  private static final int TRAVERSALS_A_NODE = 400;
  private static final double WRITES_A_TRAVERSAL = 0.75;
  private static final int ACCOUNTS_A_NODE = 100;
  private static final int LANES_A_PROXY = 3;
  private static final int MOVING_PERCENT = 2;
  private static final long UNFLUSHED_BYTES = 256 << 20;
  private static final long WARM_UP_NANOS = MILLISECONDS.toNanos(600);
  private static final long MAX_TURN_NANOS = MICROSECONDS.toNanos(50);
  private static final Duration LIMIT = Duration.ofSeconds(90);

  /** A round trip of about 2 ms. */
  private static final Weather NETWORK = new Weather(0, 0, 0, 0, MICROSECONDS.toNanos(1_900));

  private final Plan plan;
  private final Simulation simulation;
  private final Observer observer = Observer.withoutChecks();
  private final SimCluster cluster;
  private final List<Statements> proxies = new ArrayList<>();
  private final Payments payments;
  private final SortedMap<String, Double> counts = new TreeMap<>();
  private final Map<String, Long> sentBy = new HashMap<>();
  private int running;

  /**
   * What to run.
   *
   * @param packetMicros what a packet costs its two ends together
   */
  public record Plan(
      long seed, int nodes, int partitions, int proxies, int packetMicros, int millis) {}

  /**
   * What a census found.
   *
   * @param counts for one traversal and its share of writes, by what was counted
   * @param busiest by role, the most packets that one machine sent in a second
   */
  public record Result(
      Latencies traversals,
      Latencies writes,
      SortedMap<String, Double> counts,
      SortedMap<String, Long> busiest) {}

  private Census(Plan plan) {
    this.plan = plan;
    simulation = new Simulation(plan.seed);
    simulation.setMaxTurnNanos(MAX_TURN_NANOS);
    payments = new Payments(ACCOUNTS_A_NODE * plan.nodes, simulation.random());
    cluster =
        new SimCluster(
            simulation,
            new Scenario(plan.nodes, 3, plan.partitions, plan.proxies, false, List.of()),
            NodeSettings.withMemory(UNFLUSHED_BYTES),
            observer,
            (process, database) -> proxies.add(new Statements(process, database)));
    cluster.setStores(Census::overfullStore);
    cluster.setLoopsPerProxy(LANES_A_PROXY);
  }

  /** It says that its data does not fit, so reads go to primaries, as in a mostly cold graph. */
  private static Store overfullStore(BlobStore blobs, Loop loop) {
    Store store = new Store(blobs, StoreSettings.withMemory(0), loop);
    store.restoreHeat(new Heats().save());
    return store;
  }

  /** The trouble befalls the first node as the count begins. */
  public static Result of(Plan plan, Trouble trouble) {
    return new Census(plan).take(trouble);
  }

  private Result take(Trouble trouble) {
    simulation.network().setWeather(NETWORK);
    simulation
        .network()
        .setPackets(
            new PacketQueues(simulation, MICROSECONDS.toNanos(plan.packetMicros) / 2, this::count));
    for (Machine machine : cluster.machines()) {
      simulation.schedule(simulation.random().nextLong(NodeAgent.HEARTBEAT_NANOS), machine::start);
    }
    for (long waited = 0; !cluster.isFullyReplicated() && waited < LIMIT.toSeconds(); waited++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    simulation.runFor(Duration.ofSeconds(2));
    Statements loader = proxies.getFirst();
    simulation.await(
        Fiber.submit(
            loader.process(),
            () -> {
              payments.load(loader);
              return true;
            }),
        LIMIT);
    cluster.order(new AdminCommand.Churn(MOVING_PERCENT));
    simulation.runFor(Duration.ofSeconds(1));
    offer(WARM_UP_NANOS);
    counts.clear();
    sentBy.clear();
    String first = observer.image().node(0).name();
    cluster.storage().stream()
        .filter(node -> node.name().equals(first))
        .forEach(node -> trouble.begin(simulation, cluster, node));
    Result result = offer(MILLISECONDS.toNanos(plan.millis));
    simulation.runUntil(() -> running == 0, LIMIT);
    return result;
  }

  /** Arrivals are Poisson, however many are still waiting. */
  private Result offer(long nanos) {
    RandomGenerator random = simulation.random();
    long startNanos = simulation.nowNanos();
    int seconds = (int) Math.ceilDiv(nanos, SECONDS.toNanos(1));
    Latencies traversals = new Latencies(startNanos, seconds);
    Latencies writes = new Latencies(startNanos, seconds);
    double gapNanos = 1e9 / (TRAVERSALS_A_NODE * (1 + WRITES_A_TRAVERSAL) * plan.nodes);
    int offered = 0;
    countTotals(-1);
    while (simulation.nowNanos() - startNanos < nanos) {
      if (random.nextDouble(1 + WRITES_A_TRAVERSAL) < 1) {
        offered++;
        start(payments::traverse, traversals);
      } else {
        start(payments::pay, writes);
      }
      simulation.runFor(Duration.ofNanos((long) (random.nextExponential() * gapNanos)));
    }
    countTotals(1);
    SortedMap<String, Double> each = new TreeMap<>();
    for (Map.Entry<String, Double> count : counts.entrySet()) {
      each.put(count.getKey(), count.getValue() / offered);
    }
    SortedMap<String, Long> busiest = new TreeMap<>();
    sentBy.forEach((machine, sent) ->
        busiest.merge(role(machine), sent * SECONDS.toNanos(1) / nanos, Math::max));
    return new Result(traversals, writes, each, busiest);
  }

  private void start(BiConsumer<Statements, RandomGenerator> request, Latencies latencies) {
    Statements proxy = proxies.get(simulation.random().nextInt(proxies.size()));
    long beganNanos = simulation.nowNanos();
    running++;
    // No client waits for an answer, so each has idled for long.
    proxy.process().pacer().requested(0, LIMIT.toNanos());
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

  private void countTotals(double sign) {
    counts.merge("syncs", sign * (double) cluster.syncCount(), Double::sum);
    for (Statements proxy : proxies) {
      ReadCounts reads = ((ProxyLoop) proxy.database()).readCounts();
      counts.merge("reads", sign * (double) reads.requests(), Double::sum);
      counts.merge("reads: hedged", sign * (double) reads.hedged(), Double::sum);
    }
  }

  private void count(PacketQueues.Sent packet) {
    String kind = packet.port() == SimCluster.READ_PORT ? ", read address" : "";
    counts.merge("bytes from " + role(packet.from()), (double) packet.bytes(), Double::sum);
    sentBy.merge(packet.from(), 1L, Long::sum);
    counts.merge("packets", 1.0, Double::sum);
    counts.merge(
        "packets: " + role(packet.from()) + " to " + role(packet.to()) + kind, 1.0, Double::sum);
  }

  static String role(String machine) {
    return machine.split("-", 2)[0];
  }
}
