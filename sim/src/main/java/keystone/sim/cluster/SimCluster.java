package keystone.sim.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.cache.DiskCache;
import keystone.blob.schedule.BlobScheduler;
import keystone.directory.ClusterShape;
import keystone.directory.DirectoryCore;
import keystone.directory.client.AdminClient;
import keystone.directory.consensus.MemoryLogGroup;
import keystone.directory.consensus.ReplicatedLog;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.node.StorageNode;
import keystone.node.read.CoreLoad;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.TransactionLimits;
import keystone.runtime.Loop;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.fault.Fault;
import keystone.simkit.SimDisk;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.read.ReadLimits;
import keystone.store.segment.CopyLimits;
import keystone.store.segment.SegmentLimits;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeProfile;

/** The real directory, storage and proxy cores on simulated machines. Only Raft is a model. */
public final class SimCluster {
  public static final int READ_PORT = 2;

  /** The two builds of an upgrade. They run this same code, and differ only in their levels. */
  public static final Levels OLD_BUILD = new Levels(Level.NEWEST - 1, Level.NEWEST - 1);

  public static final Levels NEW_BUILD = new Levels(Level.NEWEST - 1, Level.NEWEST);

  private static final int MEMBERS = 3;
  private static final long DISK_DELAY_NANOS = MILLISECONDS.toNanos(3);

  /** In half of the scenarios, so that purges, sweeps and scrubs meet every fault. */
  private static final Duration ERASE_WITHIN = Duration.ofSeconds(12);

  /** Under faults, one proxy sends a change or two in each round, so that parts meet them too. */
  private static final String PROXY_OF_SMALL_ROUNDS = "proxy-1";

  private static final long SMALL_ROUND_BYTES = 150;
  private static final long BLOB_DELAY_NANOS = MILLISECONDS.toNanos(60);
  private static final long DISK_CACHE_BYTES = 64 << 10;
  private static final long RESTART_NANOS = MILLISECONDS.toNanos(500);
  private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(30);

  private final Simulation simulation;
  private final Scenario scenario;
  private NodeSettings nodeSettings;
  private final Observer observer;
  private final List<Address> directory =
      IntStream.range(0, MEMBERS).mapToObj(i -> new Address("directory-" + i, 1)).toList();
  private final MemoryLogGroup consensus;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Machine> storage = new ArrayList<>();
  private final Map<String, Booted> booted = new HashMap<>();
  private final Map<String, SimDisk> cacheDisks = new HashMap<>();
  private final Set<Machine> misconfigured = new HashSet<>();
  private MemoryBlobStore blobs;
  private final AdminClient operator;
  private CompletableFuture<?> lastOrder = CompletableFuture.completedFuture(true);
  private double blobErrorRate;
  private int proxyLoops = 1;
  private UnaryOperator<BlobStore> bucketView = UnaryOperator.identity();
  private BiFunction<BlobStore, Loop, Store> stores =
      (bucket, loop) -> new Store(bucket, storeSettings(), loop);

  private record Booted(SimProcess process, StorageNode node) {}

  public SimCluster(
      Simulation simulation,
      Scenario scenario,
      NodeSettings nodeSettings,
      Observer observer,
      BiConsumer<SimProcess, Database> onProxy) {
    this.simulation = simulation;
    this.scenario = scenario;
    this.nodeSettings = nodeSettings;
    this.observer = observer;
    consensus = new MemoryLogGroup(MEMBERS, (entry, version) -> observer.onEntry(version, entry));
    consensus.setLossShares(
        at -> simulation.network().uplink(directory.get(at).host()).packetLoss());
    consensus.setDelays(at -> simulation.network().uplink(directory.get(at).host()).delayNanos());
    SimProcess outside = simulation.newProcess("operator", NEW_BUILD);
    blobs = new MemoryBlobStore(outside, outside::epochMillis);
    observer.watchObjects(blobs::names);
    operator = new AdminClient(outside, outside, directory);
    for (int i = 0; i < MEMBERS; i++) {
      int position = i;
      machines.add(
          new Machine(
              simulation,
              "directory-" + i,
              scenario.zoneOf(i),
              (machine, process) -> bootDirectory(machine, position, process)));
    }
    for (int i = 0; i < scenario.storageNodes(); i++) {
      storage.add(new Machine(simulation, "storage-" + i, scenario.zoneOf(i), this::bootStorage));
    }
    machines.addAll(storage);
    for (int i = 0; i < scenario.proxies(); i++) {
      machines.add(
          new Machine(
              simulation,
              "proxy-" + i,
              "",
              (machine, process) -> bootProxy(machine, process, onProxy)));
    }
    if (scenario.faults().contains(Fault.UPGRADE)) {
      machines.forEach(machine -> machine.install(OLD_BUILD));
    }
    observer.watchLevels(() -> machines.stream().flatMap(machine -> machine.level().stream()));
  }

  public List<Machine> machines() {
    return machines;
  }

  public List<Address> directoryAddresses() {
    return directory;
  }

