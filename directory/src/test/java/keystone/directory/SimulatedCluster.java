package keystone.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import keystone.directory.client.AdminClient;
import keystone.directory.client.ProxySession;
import keystone.directory.consensus.HostSteal;
import keystone.directory.consensus.MemoryLogGroup;
import keystone.directory.consensus.ReplicatedLog;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.runtime.Loop;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.Standstill;

/** Three members, with stand-in nodes and real clients, in one simulation. */
final class SimulatedCluster {
  static final Duration LIMIT = Duration.ofMinutes(2);
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(200);

  final Simulation simulation;
  final MemoryLogGroup group = new MemoryLogGroup(3);
  final List<Address> members =
      List.of(new Address("d0", 1), new Address("d1", 1), new Address("d2", 1));

  /** What each member's host withholds. */
  final int[] stolenPercents = new int[3];

  /** The members that count it themselves instead, by position. */
  final Map<Integer, StolenTime> stolenTimes = new TreeMap<>();

  private final ClusterShape shape;
  private final Map<String, SimProcess> processes = new TreeMap<>();
  private final Map<String, SimDisk> disks = new HashMap<>();
  private final Map<String, StandInNode> nodes = new TreeMap<>();
  private final Map<Integer, DirectoryCore> cores = new TreeMap<>();
  private final Map<Integer, ReplicatedLog> logs = new TreeMap<>();
  private final AdminClient admin;

  /** That of the processes which start from now on. */
  Levels build;

  /** Starts one node, named n0, n1 and so on, for each zone given, and waits until all serve. */
  SimulatedCluster(long seed, int partitions, String... zones) {
    this(Levels.OF_THIS_BUILD, seed, partitions, zones);
  }

  SimulatedCluster(Levels build, long seed, int partitions, String... zones) {
    this.build = build;
    simulation = new Simulation(seed);
    shape = new ClusterShape(partitions, zones.length);
    for (int position = 0; position < 3; position++) {
      startMember(position);
    }
    for (int i = 0; i < zones.length; i++) {
      startNode("n" + i, zones[i]);
    }
    SimProcess process = simulation.newProcess("admin", new Levels(build.oldest(), Level.NEWEST));
    admin = new AdminClient(process, process, members);
    await(ClusterStatus::isServing);
  }

  static SimulatedCluster ofNodes(int partitions, int nodes) {
    return new SimulatedCluster(
        1, partitions, Collections.nCopies(nodes, "").toArray(String[]::new));
  }

  void startMember(int position) {
    startMember(position, 0);
  }

  void startMember(int position, long clockErrorMillis) {
    SimProcess process = spawn("d" + position);
    process.setClockError(clockErrorMillis);
    ReplicatedLog log =
        group.join(position, process, () -> process.isAlive() && !process.isPaused());
    logs.put(position, log);
    cores.put(
        position,
        DirectoryCore.start(process, process, members, log, position, shape, stealOf(position)));
  }

  private HostSteal stealOf(int position) {
    return new HostSteal() {
      @Override
      public int sufferedPercent() {
        StolenTime counted = stolenTimes.get(position);
        return counted == null ? stolenPercents[position] : counted.sufferedPercent();
      }

      @Override
      public int expectedPercent() {
        StolenTime counted = stolenTimes.get(position);
        return counted == null ? stolenPercents[position] : counted.expectedPercent();
      }
    };
  }

  StandInNode startNode(String name, String zone) {
    SimProcess process = spawn(name);
    StandInNode node = new StandInNode(process, process, disk(name), members, name, zone);
    nodes.put(name, node);
    repeat(process, node);
    return node;
  }

  private static void repeat(Loop loop, StandInNode node) {
    loop.schedule(
        REPEAT_NANOS,
        () -> {
          node.repeat();
          repeat(loop, node);
        });
  }

  ProxySession startProxy(String name, LongSupplier oldestSnapshot) {
    SimProcess process = spawn(name);
    return new ProxySession(process, process, members, new Address(name, 7687), oldestSnapshot);
  }

  /** Starts a process, and kills any earlier one of its name. */
  SimProcess spawn(String name) {
    SimProcess process = simulation.newProcess(name, build);
    SimProcess old = processes.put(name, process);
    if (old != null) {
      old.kill();
    }
    return process;
  }

  SimProcess process(String name) {
    return requireNonNull(processes.get(name));
  }

  SimDisk disk(String name) {
    return disks.computeIfAbsent(name, _ -> simulation.newDisk());
  }

  void setDisk(String name, SimDisk disk) {
    disks.put(name, disk);
  }

  void wipe(String name) {
    disks.remove(name);
  }

  StandInNode node(String name) {
    return requireNonNull(nodes.get(name));
  }

  Collection<StandInNode> nodes() {
    return nodes.values();
  }

  DirectoryCore core(int position) {
    return requireNonNull(cores.get(position));
  }

  ReplicatedLog log(int position) {
    return requireNonNull(logs.get(position));
  }

  /** Why the directory does not serve. It fails if it does. */
  Standstill standstill() {
    assertThatThrownBy(() -> simulation.await(admin.status(Duration.ofSeconds(2)), LIMIT))
        .hasMessageContaining("no leader");
    return requireNonNull(admin.standstill());
  }

  Collection<DirectoryCore> cores() {
    return cores.values();
  }

  /** The image of the member that has applied the most. */
  ClusterImage image() {
    return Collections.max(cores.values(), Comparator.comparingLong(core -> core.state().version()))
        .state()
        .image();
  }

  int id(String name) {
    return requireNonNull(image().nodeNamed(name)).id();
  }

  ClusterStatus call(AdminCommand command) {
    return simulation.await(admin.call(command, LIMIT), LIMIT);
  }

  ClusterStatus status() {
    return call(new AdminCommand.Status());
  }

  ClusterStatus await(Predicate<ClusterStatus> condition) {
    long endNanos = simulation.nowNanos() + LIMIT.toNanos();
    for (ClusterStatus status = status(); ; status = status()) {
      if (condition.test(status)) {
        return status;
      }
      assertThat(simulation.nowNanos())
          .as("the time when the condition still failed")
          .isLessThan(endNanos);
      runMillis(100);
    }
  }

  /** Waits for a client's callback. */
  <T> T ask(Consumer<Consumer<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    call.accept(result::complete);
    return simulation.await(result, LIMIT);
  }

  void runMillis(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }
}
