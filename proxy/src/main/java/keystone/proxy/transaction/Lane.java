package keystone.proxy.transaction;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.proxy.access.Doorkeeper;
import keystone.proxy.access.Identity;
import keystone.proxy.access.SignInQueue;
import keystone.proxy.admission.Admission;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TeamAccount;
import keystone.proxy.admission.TeamLedger;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.DirectoryHub;
import keystone.proxy.cluster.IdLeases;
import keystone.proxy.commit.Committer;
import keystone.proxy.commit.Contention;
import keystone.proxy.outliers.OutlierFilters;
import keystone.proxy.outliers.OutlierUpkeep;
import keystone.proxy.read.ReadCounts;
import keystone.proxy.read.ReadRouter;
import keystone.proxy.read.RelayChoice;
import keystone.proxy.records.Janitor;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.proxy.waiting.Workers;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.wire.Network;
import keystone.wire.directory.KnownProxy;
import org.jspecify.annotations.Nullable;

/**
 * One loop of a proxy, with its own connections to the storage nodes. A transaction stays on the
 * lane that began it, so from the client's socket to the storage node's there is no hand-off.
 */
public final class Lane implements Database {
  private static final long ROUTE_WAIT_MILLIS = 500;
  private static final long HASH_WAIT_MILLIS = 20_000;

  final Loop loop;
  final Shared shared;
  final DirectoryAccess directory;
  final ReadRouter reads;
  final Committer committer;
  final IdLeases ids;
  final Watchdog watchdog;
  final Admission admission;
  final Roster.Page transactions;
  final SlowLog slowLog;
  final Outcomes outcomes = new Outcomes();
  final StatementHabits habits = new StatementHabits();

  /** Every change of users that was acknowledged before this time has reached the process. */
  long newsAskedNanos;

  /** What all the lanes of a process have in common. */
  record Shared(
      DirectoryHub hub,
      Planning planning,
      Contention contention,
      OutlierFilters outliers,
      RelayChoice relays,
      MemoryBudget memory,
      TeamLedger teams,
      Roster roster,
      Departure departure,
      Workers hashers,
      Doorkeeper doorkeeper,
      SignInQueue signIns,
      TransactionLimits limits) {}

  Lane(Loop loop, Network network, Shared shared) {
    this.loop = loop;
    this.shared = shared;
    this.directory = new DirectoryAccess(loop, shared.hub());
    this.reads = new ReadRouter(loop, network, shared.hub()::routing, shared.relays());
    this.committer = new Committer(loop, network, directory, shared.limits().roundBytes());
    this.ids = new IdLeases(directory);
    this.watchdog = new Watchdog(loop);
    this.admission =
        new Admission(loop, shared.teams(), shared.limits().runningPerLoop(), directory::refresh);
    this.transactions = shared.roster().newPage(loop);
    this.slowLog = new SlowLog(loop);
    this.newsAskedNanos = loop.nowNanos();
  }

  @Override
  public Identity signIn(
      Map<String, @Nullable Object> credentials, String host, BooleanSupplier hasLeft) {
    Workers hashers = shared.signIns().placeOf(host, String.valueOf(credentials.get("principal")));
    try (Administration administration = administer()) {
      return shared
          .doorkeeper()
          .signIn(
              credentials,
              latestCatalog(),
              administration::catalog,
              test -> awaitHasher(hashers, () -> !hasLeft.getAsBoolean() && test.getAsBoolean()));
    }
  }

  private boolean awaitHasher(Workers hashers, Supplier<Boolean> test) {
    Lifeline lifeline = watchdog.watch(HASH_WAIT_MILLIS, () -> {});
    try {
      return hashers.call(test, lifeline);
    } catch (KeystoneException e) {
      throw new KeystoneException(
          ErrorCode.OVERLOADED, "Too many clients are signing in at once; retry", e);
    } finally {
      watchdog.forget(lifeline);
    }
  }

  @Override
  public TeamAccount teamOf(Identity identity) {
    return shared.teams().currentAccount(identity.team());
  }