  /** The directory's members, with the leader first if there is one. */
  public List<Machine> membersFromLeader() {
    List<Machine> members = new ArrayList<>(machines.subList(0, MEMBERS));
    Collections.rotate(members, -consensus.leader());
    return members;
  }

  public MemoryBlobStore bucket() {
    return blobs;
  }

  /** Gives it a bucket that other clusters may use too. Call it before the nodes start. */
  public void useBucket(MemoryBlobStore shared) {
    blobs = shared;
    observer.watchObjects(shared::names);
  }

  public MemoryLogGroup consensus() {
    return consensus;
  }

  public List<Machine> proxies() {
    return machines.subList(MEMBERS + storage.size(), machines.size());
  }

  public List<Machine> storage() {
    return storage;
  }

  /** Loses all that passes between these machines and the others, until cuts are healed. */
  public void cutOff(List<Machine> group) {
    for (Machine other : machines) {
      for (Machine inside : group.contains(other) ? List.<Machine>of() : group) {
        simulation.network().cut(inside.name(), other.name());
        simulation.network().cut(other.name(), inside.name());
      }
    }
  }

  /** The machines of this one's zone, or it alone if it is in none. */
  public List<Machine> zoneOf(Machine machine) {
    return machine.zone().isEmpty()
        ? List.of(machine)
        : machines.stream().filter(other -> other.zone().equals(machine.zone())).toList();
  }

  /** For the storage nodes that start from now on. */
  public void setStores(BiFunction<BlobStore, Loop, Store> stores) {
    this.stores = stores;
  }

  /** Sets what the storage nodes that start from now on reach the bucket through. */
  public void setBucketView(UnaryOperator<BlobStore> view) {
    bucketView = view;
  }

  /** Gives each proxy that starts from now on this many proxyLoops, which share its connections. */
  public void setLoopsPerProxy(int count) {
    proxyLoops = count;
  }

  public void setBlobErrorRate(double rate) {
    blobErrorRate = rate;
  }

  /** Restarts a node with the cluster's bucket, or else with an empty one. */
  public void restartWithBucket(Machine node, boolean right) {
    var _ = right ? misconfigured.remove(node) : misconfigured.add(node);
    node.kill();
    node.start();
  }

  /** Gives the directory a command, once it has answered the one before. */
  public void order(AdminCommand command) {
    lastOrder =
        lastOrder.handle((_, _) -> true).thenCompose(_ -> operator.call(command, ORDER_TIMEOUT));
  }

  /** The same, unless it has yet to answer the one before. */
  public void orderIfIdle(AdminCommand command) {
    if (lastOrder.isDone()) {
      order(command);
    }
  }

  /** Ends whatever faults that overlapped have left behind. */
  public void calm() {
    simulation.network().healCuts();
    simulation.network().setWeather(SimNetwork.Weather.CALM);
    blobErrorRate = 0;
    order(new AdminCommand.Churn(0));
    order(new AdminCommand.Maintain(""));
    storage.forEach(node -> order(new AdminCommand.Drain(node.name(), false)));
    machines.forEach(Machine::resume);
    machines.forEach(Machine::start);
  }

  public boolean isFullyReplicated() {
    ClusterImage image = observer.image();
    return image.partitionCount() > 0
        && image.placements().stream()
            .allMatch(placement -> image.liveCopies(placement) >= 3 && image.isSettled(placement));
  }

  /** Whether each in-sync set names a copy whose very process still runs. */
  public boolean everyPartitionHasARunningCopy() {
    return observer.image().placements().stream()
        .allMatch(placement -> placement.inSync().stream().anyMatch(this::runs));
  }

  public boolean everyCopyRuns() {
    return observer.image().placements().stream()
        .allMatch(placement -> placement.inSync().stream().allMatch(this::runs));
  }

  private boolean runs(CopyId copy) {
    ClusterImage image = observer.image();
    Booted last = booted.get(image.node(copy.node()).name());
    return last != null
        && last.process.isAlive()
        && last.node.replicas().process() == image.process(copy);
  }

  /** Counts the node's starts, as the directory knows them. */
  public int incarnation(Machine node) {
    NodeInfo info = observer.image().nodeNamed(node.name());
    return info == null ? 0 : info.incarnation();
  }

  /**
   * Whether a later start of the node has registered, and no partition counts on an earlier one.
   */
  public boolean isRepairedSince(Machine node, int incarnation) {
    return incarnation(node) > incarnation && isFullyReplicated();
  }

  private void bootDirectory(Machine machine, int position, SimProcess process) {
    ReplicatedLog log = consensus.join(position, process, () -> reachesAnotherMember(process));
    ClusterShape shape = new ClusterShape(scenario.partitions(), scenario.storageNodes());
    machine.onStop(
        DirectoryCore.start(process, process, directory, log, position, shape)::handOver);
  }

  /** The syncs of the logs of the storage nodes' latest processes. */
  public long syncCount() {
    return booted.values().stream().mapToLong(last -> last.node.syncCount()).sum();
  }

  /** How often those processes have asked a partition whether it has work. */
  public long lookCount() {
    return booted.values().stream()
        .mapToLong(last -> last.node.replicas().agendas().lookCount())
        .sum();
  }

