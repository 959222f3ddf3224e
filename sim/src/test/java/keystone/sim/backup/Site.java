package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.ImportRequest;
import keystone.bulk.Progress;
import keystone.bulk.backup.Backup;
import keystone.bulk.backup.BucketBackup;
import keystone.bulk.backup.FollowedCluster;
import keystone.bulk.backup.Follower;
import keystone.bulk.backup.HistoryRestore;
import keystone.bulk.backup.PinnedGraph;
import keystone.bulk.backup.PointChoice;
import keystone.bulk.backup.Restore;
import keystone.bulk.cluster.BucketTakeover;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.crew.Share;
import keystone.bulk.export.Exporter;
import keystone.bulk.load.Importer;
import keystone.bulk.mapping.ColumnOptions;
import keystone.bulk.mapping.VertexFiles;
import keystone.bulk.table.ReadOptions;
import keystone.directory.admission.StoredLog;
import keystone.directory.client.AdminClient;
import keystone.directory.client.HistoryClient;
import keystone.directory.client.HistoryErasure;
import keystone.model.catalog.Catalog;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.node.history.Rebuild;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.node.upkeep.ErasurePoll;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.proxy.upkeep.LastLabelExpiry;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.cluster.Statements;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.StoreSettings;
import keystone.store.history.RestorePoint;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.FollowerStatus;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.SessionCommand;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import keystone.wire.storage.BucketResidue;
import keystone.wire.storage.ReadReply;

/** One cluster of an {@link Estate}, with what its operator can do to it. */
final class Site {
  /** The address of every follower's bucket. */
  static final String COPY = "far/copy";

