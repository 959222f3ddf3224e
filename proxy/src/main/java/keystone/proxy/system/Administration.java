package keystone.proxy.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import keystone.directory.client.FailedJobs;
import keystone.directory.client.HistoryClient;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.CommonValue;
import keystone.model.change.Change;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.AttemptMode;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.attempt.Inputs;
import keystone.proxy.attempt.OwnChanges;
import keystone.proxy.catalog.CatalogLimits;
import keystone.proxy.catalog.SettingGuard;
import keystone.proxy.cluster.CheckpointSnapshots;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.commit.Committer;
import keystone.proxy.feed.Author;
import keystone.proxy.feed.Origin;
import keystone.proxy.locks.Fences;
import keystone.proxy.read.ReadView;
import keystone.proxy.records.Janitor;
import keystone.proxy.records.Transactor;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.retry.RetryReason;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.query.graph.Graph;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/**
 * Work on the catalog and on whole labels, below Cypher: what key declaration and import are made
 * of. Its methods block the calling fiber, and only one fiber may be in them at a time.
 */
public final class Administration implements Transactor, AutoCloseable {

  private final GraphServices graph;
  private final Loop loop;
  private final DirectoryAccess directory;
  private final Committer committer;
  private final Watchdog watchdog;
  private final Lifeline lifeline;

  private final SettingGuard guard;
  private Author author = Author.SYSTEM;

  /** Opens reads, all at one version. */
  public interface Reader {
    /** Starts a read, which the caller closes. */
    Read open(ReadSpec spec, ReadInput input);
  }

  /** A version that stays readable, with its catalog. */
  public final class Pinned {
    private final ReadView view;

    private Pinned(Snapshot snapshot) {
      this.view = new ReadView(snapshot, lifeline, () -> {});
    }

    public long version() {
      return view.snapshot().version();
    }

    public Catalog catalog() {
      return view.snapshot().catalog();
    }

    public Reader reader() {
      return readerAt(view.snapshot(), new WriteSet());
    }

    /** For scans of a range of the partitions. */
    public Reader ofPartitions(int from, int to) {
      return (scan, _) -> graph.reads().scan(view, scan.withoutExpired(catalog()), from, to);
    }
  }

  public Administration(GraphServices graph, Committer committer, Watchdog watchdog) {
    this.graph = graph;
    this.loop = graph.loop();
    this.directory = graph.directory();
    this.committer = committer;
    this.watchdog = watchdog;
    this.guard = new SettingGuard(loop, directory);
    this.lifeline = watchdog.watch(0, () -> {});
  }

  /** Has the change feed show its later commits as a client's. */
  public void actFor(Author client) {
    author = client;
  }

  /** The catalog, with every change that was acknowledged before this call. */
  public Catalog catalog() {
    return atNewVersion(Snapshot::catalog);
  }

  public HistoryState history() {
    return directory.askHistory(HistoryClient::look, lifeline).state();
  }

  public long clusterId() {
    return atNewVersion(_ -> directory.routing().image().clusterId());
  }

  public int partitionCount() {
    return atNewVersion(Snapshot::partitionCount);
  }

  /** The cluster's time of day. It waits for a new leader to hear the storage nodes' clocks. */
  public ClusterTime time() {
    return atNewVersion(_ -> {
      ClusterTime time = directory.time();
      if (time.agreedSeconds() == 0) {
        throw new StaleSnapshot(
            ErrorCode.UNAVAILABLE, "The directory has not heard the time from most storage nodes");
      }
      return time;
    });
  }

  /** What the cluster has to say for this process's clock. See {@link ClusterTime#nearestTo}. */
  public long secondsNearestOwn() {
    return time().nearestTo(ownSeconds());
  }

  public long ownSeconds() {
    return MILLISECONDS.toSeconds(loop.epochMillis());
  }

  @Override
  public long earliestMillis() {
    return directory.earliestMillis();
  }

