package keystone.proxy.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.FailedJobs;
import keystone.directory.client.HistoryClient;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.FenceHistory;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Stage;
import keystone.runtime.Loop;
import keystone.wire.directory.Certificate;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.Listing;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.WorkDeadline;
import org.jspecify.annotations.Nullable;

/**
 * One loop's way to the {@link DirectoryHub}. Use it only on that loop, where callbacks run too.
 */
public final class DirectoryAccess {
  /** With slack for a leader whose monotonic clock runs slower than this one. */
  private static final long OUTLAST_NANOS = WorkDeadline.LIFE_NANOS * 11 / 10;

  private final Loop loop;
  private final DirectoryHub hub;
  private final Courier toHome;
  private final Courier fromHome;
  private @Nullable Waiters gathering;
  private boolean refreshing;

  public DirectoryAccess(Loop loop, DirectoryHub hub) {
    this.loop = loop;
    this.hub = hub;
    this.toHome = new Courier(loop, hub.home());
    this.fromHome = new Courier(hub.home(), loop);
  }

  public Routing routing() {
    return hub.routing();
  }

  public ClusterImage latestImage() {
    return hub.latestImage();
  }

  /** At least as new as that of any snapshot. */
  public Catalog latestCatalog() {
    return routing().image().catalog();
  }

  public long schemaEdition() {
    return hub.schemaEdition();
  }

  /** As of the latest tick, so it may be behind. */
  public ClusterTime time() {
    return hub.time();
  }

  /** A time since 1970 that has come, even if this process's clock or the cluster's is wrong. */
  public long earliestMillis() {
    return Math.min(loop.epochMillis(), SECONDS.toMillis(time().certainSeconds()));
  }

  /** One that is at most a moment ago, even if either is wrong. */
  public long latestMillis() {
    return Math.max(loop.epochMillis(), SECONDS.toMillis(time().membersSeconds()));
  }

  /** The newest version that the process has heard of. */
  public long latestVersion() {
    return hub.session().latest().version();
  }

  /** At least as new as that of {@link #routing}, and longer. */
  public FenceHistory fenceHistory() {
    return hub.session().fenceHistory();
  }

  public long sessionId() {
    return hub.sessionId();
  }

  /**
   * Waits for a version that holds every write acknowledged before this call. The caller releases
   * it. Those who ask in one turn share one request, which leaves only after all of them asked.
   */
  public Snapshot awaitSnapshot(Lifeline lifeline) {
    Request request = requestSnapshot(lifeline);
    try {
      return request.await();
    } catch (RuntimeException e) {
      request.cancel();
      throw e;
    }
  }

  /** As {@link #awaitSnapshot}, for a caller that has something to do meanwhile. */
  public Request requestSnapshot(Lifeline lifeline) {
    if (gathering == null) {
      Waiters waiters = new Waiters();
      gathering = waiters;
      loop.atEndOfTurn(() -> request(waiters));
    }
    gathering.lifelines.add(lifeline);
    return new Request(gathering, lifeline);
  }

  /**
   * The newest version that the process has heard of, or null if it has no session there. It may
   * lack acknowledged writes, and nothing keeps it readable, so it must be confirmed (T7, W11).
   */
  public @Nullable Snapshot newestKnown() {
    return hub.newestKnown();
  }

  /** A snapshot on its way. Either cancel it, or release the snapshot that it gives. */
  public static final class Request {
    private final Waiters waiters;
    private final Lifeline lifeline;

    private Request(Waiters waiters, Lifeline lifeline) {
      this.waiters = waiters;
      this.lifeline = lifeline;
    }

    public boolean hasArrived() {
      return waiters.getAsBoolean();
    }

    /** Gives the same snapshot each time. */
    public Snapshot await() {
      lifeline.awaitCluster(Stage.VERSION, waiters, "the directory to give a version");
      return waiters.snapshot();
    }

    public void cancel() {
      waiters.leave(lifeline);
    }
  }

  /** Brings the routing up to date soon, for a caller that suspects it of being stale. */
  public void refresh() {
    if (!refreshing) {
      refreshing = true;
      nextSnapshot(snapshot -> {
        refreshing = false;
        snapshot.release();
      });
    }
  }

  /** Keeps the routing up to date until a snapshot that the hub did not give is released. */
  void followMovesDuring(Snapshot snapshot) {
    toHome.send(() -> hub.followMovesDuring(snapshot));
  }

  public void replicated(List<LogPosition> positions) {
    toHome.send(() -> hub.session().replicated(positions));
  }

