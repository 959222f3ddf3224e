package keystone.bench.control;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keystone.bench.host.Cleanup;
import keystone.bench.host.Cores;
import keystone.bench.host.Folders;
import keystone.directory.client.AdminClient;
import keystone.directory.client.ProxySession;
import keystone.runtime.Disk;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.Placement;
import keystone.wire.netty.NettyLoop;
import keystone.wire.netty.NettyNetwork;
import keystone.wire.netty.Security;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * {@code keystone bench directory}: steady load, and then each fault that is asked for, under that
 * load.
 */
@Command(
    name = "directory",
    description = "Load a real directory with stand-in nodes and proxies that hold no data.",
    showDefaultValues = true)
public final class ControlPlaneCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int ZONES = 3;

  @Option(names = "--nodes", description = "Stand-in storage nodes, in three zones.")
  private int nodes = 3;

  @Option(names = "--proxies", description = "Stand-in proxies.")
  private int proxies = 1;

  @Option(names = "--partitions")
  private int partitions = 16_384;

  @Option(names = "--partition-mib", description = "The size that nodes report for each.")
  private long partitionMib = 2_048;

  @Option(names = "--reads", description = "Traversals a second, in all.")
  private double reads = 30_000;

  @Option(names = "--writes", description = "Writes a second, in all.")
  private double writes = 22_000;

  @Option(names = "--uploads", description = "Flushes and merges a second, on each node.")
  private double uploads = 0.33;

  @Option(names = "--endpoints", description = "Blob endpoints, each with its own proofs.")
  private int endpoints = 1;

  @Option(names = "--lapses", description = "How often a minute each node is late for 75 ms.")
  private double lapses;

  @Option(names = "--benchings", description = "How often a minute each node is late for 1.7 s.")
  private double benchings;

  @Option(names = "--warmup", paramLabel = "SECONDS")
  private int warmupSeconds = 15;

  @Option(names = "--seconds")
  private int seconds = 15;

  @Option(names = "--lose", paramLabel = "N", description = "Silence this many nodes of one zone.")
  private int lose;

  @Option(names = "--add", paramLabel = "N", description = "Add this many nodes.")
  private int add;

  @Option(names = "--kill-leader", description = "Kill the leader at the end.")
  private boolean killLeader;

  @Option(names = "--threads", description = "For the nodes, and as many for the proxies.")
  private int threads = 1;

  @Option(names = "--member-options", description = "JVM flags for the members.")
  private String memberOptions = "-Xmx1g";

  @Option(names = "--server-cores")
  private Cores serverCores = Cores.ANY;

  @Option(names = "--load-cores")
  private Cores loadCores = Cores.ANY;

  @Option(
      names = "--members",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Load members that already run, without TLS. Several machines can each run a share of the stand-ins.")
  private List<String> running = List.of();

  @Option(names = "--name", description = "Tells this share's stand-ins from the others'.")
  private String name = "stand-in";

  @Option(names = "--insecure", description = "Trust the network to members on other machines.")
  private boolean insecure;

  @Spec private CommandSpec spec;

  private final Meters meters = new Meters();
  private final HollowLogs logs = new HollowLogs();
  private final Members members = new Members();
  private final List<NettyLoop> loops = new ArrayList<>();
  private final List<TappedNetwork> nodeNetworks = new ArrayList<>();
  private final CompletableFuture<ClusterStatus> failure = new CompletableFuture<>();

  private List<Address> addresses = List.of();
  private volatile Lateness lateness = Lateness.NONE;

  private interface Phase {
    void run() throws IOException, InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> failure.completeExceptionally(thrown));
    if (!running.isEmpty() && (killLeader || lose > 0 || add > 0)) {
      throw new ParameterException(
          spec.commandLine(), "--members goes with none of --lose, --add and --kill-leader");
    }
    if (insecure) {
      Security.allowInsecure();
    }
    try (Cleanup cleanup = new Cleanup()) {
      Path folder = Folders.temporary();
      cleanup.add(() -> Folders.delete(folder));
      cleanup.add(members);
      if (running.isEmpty()) {
        members.start(folder, serverCores, memberOptions, partitions, nodes);
      }
      addresses =
          running.isEmpty() ? members.addresses() : running.stream().map(Address::parse).toList();
      cleanup.add(loadCores.pinThisProcess()::close);
      IntStream.rangeClosed(0, 2 * threads).forEach(i -> loops.add(new NettyLoop("stand-in-" + i)));
      cleanup.add(() -> loops.forEach(NettyLoop::close));
      run(folder, new AdminClient(loops.getLast(), new NettyNetwork(loops.getLast()), addresses));
    }
    return 0;
  }

  private void run(Path folder, AdminClient admin) throws IOException, InterruptedException {
    startNodes(nodes);
    await(admin, "all partitions serve", ClusterStatus::isServing);
    // The stand-ins' images are gigabytes. Left in the young generation, they would stall a
    // measurement.
    Thread.sleep(Duration.ofMillis(10L * nodes));
    System.gc();
    Thread.sleep(Duration.ofSeconds(1));
    await(
        admin,
        "all nodes are heard again",
        status -> status.isServing() && status.underReplicated() == 0);
    startProxies();
    lateness = new Lateness(lapses, benchings);
    Thread.sleep(Duration.ofSeconds(warmupSeconds));
    measure("Steady", () -> Thread.sleep(Duration.ofSeconds(seconds)));
    lateness = Lateness.NONE;
    if (!running.isEmpty()) {
      return;
    }
    if (lose > 0) {
      measure("Losing " + lose + " nodes of one zone", () -> loseNodes(admin));
    }
    if (add > 0) {
      measure("Adding " + add + " nodes", () -> addNodes(admin));
    }
    ClusterStatus status = status(admin);
    System.out.printf(
        "The leader, member %d, has %s resident and %,d bytes on disk, at version %,d. %,d moves have ended%n",
        status.leader(),
        members.residentMemory(status.leader()),
        Folders.bytes(folder.resolve("directory-" + status.leader())),
        status.version(),
        status.movesCompleted());
    if (killLeader) {
      measure(
          "Killing the leader",
          () -> {
            members.kill(status.leader());
            Thread.sleep(Duration.ofSeconds(3));
          });
      System.out.println(
          "  under-replicated partitions afterwards: " + status(admin).underReplicated());
    }
  }

  private void loseNodes(AdminClient admin) throws InterruptedException {
    IntStream.range(0, lose).forEach(i -> nodeNetworks.get(i * ZONES).fallSilent());
    await(
        admin,
        "all partitions take writes again",
        status ->
            status.serving() == partitions
                && status.image().nodes().stream().filter(node -> !node.alive()).count() >= lose);
    int[] mostArriving = {0};
    await(
        admin,
        "three copies of everything",
        status -> {
          mostArriving[0] = Math.max(mostArriving[0], mostArriving(status.image()));
          return status.underReplicated() == 0;
        });
    System.out.println("  most copies seen arriving at one node at once: " + mostArriving[0]);
    await(admin, "balanced", ClusterStatus::balanced);
  }

  private static int mostArriving(ClusterImage image) {
    int[] arriving = new int[image.nodes().size()];
    for (Placement placement : image.placements()) {
      placement.targets().stream()
          .filter(node -> image.node(node).alive() && placement.copyOn(node) == null)
          .forEach(node -> arriving[node]++);
    }
    return Arrays.stream(arriving).max().orElse(0);
  }

  private void addNodes(AdminClient admin) throws InterruptedException {
    long before = status(admin).movesCompleted();
    startNodes(add);
    long moves =
        await(
                    admin,
                    "balanced",
                    status -> status.image().nodes().size() == nodes + add && status.balanced())
                .movesCompleted()
            - before;
    double fairShare = 3.0 * partitions * add / (nodes - lose + add);
    System.out.printf(
        Locale.ROOT,
        "  %,d moves, which is %.2f times the new nodes' share%n",
        moves,
        moves / fairShare);
  }

  private void startNodes(int count) {
    for (int i = 0; i < count; i++) {
      int number = nodeNetworks.size();
      NettyLoop loop = loops.get(number % threads);
      TappedNetwork network = new TappedNetwork(new NettyNetwork(loop), meters);
      nodeNetworks.add(network);
      NodeProfile profile =
          new NodeProfile(
              name + "-node-" + number,
              "zone-" + number % ZONES,
              Address.loopback(0),
              Address.loopback(0));
      Disk disk = new Simulation(number).newDisk();
      loop.execute(() -> {
        var _ =
            new HollowNode(
                loop,
                network,
                disk,
                addresses,
                profile,
                logs,
                partitionMib << 20,
                new HollowNode.Uploads(uploads, endpoints),
                () -> lateness);
      });
    }
  }

  private void startProxies() {
    AtomicLong acknowledged = new AtomicLong();
    for (int i = 0; i < proxies; i++) {
      NettyLoop loop = loops.get(threads + i % threads);
      Address bolt = new Address(name + "-" + i, 0);
      loop.execute(() -> {
        ProxySession session =
            new ProxySession(
                loop,
                new TappedNetwork(new NettyNetwork(loop), meters),
                addresses,
                bolt,
                () -> Long.MAX_VALUE);
        new StandInProxy(
                loop, session, meters, logs, acknowledged, reads / proxies, writes / proxies)
            .start();
      });
    }
  }

  private void measure(String title, Phase phase) throws IOException, InterruptedException {
    System.out.println(title);
    meters.take(1);
    long[] cpuBefore = members.cpuNanos();
    long[] loopBefore = members.loopCpuNanos();
    long collectingBefore = collectingMillis();
    long startNanos = System.nanoTime();
    phase.run();
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    long[] cpuAfter = members.cpuNanos();
    long[] loopAfter = members.loopCpuNanos();
    System.out.println(meters.take(elapsedNanos / 1e9));
    if (running.isEmpty()) {
      System.out.println("  cores by member: " + cores(cpuBefore, cpuAfter, elapsedNanos));
      System.out.println("  of those, on its loop: " + cores(loopBefore, loopAfter, elapsedNanos));
    }
    System.out.println(
        "  the stand-ins' own collector took " + (collectingMillis() - collectingBefore) + " ms");
    failure.getNow(null);
  }

  private static List<String> cores(long[] beforeNanos, long[] afterNanos, double elapsedNanos) {
    return IntStream.range(0, afterNanos.length)
        .mapToObj(i ->
            String.format(
                Locale.ROOT, "%.3f", Math.max(0, afterNanos[i] - beforeNanos[i]) / elapsedNanos))
        .toList();
  }

  private static long collectingMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  private ClusterStatus status(AdminClient admin) {
    return admin.status(PATIENCE).applyToEither(failure, status -> status).join();
  }

  private ClusterStatus await(AdminClient admin, String what, Predicate<ClusterStatus> condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    ClusterStatus status = status(admin);
    for (; !condition.test(status); status = status(admin)) {
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        throw new IllegalStateException("not within " + PATIENCE + ": " + what);
      }
      Thread.sleep(200);
    }
    System.out.printf(
        Locale.ROOT, "  after %.1f s: %s%n", (System.nanoTime() - startNanos) / 1e9, what);
    return status;
  }
}