  @Override
  public long latestMillis() {
    return directory.latestMillis();
  }

  /** Returns a catalog that has a token for each of these names. */
  public Catalog createTokens(List<String> labels, List<String> types, List<String> properties) {
    SessionCommand command = new SessionCommand.MakeTokens(labels, types, properties);
    CatalogLimits.check(command, directory.latestCatalog());
    directory.call(command, lifeline).orThrow();
    return directory.latestCatalog();
  }

  /** Returns the first of this many consecutive ids, which nobody else ever gets. */
  public long leaseIds(long count) {
    return directory.call(new SessionCommand.LeaseIds(count), lifeline).orThrow().value();
  }

  /**
   * Closes labels and types to all other writes, waiting a while if someone else has closed them.
   * Every write to them that will ever commit before the reopening is visible to a later read.
   */
  public Catalog.Fence closeNames(int[] labels, int[] types) {
    RetryPolicy retries = new RetryPolicy(loop);
    while (true) {
      CommandResult result = tryToClose(labels, types);
      if (result.error() != ErrorCode.CONFLICT) {
        return new Catalog.Fence(result.orThrow().value(), labels, types);
      }
      new Janitor(loop, this).passInheritedDeletes();
      retries.pauseAfter(new StaleSnapshot(ErrorCode.UNAVAILABLE, result.message()), lifeline);
    }
  }

  /**
   * As {@link #closeNames}, for a transaction that must not wait with its writes pending.
   *
   * @throws RetryReason if someone else has closed one
   */
  public Catalog.Fence closeTypesAtOnce(int[] types) {
    CommandResult result = tryToClose(new int[0], types);
    if (result.error() == ErrorCode.CONFLICT) {
      throw new StaleSnapshot(ErrorCode.CONFLICT, result.message());
    }
    return new Catalog.Fence(result.orThrow().value(), new int[0], types);
  }

  /** Removes a fence, without waiting. */
  public void reopen(Catalog.Fence fence) {
    submit(new SessionCommand.OpenFence(fence.session(), fence.labels(), fence.types()));
  }

  @Override
  public void submit(SessionCommand command) {
    directory.submit(command, _ -> {});
  }

  /** Submits a command, and returns the wait for its result. */
  public Supplier<CommandResult> start(SessionCommand command) {
    List<CommandResult> result = new ArrayList<>(1);
    directory.submit(
        command,
        answer -> {
          result.add(answer);
          lifeline.wake();
        });
    return () -> {
      lifeline.awaitCluster(() -> !result.isEmpty(), "the directory to answer");
      return result.getFirst();
    };
  }

  /** The process's session with the directory, or 0 while it has none. */
  public long session() {
    return directory.sessionId();
  }

  /** The newest version that the process has heard of. */
  public long knownVersion() {
    return directory.latestVersion();
  }

  public Loop loop() {
    return loop;
  }

  /** Nothing ends it, unless it is joined to a statement's. */
  public Lifeline lifeline() {
    return lifeline;
  }

  /** Runs a task, on this loop, once every earlier command has been applied or dropped. */
  public void afterCommands(Runnable task) {
    directory.submit(new SessionCommand.Skip(), _ -> task.run());
  }

  @Override
  public CommandResult call(SessionCommand command) {
    return directory.call(command, lifeline);
  }

  @Override
  public Catalog latestCatalog() {
    return image().catalog();
  }

  @Override
  public void report(FailedJobs.Failure failure) {
    directory.report(failure);
  }

  /** Keeps the reason for the other clients that wait for that constraint. */
  public void noteFailedBuild(int constraint, String reason) {
    directory.failedBuilds().add(constraint, reason, loop);
  }

  @Override
  public void spawn(Consumer<Transactor> job) {
    Fiber.start(
        loop,
        () -> {
          try (Administration own = new Administration(graph, committer, watchdog)) {
            job.accept(own);
          }
        });
  }