  private boolean reachesAnotherMember(SimProcess member) {
    return member.isAlive()
        && !member.isPaused()
        && directory.stream()
            .map(Address::host)
            .anyMatch(other ->
                !other.equals(member.name()) && !simulation.network().isCut(member.name(), other));
  }

  private void bootStorage(Machine machine, SimProcess process) {
    MemoryBlobStore bucket = misconfigured.contains(machine) ? new MemoryBlobStore(process) : blobs;
    BlobStore direct =
        new UnreliableBlobStore(
            bucket.through(
                task -> process.schedule(process.random().nextLong(BLOB_DELAY_NANOS), task)),
            () -> blobErrorRate,
            process.random());
    BlobStore viewed = bucketView.apply(direct);
    BlobStore reachable = scenario.cold() ? withTiers(viewed, machine, process) : viewed;
    Store store = stores.apply(reachable, process);
    StorageNode.Host host =
        new StorageNode.Host(
            process,
            process,
            machine.disk(),
            process.newWorker(DISK_DELAY_NANOS, machine::syncNanos),
            reachable,
            store,
            scenario.faults().isEmpty() ? CoreLoad.Meter.IDLE : busyAtTimes(process),
            _ -> restartLater(machine));
    NodeProfile profile =
        new NodeProfile(
            machine.name(),
            machine.zone(),
            new Address(machine.name(), 1),
            new Address(machine.name(), READ_PORT));
    try {
      StorageNode node = new StorageNode(host, profile, directory, nodeSettings);
      process.listen(profile.readAddress(), node.newReadService(process, process));
      node.start(profile.coreAddress());
      machine.onStop(node::handOver);
      booted.put(machine.name(), new Booted(process, node));
      observer.started(process, node, machine.disk());
    } catch (IOException _) {
      restartLater(machine);
    }
  }

  /** Full for one second in four, so that short reads move between a node's two addresses. */
  private static CoreLoad.Meter busyAtTimes(Loop loop) {
    long second = Duration.ofSeconds(1).toNanos();
    return new CoreLoad.Meter(
        () -> {
          long nanos = loop.nowNanos();
          return Math.floorDiv(nanos, 4 * second) * second
              + Math.min(Math.floorMod(nanos, 4 * second), second);
        },
        () -> 0);
  }

  /** The scheduler and, in half of all starts, a tiny disk cache that the last stop has damaged. */
  private BlobStore withTiers(BlobStore direct, Machine machine, SimProcess process) {
    BlobStore scheduled = new BlobScheduler(direct, process);
    if (process.random().nextBoolean()) {
      return scheduled;
    }
    SimDisk disk = cacheDisks.computeIfAbsent(machine.name(), _ -> simulation.newDisk());
    disk.losePower();
    disk.corrupt();
    return new DiskCache(
        scheduled, disk, DISK_CACHE_BYTES, process, process.newWorker(DISK_DELAY_NANOS));
  }

  /**
   * Limits so small that a few edges make long lists, column copies, chunked replies, evictions and
   * merges of many jobs.
   */
  private StoreSettings storeSettings() {
    return new StoreSettings(
            scenario.cold() ? 4 << 10 : 64 << 20,
            new SegmentLimits(128, 4, 6, 256, 2)
                .withCopies(new CopyLimits(0, 8 << 10, scenario.partitions() % 2 == 0 ? 8 : 0.5))
                .withJobBytes(scenario.partitions() % 3 == 0 ? 1 << 20 : 512),
            new ReadLimits(16, 256, 4 << 10))
        .withEraseWithin(timeForPurges(scenario));
  }

  public static Duration timeForPurges(Scenario scenario) {
    return scenario.partitions() % 2 == 1
        ? ERASE_WITHIN
        : Duration.ofDays(StoreSettings.DEFAULT_ERASE_DAYS);
  }

  /** The storage nodes that start from now on are given these flags. */
  public void setHistoryFlags(HistorySettings history) {
    nodeSettings = nodeSettings.with(history);
  }

  /** A node whose disk fails stops, and its supervisor tries again. */
  private void restartLater(Machine machine) {
    machine.kill();
    simulation.schedule(RESTART_NANOS, machine::start);
  }

  private void bootProxy(
      Machine machine, SimProcess process, BiConsumer<SimProcess, Database> onLoop) {
    TransactionLimits limits =
        machine.name().equals(PROXY_OF_SMALL_ROUNDS) && !scenario.faults().isEmpty()
            ? TransactionLimits.DEFAULT.withRoundBytes(SMALL_ROUND_BYTES)
            : TransactionLimits.DEFAULT;
    ProxyCore core =
        new ProxyCore(process, process, directory, new Address(process.name(), 1), limits);
    machine.onStop(() -> core.handOver(() -> true));
    Network network = process.newBatchingNetwork();
    List<ProxyLoop> made =
        Stream.generate(() -> core.newLoop(process, network)).limit(proxyLoops).toList();
    made.getLast().startBackgroundJobs();
    made.forEach(proxyLoop -> onLoop.accept(process, proxyLoop));
  }
}