  private static final NodeSettings SETTINGS =
      NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), null));
  private static final int PARTITIONS = 2;
  private static final int PATIENCE_SECONDS = 300;

  final MemoryBlobStore bucket;
  private final Estate estate;

  /** A command is of the release after the cluster's, if there is one. */
  private final Levels ofCommands;

  private final Simulation simulation;
  private final Observer observer = Observer.withoutChecks();
  private final List<Statements> proxies = new ArrayList<>();
  private final SimCluster cluster;
  private final SimProcess watcher;
  private final HistoryClient directory;
  private int commands;

  Site(Estate estate, long seed, MemoryBlobStore bucket) {
    this(estate, seed, bucket, SETTINGS.history());
  }

  Site(Estate estate, long seed, MemoryBlobStore bucket, HistorySettings history) {
    this(estate, seed, bucket, history, Levels.OF_THIS_BUILD);
  }

  private Site(
      Estate estate, long seed, MemoryBlobStore bucket, HistorySettings history, Levels build) {
    this.ofCommands = new Levels(build.oldest(), Math.min(build.newest() + 1, Level.NEWEST));
    this.estate = estate;
    this.bucket = bucket;
    simulation = estate.newSimulation(seed);
    cluster =
        new SimCluster(
            simulation,
            new Scenario(3, 0, PARTITIONS, 1, false, List.of()),
            SETTINGS.with(history),
            observer,
            (process, database) -> proxies.add(new Statements(process, database)));
    cluster.useBucket(bucket);
    watcher = simulation.newProcess("watcher", ofCommands);
    directory = new HistoryClient(watcher, watcher, cluster.directoryAddresses(), () -> 0);
    cluster.machines().forEach(machine -> machine.restartAs(build));
    until(this::isWhole);
  }

  /** One whose upgrade never begins. */
  static Site ofLevel(Level level, Estate estate, long seed, MemoryBlobStore bucket) {
    Levels build = new Levels(level.number(), level.number());
    return new Site(estate, seed, bucket, SETTINGS.history(), build);
  }

  long id() {
    return observer.image().clusterId();
  }

  int ownerEpoch() {
    return observer.image().ownerRecord().ownerEpoch();
  }

  Catalog catalog() {
    return observer.image().catalog();
  }

  HistoryState history() {
    CompletableFuture<HistoryReply> reply =
        Fiber.submit(watcher, () -> HistoryClient.repeat(directory::look, _ -> true, () -> {}));
    until(reply::isDone);
    return reply.join().state();
  }

  void start(String statement) {
    Statements proxy = proxies.getFirst();
    proxy.start(() -> proxy.run(statement, Map.of()));
  }

  /** As a staged delete does first. */
  void lockVertex(long digest) {
    command(session ->
        session.call(
            cluster -> cluster.change(new SessionCommand.CloseVertices(7, List.of(digest)))));
  }

  void killProxy() {
    cluster.proxies().getFirst().kill();
  }

  /** Returns the first column. */
  List<Object> run(String statement) {
    Statements proxy = proxies.getFirst();
    CompletableFuture<List<Object>> rows =
        Fiber.submit(proxy.process(), () -> proxy.run(statement, Map.of()));
    until(rows::isDone);
    return rows.join();
  }

  /** Every call has the same idempotency key. */
  CompletableFuture<Boolean> startKeyed(String statement) {
    Statements proxy = proxies.getFirst();
    TransactionOptions options =
        new TransactionOptions(
            false, TransactionOptions.DEFAULT_TIMEOUT, Map.of("idempotencyKey", "k"));
    return Fiber.submit(
        proxy.process(),
        () -> {
          try (Transaction transaction = proxy.database().begin(options)) {
            transaction.runAndCommit(transaction.prepare(statement), new HashMap<>(), _ -> {});
            return true;
          }
        });
  }

  /** Restarts every machine with this build, and leaves the level. */
  void upgrade() {
    cluster.machines().forEach(machine -> machine.restartAs(Levels.OF_THIS_BUILD));
  }

  List<String> objectsInUse() {
    return pinnedObjects(_ -> true);
  }

  /** A cache may still hold what the bucket has lost. */
  List<String> missingObjects() {
    return pinnedObjects(name -> bucket.list(name).join().isEmpty());
  }

  private List<String> pinnedObjects(Predicate<String> whilePinned) {
    return command(session ->
        PinnedGraph.read(
            session,
            Progress.SILENT,
            graph ->
                graph.manifests().stream()
                    .flatMap(each -> each.objectNames().stream())
                    .filter(whilePinned)
                    .toList()));
  }

  BucketBackup.Result backUp(BlobStore target, String name, int workers, int keep) {
    return command(session ->
        BucketBackup.of(session, bucket, target, Progress.SILENT)
            .run(name, new BucketBackup.Share(0, workers), keep));
  }

  /** Starts a follower, which ends once it has caught up. */
  void follow(BlobStore target) {
    follow(target, Progress.SILENT, Follower::catchUp);
  }

  void follow(BlobStore target, Progress progress, Consumer<Follower> life) {
    follow(bucket, target, progress, life);
  }

  void follow(BlobStore source, BlobStore target, Progress progress, Consumer<Follower> life) {
    try (Follower follower = newFollower(source, target, progress)) {
      estate.command(() -> {
        follower.start();
        life.accept(follower);
        return true;
      });
    }
  }

  /** As the command's, it has a session only for moments. Call it in {@link Estate#command}. */
  Follower newFollower(BlobStore source, BlobStore target, Progress progress) {
    SimProcess process = newProcess();
    FollowedCluster.Sessions brief =
        new FollowedCluster.Sessions() {
          @Override
          public <T> T with(Function<ClusterSession, T> work) {
            List<SimProcess> started = new ArrayList<>();
            estate.meanwhile(() -> started.add(newProcess()));
            try {
              return inSession(started.getFirst(), work);
            } finally {
              estate.meanwhile(started.getFirst()::kill);
            }
          }
        };
    return new Follower(
        new FollowedCluster(
            brief,
            estate.shared(process),
            new HistoryClient(process, process, cluster.directoryAddresses(), () -> 0)),
        command(Follower::requireFit),
        new Follower.Buckets(() -> source, () -> target, COPY),
        progress);
  }

  /** Gives what puts every machine's disk back to how it is now, and runs something meanwhile. */
  Consumer<Runnable> snapshot() {
    List<SimDisk> disks = cluster.storage().stream().map(node -> node.disk().copy()).toList();
    List<StoredLog> logs =
        IntStream.range(0, cluster.directoryAddresses().size())
            .mapToObj(cluster.consensus()::folder)
            .toList();
    Runnable truth = observer.snapshot();
    return whileDown -> {
      cluster.machines().forEach(Machine::kill);
      proxies.clear();
      estate.runFor(Duration.ofSeconds(1));
      for (int at = 0; at < disks.size(); at++) {
        cluster.storage().get(at).swapDisk(disks.get(at).copy());
      }
      for (int at = 0; at < logs.size(); at++) {
        cluster.consensus().setFolder(at, logs.get(at));
      }
      truth.run();
      whileDown.run();
      cluster.machines().forEach(Machine::start);
      until(this::isWhole);
    };
  }

  /** All at once, so that none has timed anything. */
  void restartMembers() {
    cluster.membersFromLeader().forEach(Machine::kill);
    estate.runFor(Duration.ofSeconds(1));
    cluster.machines().forEach(Machine::start);
    until(this::isWhole);
  }

  void order(AdminCommand command) {
    cluster.order(command);
  }

  /** By the cluster's clocks. */
  Instant now() {
    return Instant.ofEpochMilli(watcher.epochMillis());
  }

  List<FollowerStatus> followers() {
    return command(session ->
        session.call(_ ->
            Fiber.await(
                    new AdminClient(session.loop(), session.network(), cluster.directoryAddresses())
                        .call(new AdminCommand.Status(), Duration.ofSeconds(PATIENCE_SECONDS)))
                .followers()));
  }

  /** Replaces the scheduled checkpoints with a new one, as time does. */
  void renewHistory() {
    command(session -> session.call(_ -> new HistoryErasure(session.history(), _ -> {}).renew(0)));
    until(() -> {
      HistoryState state = history();
      return state.checkpoints().stream().noneMatch(Checkpoint::isDropped)
          && state.archive().swept() >= state.archive().start();
    });
  }

  /** Imports vertices with the label Person, and no key. */
  void importPeople(Path folder, List<String> names) {
    withFiles(session -> {
      Path file = Files.createTempFile(folder, "people", ".csv");
      Files.writeString(
          file,
          ":ID,name\n"
              + names.stream().map(name -> name + "," + name + "\n").collect(Collectors.joining()));
      ImportRequest request =
          new ImportRequest(
              List.of(VertexFiles.parse("Person=" + file)),
              List.of(),
              ReadOptions.DEFAULT,
              new ColumnOptions(Map.of(), Map.of(), null),
              false,
              Share.WHOLE,
              folder,
              1,
              16 << 20);
      return Importer.run(request, new ClusterImportTarget(session), bucket, Progress.SILENT);
    });
  }

  void backUp(Path folder) {
    withFiles(session -> Backup.run(session, bucket, folder, 1, now(session), Progress.SILENT));
  }

  void restoreFrom(Path folder, BlobStore view) {
    withFiles(session ->
        Restore.readFor(session, view, folder, Progress.SILENT)
            .into(session, view, now(session), false));
  }

  void export(Path folder) {
    withFiles(session -> Exporter.run(session, folder, Exporter.Format.CSV, 1, Progress.SILENT));
  }

  private interface FileWork {
    Object run(ClusterSession session) throws IOException;
  }

  private void withFiles(FileWork work) {
    command(session -> {
      try {
        return work.run(session);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  void restoreByCopy(BlobStore source, PointChoice choice) {
    restoreByCopy(source, bucket, choice);
  }

  void restoreByCopy(BlobStore source, BlobStore view, PointChoice choice) {
    restore(
        source, choice, (restore, session) -> restore.copyInto(session, view, now(session), false));
  }

  /** Takes the cluster's bucket, as the command sees it. */
  void restoreInPlace(BlobStore view, PointChoice choice) {
    restoreInPlace(view, choice, _ -> {});
  }

  void restoreInPlace(BlobStore view, PointChoice choice, Consumer<HistoryRestore> flags) {
    restore(
        view,
        choice,
        (restore, session) -> {
          flags.accept(restore);
          return restore.inPlace(
              session,
              other -> takeover(session, other).forHeir(session.ownerRecord()),
              false,
              now(session),
              false);
        });
  }

  /** The part of {@link #takeBucket} that is done in the bucket. */
  OwnerRecord markBucket() {
    return command(
        session -> takeover(session, id()).forCopy(ownerEpoch(), session::ownerRecord, false));
  }

  void takeBucket() {
    OwnerRecord next = markBucket();
    cluster.order(new AdminCommand.TakeBucket(next.ownerEpoch(), next.token()));
    until(() -> ownerEpoch() == next.ownerEpoch() && isWhole());
  }

  void loseDisks() {
    for (Machine node : cluster.storage()) {
      node.losePower();
      node.swapDisk(simulation.newDisk());
      node.start();
    }
    estate.runFor(Duration.ofSeconds(3));
  }

  void rebuild() {
    command(session ->
        session.call(_ -> {
          Rebuild rebuild =
              new Rebuild(
                  session.loop(),
                  session.network(),
                  session.history(),
                  bucket.through(session.loop()),
                  StoreSettings.withMemory(1 << 20));
          rebuild.apply(rebuild.plan().orElseThrow());
          return true;
        }));
    until(this::isWhole);
  }

  BucketResidue erase() {
    return erase(() -> {});
  }

  /** Takes what the operator does if the erasure comes to wait for a follower. */
  BucketResidue erase(Runnable follow) {
    BucketResidue own = eraseOwn();
    try {
      finishErasure();
    } catch (IllegalStateException _) {
      follow.run();
      finishErasure();
    }
    return own;
  }

  private void finishErasure() {
    Consumer<String> waiting =
        remaining -> {
          if (remaining.contains(COPY)) {
            throw new IllegalStateException(remaining);
          }
        };
    assertThat(
            this.<BucketResidue>command(session ->
                session.call(_ -> new HistoryErasure(session.history(), waiting).finish())))
        .isEqualTo(BucketResidue.NONE);
  }

  private BucketResidue eraseOwn() {
    return command(session ->
        session.call(administration -> {
          HistoryErasure history = new HistoryErasure(session.history(), _ -> {});
          history.begin();
          new LastLabelExpiry(administration).expireAll(history, () -> {});
          long version = administration.readPinned(pinned -> pinned.version());
          administration.leaseIds(0);
          ErasurePoll poll =
              new ErasurePoll(session.network(), administration::image, version, Set.of());
          poll.awaitRewrites(_ -> {});
          var _ = history.renew(version);
          poll.run(_ -> {});
          return poll.residue();
        }));
  }

  /** Loses every machine. */
  void lose() {
    estate.remove(simulation);
  }

  void until(BooleanSupplier condition) {
    long endNanos = simulation.nowNanos() + Duration.ofSeconds(PATIENCE_SECONDS).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.nowNanos()).as("the simulated time").isLessThan(endNanos);
      estate.runFor(Duration.ofMillis(10));
    }
  }

  private boolean isWhole() {
    List<Checkpoint> scheduled = history().scheduled();
    return cluster.isFullyReplicated()
        && !proxies.isEmpty()
        && !scheduled.isEmpty()
        && scheduled.getLast().isReady()
        && scheduled.getLast().ownerEpoch() == ownerEpoch();
  }

  private BucketTakeover takeover(ClusterSession session, long clusterId) {
    return new BucketTakeover(
        bucket, clusterId, () -> session.run(_ -> Fiber.sleep(SETTINGS.bucketLease().toNanos())));
  }

  private void restore(
      BlobStore source,
      PointChoice choice,
      BiFunction<HistoryRestore, ClusterSession, RestorePoint> how) {
    command(session -> {
      try (HistoryRestore restore = new HistoryRestore(source, choice, Progress.SILENT)) {
        return how.apply(restore, session);
      }
    });
  }

  private static Instant now(ClusterSession session) {
    return Instant.ofEpochMilli(session.call(_ -> session.loop().epochMillis()));
  }

  /** As behind a slow bucket, nodes answer no read for a while, though they are alive. */
  void stallReads(Duration duration) {
    long endNanos = simulation.nowNanos() + duration.toNanos();
    simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof ReadReply) || simulation.nowNanos() > endNanos);
  }

  <T> T command(Function<ClusterSession, T> work) {
    SimProcess process = newProcess();
    try {
      return estate.command(() -> inSession(process, work));
    } finally {
      process.kill();
    }
  }

  private SimProcess newProcess() {
    return simulation.newProcess("command-" + commands++, ofCommands);
  }

  private <T> T inSession(SimProcess process, Function<ClusterSession, T> work) {
    try (ClusterSession session =
        new ClusterSession(cluster.directoryAddresses(), estate.shared(process), process)) {
      return work.apply(session);
    }
  }
}
