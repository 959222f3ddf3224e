package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.lease.Markers;
import keystone.directory.ClusterShape;
import keystone.directory.DirectoryCore;
import keystone.directory.client.AdminClient;
import keystone.directory.consensus.MemoryLogGroup;
import keystone.directory.state.NotedObject;
import keystone.node.read.CoreLoad;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.Placement;
import keystone.wire.directory.UploadBarrier;
import keystone.wire.storage.NodeStatus;
import org.jspecify.annotations.Nullable;

/** Real storage nodes and a real directory, in a simulation. */
final class SimCluster {
  static final List<Address> DIRECTORY = List.of(new Address("directory", 1));
  static final Duration PATIENCE = Duration.ofMinutes(2);

  final Simulation simulation;
  final SimProcess directoryProcess;
  final MemoryBlobStore blobs = new MemoryBlobStore(Runnable::run);
  final List<Machine> machines = new ArrayList<>();
  StoreSettings storeSettings = StoreSettings.defaults();
  private final NodeSettings settings;
  private final DirectoryCore directory;
  private final AdminClient admin;
  private int clients;
  private long loggedBytes;

  /** A machine, with the latest process that was started on it. */
  final class Machine {
    final String name;
    String zone = "";
    SimDisk disk = simulation.newDisk();
    SimProcess process;
    StorageNode node;
    @Nullable Store store;
    long diskDelayNanos;
    boolean blobsReachable = true;
    MemoryBlobStore bucket = blobs;
    BiFunction<BlobStore, SimProcess, BlobStore> blobLayers = (inner, _) -> inner;
    @Nullable Exception failure;

    Machine(String name) {
      this.name = name;
      process = simulation.newProcess(name);
      node = boot();
    }

    void restart() {
      process.kill();
      failure = null;
      process = simulation.newProcess(name);
      node = boot();
    }

    void losePower() {
      process.kill();
      disk.losePower();
    }