  public void commit(
      TransactionId id,
      long fenceVersion,
      List<Certificate> certificates,
      Consumer<CommitOutcome> done) {
    toHome.send(() ->
        hub.session().commit(id, fenceVersion, certificates, outcome -> answer(done, outcome)));
  }

  public void listValues(Listing written) {
    toHome.send(() -> hub.session().listValues(written));
  }

  public void abandon(TransactionId id) {
    toHome.send(() -> hub.session().abandon(id));
  }

  /**
   * Waits until no tick that has left can change what a later read sees, through any proxy (W16).
   * Call it between abandoning some work and saying that its outcome is unknown.
   */
  public void outlastTicks(Lifeline lifeline) {
    // Until the home loop has heard that the work is abandoned, a tick may still leave with it.
    boolean[] heard = {false};
    Runnable wake =
        () -> {
          heard[0] = true;
          lifeline.wake();
        };
    toHome.send(() -> fromHome.send(wake));
    lifeline.await(() -> heard[0]);
    lifeline.sleep(OUTLAST_NANOS);
  }

  public void report(FailedJobs.Failure failure) {
    toHome.send(() -> hub.session().report(failure));
  }

  public FailedBuilds failedBuilds() {
    return hub.failedBuilds();
  }

  public void finished(TransactionId id) {
    toHome.send(() -> hub.session().finished(id));
  }

  /** Applies a command. When the result comes, {@link #routing} shows its effect. */
  public void submit(SessionCommand command, Consumer<CommandResult> done) {
    toHome.send(() -> hub.session().submit(command, result -> answer(done, result)));
  }

  /**
   * As {@link #submit}, waiting. If the wait fails, the command is not sent again, but a tick that
   * has left may still apply it.
   */
  public CommandResult call(SessionCommand command, Lifeline lifeline) {
    List<CommandResult> result = new ArrayList<>(1);
    Consumer<CommandResult> done =
        answer -> {
          result.add(answer);
          lifeline.wake();
        };
    // Only the home loop touches it.
    List<Runnable> abandon = new ArrayList<>(1);
    Runnable progressed = () -> fromHome.send(lifeline::noteProgress);
    toHome.send(
        () -> abandon.add(hub.session().submit(command, given -> answer(done, given), progressed)));
    try {
      lifeline.awaitCluster(() -> !result.isEmpty(), "the directory to answer");
    } catch (RuntimeException e) {
      toHome.send(() -> abandon.getFirst().run());
      throw e;
    }
    return result.getFirst();
  }

  /** Makes a call about checkpoints, and waits. It is made again for as long as the wait lasts. */
  public <T> T askHistory(Function<HistoryClient, CompletableFuture<T>> call, Lifeline lifeline) {
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ = result.thenRunAsync(lifeline::wake, loop);
    toHome.send(() -> askUntilDone(call, result));
    try {
      lifeline.awaitCluster(result::isDone, "the directory to answer");
      return result.join();
    } finally {
      result.cancel(false);
    }
  }

  private <T> void askUntilDone(
      Function<HistoryClient, CompletableFuture<T>> call, CompletableFuture<T> result) {
    var _ =
        call.apply(hub.history())
            .whenComplete((reply, failure) -> {
              if (failure == null) {
                result.complete(reply);
              } else if (!result.isDone()) {
                askUntilDone(call, result);
              }
            });
  }

  private void request(Waiters waiters) {
    gathering = null;
    nextSnapshot(waiters::deliver);
  }

  private void nextSnapshot(Consumer<Snapshot> done) {
    toHome.send(() -> hub.nextSnapshot(snapshot -> answer(done, snapshot)));
  }

  private <T> void answer(Consumer<T> done, T value) {
    hub.updateRouting();
    fromHome.send(() -> done.accept(value));
  }

  private static final class Waiters implements BooleanSupplier {
    private final List<Lifeline> lifelines = new ArrayList<>();
    private @Nullable Snapshot snapshot;

    @Override
    public boolean getAsBoolean() {
      return snapshot != null;
    }

    Snapshot snapshot() {
      return requireNonNull(snapshot);
    }

    void deliver(Snapshot given) {
      snapshot = given;
      given.hold();
      lifelines.forEach(_ -> given.hold());
      lifelines.forEach(Lifeline::wake);
      given.release();
    }

    void leave(Lifeline lifeline) {
      if (snapshot == null) {
        lifelines.remove(lifeline);
      } else {
        snapshot.release();
      }
    }
  }
}