  /** Publishes a key. The caller must have found the label empty behind this fence. */
  public void declareKey(Catalog.Fence fence, Catalog.Key key) {
    change(new SessionCommand.DeclareKey(fence.session(), key));
  }

  /**
   * Gives a new cluster a backup's catalog. The fence that this session holds on the unlabelled
   * vertices is replaced by the one returned, which closes everything.
   */
  public Catalog.Fence adoptCatalog(Catalog backup, long firstId) {
    return backup.fenceOfAll(
        change(new SessionCommand.AdoptCatalog(backup.withoutSlicesDone(), firstId)).value());
  }

  /** The same, for an empty cluster that has the catalog of an unfinished restore. */
  public Catalog.Fence adoptCatalogAgain(Catalog backup, long firstId) {
    var adoption = new SessionCommand.AdoptCatalog(backup.withoutSlicesDone(), firstId);
    return backup.fenceOfAll(change(new SessionCommand.AdoptAgain(adoption)).value());
  }

  public void setTimeProperty(String type, String property, long recentWindow) {

    Catalog catalog = createTokens(List.of(), List.of(type), List.of(property));
    set(
        new TimeCommand.SetTimeProperty(
            catalog.types().token(type), catalog.properties().token(property), recentWindow));
  }

  /** Declares an index's common value unless it has one, or with null withdraws it (R11). */
  public void setCommonValue(int index, @Nullable CommonValue common) {
    change(new IndexCommand.SetCommonValue(index, common));
  }

  /**
   * Reads at a new version. If the cluster changes under it, the work is run again from the start.
   */
  public <T> T read(Function<Reader, T> work) {
    return read(new WriteSet(), work);
  }

  /** The same, with a transaction's writes laid over what has been committed. */
  public <T> T read(WriteSet own, Function<Reader, T> work) {
    return atNewVersion(snapshot -> work.apply(readerAt(snapshot, own)));
  }

  /**
   * As {@link #read}, for work that may take hours. It holds no flush back, and its reads wait out
   * failures and overload. It is run again only if its pin is lost.
   */
  public <T> T readPinned(Function<Pinned, T> work) {
    return atNewVersion(snapshot -> {
      snapshot.makeLasting();
      return work.apply(new Pinned(snapshot));
    });
  }

  /** Reads a checkpoint that is ready. It fails if that is dropped meanwhile. */
  public <T> T readCheckpoint(String name, Function<Pinned, T> work) {
    Snapshot snapshot = new CheckpointSnapshots(directory).open(name, lifeline);
    try {
      return work.apply(new Pinned(snapshot));
    } finally {
      snapshot.release();
    }
  }

  /** The latest routing that the process has heard of. */
  public ClusterImage image() {
    return directory.latestImage();
  }

  /**
   * Commits changes behind fences, and returns the version. It fails as retryable, having applied
   * nothing, if one has gone with its session.
   */
  public long commit(List<Catalog.Fence> fences, SortedMap<Integer, List<Change>> byPartition) {
    return atNewVersion(snapshot -> {
      fences.forEach(fence -> Fences.requireStanding(fence, snapshot.catalog()));
      return byPartition.isEmpty()
          ? snapshot.version()
          : committer.commit(
              snapshot,
              Origin.addTo(
                  byPartition, snapshot.catalog(), author, loop.epochMillis(), loop, fences),
              lifeline);
    });
  }

  @Override
  public <T> T transact(long ticket, Function<Graph, T> work, Consumer<KeystoneException> onRetry) {
    return transact(ticket, work, onRetry, true);
  }

  @Override
  public <T> T transact(Function<Graph, T> work) {
    return transact(CatalogLock.NO_TICKET, work, _ -> {}, false);
  }