    private StorageNode boot() {
      SimProcess run = process;
      Executor diskThread = run.newWorker(MILLISECONDS.toNanos(2));
      Executor blobThread = run.newWorker(MILLISECONDS.toNanos(3));
      BlobStore view =
          blobLayers.apply(bucket.through(task -> whenBlobsReachable(run, blobThread, task)), run);
      NodeProfile profile = new NodeProfile(name, zone, new Address(name, 1), new Address(name, 2));
      store = new Store(view, storeSettings, run);
      StorageNode.Host host =
          new StorageNode.Host(
              run,
              run,
              disk,
              task -> run.schedule(diskDelayNanos, () -> diskThread.execute(task)),
              view,
              store,
              CoreLoad.Meter.IDLE,
              cause -> {
                failure = cause;
                run.kill();
              });
      try {
        StorageNode started = new StorageNode(host, profile, DIRECTORY, settings);
        started.replicas().agendas().checkSleepers();
        run.listen(profile.readAddress(), started.newReadService(run, run));
        started.start(profile.coreAddress());
        return started;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void whenBlobsReachable(SimProcess run, Executor blobThread, Runnable task) {
      if (blobsReachable) {
        blobThread.execute(task);
      } else {
        run.schedule(MILLISECONDS.toNanos(100), () -> whenBlobsReachable(run, blobThread, task));
      }
    }
  }

  SimCluster(long seed, int nodes, int partitions, NodeSettings settings) {
    this(seed, nodes, partitions, settings, _ -> {});
    settle();
    while (!machines.stream().allMatch(machine -> bucketOf(machine.node).proven())) {
      runFor(10);
    }
  }

  /** Does not wait for the cluster to form. The machines can be changed before they have run. */
  SimCluster(
      long seed, int nodes, int partitions, NodeSettings settings, Consumer<List<Machine>> setUp) {
    this.simulation = new Simulation(seed);
    this.settings = settings;
    SimProcess process = simulation.newProcess("directory");
    directoryProcess = process;
    directory =
        DirectoryCore.start(
            process,
            process,
            DIRECTORY,
            new MemoryLogGroup(1, (entry, _) -> loggedBytes += entry.length)
                .join(0, process, () -> true),
            0,
            new ClusterShape(partitions, nodes));
    admin = new AdminClient(process, process, DIRECTORY);
    for (int i = 0; i < nodes; i++) {
      addMachine();
    }
    setUp.accept(machines);
  }

  SimCluster(long seed, int nodes, int partitions) {
    this(seed, nodes, partitions, NodeSettings.tiny());
  }

  Machine addMachine() {
    machines.add(new Machine("storage-" + machines.size()));
    return machines.getLast();
  }

  TestClient newClient() {
    TestClient client = new TestClient(simulation, simulation.newProcess("client-" + clients++));
    simulation.runUntil(client::isReady, PATIENCE);
    return client;
  }

  /** The names of the bucket's segments and index files. */
  List<String> objects() {
    return blobs.names().stream().filter(name -> !Markers.isMarkerOrVote(name)).toList();
  }

  NodeStatus.Bucket bucketOf(StorageNode node) {
    return simulation.await(node.status(), PATIENCE).bucket();
  }

  ClusterImage image() {
    return directory.state().image();
  }

  List<UploadBarrier> barriers() {
    return directory.state().barriers().all();
  }

  /** As in the directory of an earlier release. */
  void forgetLogPositions() {
    directory.state().logPositions().prune(List.of(), List.of());
  }

  /** As that directory's log would show them, however many there are. */
  void rememberCommits(List<Long> versions) {
    versions.forEach(directory.state().recentCommits()::noteFinished);
  }

  void forgetRecentCommits() {
    directory.state().recentCommits().forgetThrough(directoryVersion());
  }

  /** Of all the directory's entries so far. */
  long loggedBytes() {
    return loggedBytes;
  }

  List<String> notedNewestObjects() {
    return directory.state().newestObjects().stream().map(NotedObject::name).toList();
  }

  long directoryVersion() {
    return directory.state().version();
  }

  Machine machineOf(CopyId copy) {
    String name = image().node(copy.node()).name();
    return machines.stream().filter(machine -> machine.name.equals(name)).findFirst().orElseThrow();
  }

  Machine primaryOf(int partition) {
    return machineOf(image().placement(partition).primary());
  }

  /**
   * Starts to move a partition from its primary to a node without a copy, and returns that node.
   */
  Machine movePrimaryToASpare(int partition) {
    Machine spare =
        machines.stream()
            .filter(machine -> machine.node.replicas().get(partition).copy() == null)
            .findFirst()
            .orElseThrow();
    admin(new AdminCommand.Move(partition, primaryOf(partition).name, spare.name));
    return spare;
  }

  Machine backupOf(int partition, int which) {
    return machineOf(image().placement(partition).inSync().get(1 + which));
  }

  void admin(AdminCommand command) {
    simulation.await(admin.call(command, PATIENCE), PATIENCE);
  }

  /** As {@code take-bucket} does, for the first time. */
  void takeBucket() {
    new Markers(blobs, image().clusterId()).write(image().ownerRecord().takenOver(1, 9));
    admin(new AdminCommand.TakeBucket(1, 9));
  }

  /** Returns a list that gathers the messages of one kind from now on. It replaces any tap. */
  <T extends Message> List<T> gather(Class<T> kind) {
    List<T> gathered = new ArrayList<>();
    simulation
        .network()
        .setTap((_, _, sent) -> !kind.isInstance(sent) || gathered.add(kind.cast(sent)));
    return gathered;
  }

  /** A test that holds these back keeps the directory from benching anyone. */
  static boolean complains(Message message) {
    return message instanceof Heartbeat heartbeat && !heartbeat.complaints().isEmpty();
  }

  void runFor(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  /** Runs until every partition has its full set of running replicas, with equal logs. */
  void settle() {
    for (long waitedMillis = 0; !isSettled(); waitedMillis += 50) {
      assertThat(waitedMillis)
          .as("time to settle from %s", waitedMillis < PATIENCE.toMillis() ? "" : image())
          .isLessThan(PATIENCE.toMillis());
      runFor(50);
    }
  }

  /** By its log, since a backup may not have applied all of that (P18). */
  private static boolean hasUndecided(Copy copy) {
    long from = copy.marks().latest(copy.log().lastIndex(), Long.MAX_VALUE).pendingFromIndex();
    return !copy.log().undecided(from).isEmpty();
  }

  private boolean isSettled() {
    ClusterImage image = image();
    return image.partitionCount() > 0
        && IntStream.range(0, image.partitionCount())
            .allMatch(partition -> isSettled(image, image.placement(partition)));
  }

  private boolean isSettled(ClusterImage image, Placement placement) {
    List<Long> ends = new ArrayList<>();
    for (CopyId id : placement.inSync()) {
      Machine machine = machineOf(id);
      if (!machine.process.isAlive() || machine.node.replicas().process() != image.process(id)) {
        return false;
      }
      Copy copy = machine.node.replicas().get(placement.partition()).copy();
      if (copy == null || copy.log().lastTerm() != placement.term() || hasUndecided(copy)) {
        return false;
      }
      ends.add(copy.log().lastIndex());
    }
    return image.isSettled(placement) && ends.stream().distinct().count() == 1;
  }
}
