package keystone.sim.width;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.ForwardingBlobStore;
import keystone.node.replica.NodeSettings;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.cluster.Statements;
import keystone.simkit.PacketQueues;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;

/**
 * Counts what a simulated cluster does, by role, while it idles and under a fixed load. The graph
 * is the same whatever the cluster's shape, and has far fewer vertices than there are partitions.
 *
 * <p>Three nodes renew the bucket's lease, which has to be done at every endpoint. So bytes are
 * those of the median storage node, and the directory's traffic is counted at the other end.
 */
final class CountedWork {

  static final String OBJECTS = "objects added by storage";

  private static final int NODES = 8;
  private static final int ACCOUNTS = 100;
  private static final int SECONDS = 6;
  private static final int REQUESTS_A_SECOND = 50;
  private static final Duration LIMIT = Duration.ofSeconds(90);

  /** Nodes have warmed up by then, and the load's heat has faded. */
  private static final Duration SETTLING = Duration.ofSeconds(70);

  /** A log is flushed after a few writes, so that every endpoint gets objects. */
  private static final NodeSettings FLUSHING_OFTEN =
      new NodeSettings(
          256 << 20,
          256,
          16 << 20,
          1 << 20,
          Duration.ofMillis(500),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30));

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Simulation simulation = new Simulation(1);
  private final Observer observer = Observer.withoutChecks();
  private final List<Statements> proxies = new ArrayList<>();
  private final Payments payments = new Payments(ACCOUNTS, simulation.random());
  private final SimCluster cluster;
  private final Map<String, Bytes> byMachine = new TreeMap<>();
  private SortedMap<String, Long> counts = new TreeMap<>();

  private static final class Bytes {
    long sent;
    long received;
    long allocated;
  }

  /** Each holds counts by their names. */
  record Result(SortedMap<String, Long> idle, SortedMap<String, Long> loaded) {}

  private CountedWork(int partitions, int endpoints) {
    cluster =
        new SimCluster(
            simulation,
            new Scenario(NODES, 0, partitions, 1, false, List.of()),
            FLUSHING_OFTEN,
            observer,
            (process, database) -> proxies.add(new Statements(process, database)));
    cluster.setBucketView(bucket -> spread(bucket, endpoints));
    simulation.network().setPackets(new PacketQueues(simulation, 0, this::count));
    simulation.runTasksWith(this::measure);
    cluster.consensus().stopSnapshots();
  }

  static Result of(int partitions, int endpoints) {
    return new CountedWork(partitions, endpoints).run();
  }

  private Result run() {
    cluster.machines().forEach(Machine::start);
    for (long waited = 0; !cluster.isFullyReplicated() && waited < LIMIT.toSeconds(); waited++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    onProxy(() -> payments.load(proxies.getFirst()));
    simulation.runFor(SETTLING);
    SortedMap<String, Long> idle = during(() -> simulation.runFor(Duration.ofSeconds(SECONDS)));
    return new Result(idle, during(() -> IntStream.range(0, SECONDS).forEach(this::loadFor)));
  }

  /** Each second also names a label, which makes a new catalog. */
  private void loadFor(int second) {
    Statements proxy = proxies.getFirst();
    onProxy(() -> proxy.run("CREATE (:Label" + second + ")", Map.of()));
    for (int request = 0; request < REQUESTS_A_SECOND; request++) {
      long dueNanos = simulation.nowNanos() + Duration.ofSeconds(1).toNanos() / REQUESTS_A_SECOND;
      onProxy(() -> {
        payments.traverse(proxy, simulation.random());
        payments.pay(proxy, simulation.random());
      });
      simulation.runFor(Duration.ofNanos(Math.max(0, dueNanos - simulation.nowNanos())));
    }
  }

  private void onProxy(Runnable task) {
    simulation.await(
        Fiber.submit(
            proxies.getFirst().process(),
            () -> {
              task.run();
              return true;
            }),
        LIMIT);
  }

  private SortedMap<String, Long> during(Runnable period) {
    counts = new TreeMap<>();
    byMachine.clear();
    countTotals(-1);
    period.run();
    countTotals(1);
    for (String role : List.of("storage", "proxy")) {
      add("bytes sent by " + role, median(role, bytes -> bytes.sent));
      add("bytes received by " + role, median(role, bytes -> bytes.received));
      add("bytes allocated by " + role, median(role, bytes -> bytes.allocated));
    }
    add("bytes allocated by directory", ofRole("directory", bytes -> bytes.allocated).sum());
    return new TreeMap<>(counts);
  }

  private void countTotals(int sign) {
    add("entries logged by directory", sign * observer.version());
    add("syncs by storage", sign * cluster.syncCount());
    add(OBJECTS, (long) sign * cluster.bucket().names().size());
    add("partitions looked at by storage", sign * cluster.lookCount());
  }

  private void count(PacketQueues.Sent packet) {
    add("packets sent by " + Census.role(packet.from()), 1);
    bytesOf(packet.from()).sent += packet.bytes();
    bytesOf(packet.to()).received += packet.bytes();
  }

  /** Nearly every walk allocates, so this also sees those that nothing counts. */
  private void measure(SimProcess process, Runnable task) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    task.run();
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - before;
    bytesOf(process.name()).allocated += bytes;
  }

  private Bytes bytesOf(String machine) {
    return byMachine.computeIfAbsent(machine, _ -> new Bytes());
  }

  private LongStream ofRole(String role, ToLongFunction<Bytes> figure) {
    return byMachine.keySet().stream()
        .filter(machine -> Census.role(machine).equals(role))
        .map(this::bytesOf)
        .mapToLong(figure);
  }

  private long median(String role, ToLongFunction<Bytes> figure) {
    long[] sorted = ofRole(role, figure).sorted().toArray();
    return sorted[sorted.length / 2];
  }

  private void add(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  private static BlobStore spread(BlobStore bucket, int endpoints) {
    List<Endpoint> all =
        IntStream.range(0, endpoints).mapToObj(at -> new Endpoint("", "e" + at, bucket)).toList();
    return new ForwardingBlobStore(bucket) {
      @Override
      public List<Endpoint> endpoints() {
        return all;
      }

      @Override
      public BlobStore origin() {
        return this;
      }
    };
  }
}