  private <T> T transact(
      long ticket,
      Function<Graph, T> work,
      Consumer<KeystoneException> onRetry,
      boolean passesFences) {
    return atNewVersion(snapshot -> {
      snapshot.hold();
      Attempt attempt =
          new Attempt(
              graph,
              new SystemCaller(lifeline, author),
              new Inputs(graph),
              snapshot,
              AttemptMode.READ_WRITE,
              null);
      try {
        T result = work.apply(attempt);
        List<Change> changes = attempt.finalChanges().withLastLabels(attempt.writes().changes());
        if (!changes.isEmpty()) {
          new Fences(
                  attempt.writes(),
                  changes,
                  ticket,
                  CatalogLock.NO_TICKET,
                  ticket != CatalogLock.NO_TICKET)
              .pass(snapshot.catalog(), loop, directory, lifeline);
          SortedMap<Integer, List<Change>> shares = attempt.finalChanges().sharesOf(changes);
          if (passesFences) {
            committer.publish(committer.prepare(snapshot, shares, List.of(), null, lifeline));
          } else {
            committer.commit(snapshot, shares, lifeline);
          }
        }
        return result;
      } catch (RetryReason failure) {
        onRetry.accept(failure);
        throw failure;
      } finally {
        attempt.release();
      }
    });
  }

  @Override
  public void close() {
    watchdog.forget(lifeline);
  }

  /** Applies a command that users can see the effect of, so that silence is an unknown outcome. */
  public CommandResult change(SessionCommand command) {
    return tryChange(command).orThrow();
  }

  /** The same, but it returns a refusal. */
  public CommandResult tryChange(SessionCommand command) {
    CatalogLimits.check(command, directory.latestCatalog());
    CommandResult result;
    try {
      result = directory.call(command, lifeline);
    } catch (KeystoneException e) {
      directory.outlastTicks(lifeline);
      throw new KeystoneException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The directory did not answer. The change may or may not have been made",
          e);
    }
    return result.error() == ErrorCode.OUTCOME_UNKNOWN ? result.orThrow() : result;
  }

  /** As {@link #change}, for a retention, a cutoff or a time property (C4). */
  public void set(SessionCommand setting) {
    CommandResult result;
    do {
      result = tryChange(guard.around(setting));
    } while (guard.renewAfter(result));
    result.orThrow();
  }

  public static void requireFormed(Snapshot snapshot) {
    if (snapshot.partitionCount() == 0) {
      throw new StaleSnapshot(
          ErrorCode.UNAVAILABLE, "The cluster is still waiting for its storage nodes");
    }
  }

  private Reader readerAt(Snapshot snapshot, WriteSet own) {
    ReadView view = new ReadView(snapshot, lifeline, () -> {});
    return (planned, input) -> {
      ReadSpec spec = planned.withoutExpired(snapshot.catalog());
      return graph
          .reads()
          .open(
              view,
              spec,
              input,
              OwnChanges.narrowedTo(spec, own.visibleTo(spec, input.vertices())));
    };
  }

  private CommandResult tryToClose(int[] labels, int[] types) {
    List<CommandResult> result = new ArrayList<>(1);
    boolean[] abandoned = {false};
    directory.submit(
        new SessionCommand.CloseFence(labels, types),
        answer -> {
          if (abandoned[0] && answer.error() == null) {
            reopen(new Catalog.Fence(answer.value(), labels, types));
          }
          result.add(answer);
          lifeline.wake();
        });
    try {
      lifeline.awaitCluster(() -> !result.isEmpty(), "the directory to answer");
    } finally {
      abandoned[0] = true;
    }
    return result.getFirst();
  }

  private <T> T atNewVersion(Function<Snapshot, T> work) {
    RetryPolicy retries = null;
    while (true) {
      Snapshot snapshot = directory.awaitSnapshot(lifeline);
      RetryReason failure;
      try {
        requireFormed(snapshot);
        return work.apply(snapshot);
      } catch (RetryReason e) {
        failure = e;
      } finally {
        // Before the pause, or it would hold back the flush that makes room.
        snapshot.release();
      }
      retries = retries == null ? new RetryPolicy(loop) : retries;
      retries.pauseAfter(failure, lifeline);
    }
  }
}