  @Override
  public Transaction begin(TransactionOptions options, Identity identity) {
    shared.departure().screen();
    return new ProxyTransaction(this, options, identity);
  }

  @Override
  public void countError(ErrorCode code) {
    outcomes.failed(code);
  }

  @Override
  public long restAfterRefusalNanos() {
    return admission.restAfterRefusalNanos();
  }

  @Override
  public List<KnownProxy> proxies(UnaryOperator<List<KnownProxy>> choice) {
    List<KnownProxy> proxies = choice.apply(freshProxies());
    if (!shared.hub().hasPeerAmong(proxies)) {
      shared.departure().noteLoneTable(loop.nowNanos());
    }
    return proxies;
  }

  @Override
  public List<KnownProxy> lastKnownProxies() {
    return directory.latestImage().knownProxies();
  }

  List<KnownProxy> freshProxies() {
    // An idle proxy's image may lack a proxy that has just started.
    Lifeline lifeline = watchdog.watch(ROUTE_WAIT_MILLIS, () -> {});
    try {
      directory.awaitSnapshot(lifeline).release();
    } catch (KeystoneException _) {
      // Cut off from the directory: the old list still leads the driver to the other proxies.
    } finally {
      watchdog.forget(lifeline);
    }
    return shared.hub().hasHadPeers() ? lastKnownProxies() : List.of();
  }

  /** Starts work on the catalog or on whole labels, for one fiber at a time. */
  public Administration administer() {
    return new Administration(this);
  }

  /** Gives this lane the process's background work. Any thread may call, once. */
  public void startJanitor() {
    loop.execute(() -> {
      Fiber.start(loop, new Janitor(loop, administer())::resumeDeletes);
      Fiber.start(loop, new Janitor(loop, administer())::expireKeys);
    });
  }

  /** Has this lane take up unfinished work on unique constraints. Any thread may call, once. */
  public void startUniqueUpkeep() {
    loop.execute(() -> {
      Administration administration = administer();
      Janitor janitor = new Janitor(loop, administration);
      Fiber.start(
          loop,
          () ->
              janitor.repeat(
                  "The search for unfinished constraints",
                  UniqueChanges.PAUSE_NANOS,
                  () -> UniqueChanges.resumeAny(administration, loop)));
    });
  }

  /** Has this lane keep the process's filters of outliers. Any thread may call, once. */
  public void startOutlierUpkeep() {
    loop.execute(() -> {
      Administration administration = administer();
      OutlierUpkeep upkeep =
          new OutlierUpkeep(
              loop, shared.outliers(), new BackgroundGraph(administration), shared.memory());
      Janitor janitor = new Janitor(loop, administration);
      Fiber.start(
          loop,
          () ->
              janitor.repeat(
                  "The upkeep of common values", OutlierUpkeep.PERIOD_NANOS, upkeep::review));
    });
  }

  /** Lets each lane in turn add to a result, on its own loop. Any thread may call. */
  public static <T> CompletableFuture<T> visit(
      List<Lane> lanes, T result, BiConsumer<T, Lane> addTo) {
    CompletableFuture<?> turn = CompletableFuture.completedFuture(result);
    for (Lane lane : lanes) {
      turn = turn.thenRunAsync(() -> addTo.accept(result, lane), lane.loop);
    }
    return turn.thenApply(_ -> result);
  }

  public Loop loop() {
    return loop;
  }

  public Outcomes outcomes() {
    return outcomes;
  }

  public int openTransactions() {
    return transactions.size();
  }

  /** The names of the storage nodes that its reads are passing over as slow. */
  public List<String> slowNodes() {
    return reads.slowNodes();
  }

  /** How many statements have had to wait for admission. */
  public long queuedStatements() {
    return admission.everQueued();
  }

  /** As {@link Watchdog#longSlices}. */
  public long longSlices() {
    return watchdog.longSlices();
  }

  public ReadCounts readCounts() {
    return reads.counts();
  }

  /** At least as new as that of any snapshot. */
  Catalog latestCatalog() {
    return directory.routing().image().catalog();
  }
}
