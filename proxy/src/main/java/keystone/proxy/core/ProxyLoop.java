package keystone.proxy.core;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.access.RightsNews;
import keystone.proxy.access.SignInLog;
import keystone.proxy.admission.Admission;
import keystone.proxy.admission.TeamAccount;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.cluster.CheckpointSnapshots;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.IdLeases;
import keystone.proxy.combine.Combiner;
import keystone.proxy.combine.GroupServices;
import keystone.proxy.commit.Committer;
import keystone.proxy.feed.ArchiveLinks;
import keystone.proxy.feed.CheckpointLevels;
import keystone.proxy.locate.Refresher;
import keystone.proxy.management.ManagementServices;
import keystone.proxy.management.Roster;
import keystone.proxy.management.SignIns;
import keystone.proxy.outliers.FilterSharing;
import keystone.proxy.read.ReadCounts;
import keystone.proxy.read.ReadRouter;
import keystone.proxy.system.Administration;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.Outcomes;
import keystone.proxy.transaction.ProxyTransaction;
import keystone.proxy.transaction.SlowLog;
import keystone.proxy.transaction.StatementHabits;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.proxy.transaction.TransactionServices;
import keystone.proxy.upkeep.BackgroundJobs;
import keystone.proxy.waiting.Watchdog;
import keystone.query.graph.StatementCost;
import keystone.runtime.Loop;
import keystone.wire.Network;
import keystone.wire.directory.KnownProxy;
import org.jspecify.annotations.Nullable;

/**
 * Wires up the services of one of a proxy's event loops. A transaction stays on the loop that began
 * it.
 */
public final class ProxyLoop implements Database {
  private final Loop loop;
  private final ProcessServices process;
  private final ReadRouter reads;
  private final Refresher refresher;
  private final FilterSharing sharing;
  private final GraphServices graph;
  private final Committer committer;
  private final Watchdog watchdog;
  private final Admission admission;
  private final Roster.Page transactions;
  private final Outcomes outcomes = new Outcomes();
  private final ProxyList proxies;
  private final SignIns signIns;
  private final TransactionServices services;

  ProxyLoop(Loop loop, Network network, ProcessServices process) {
    this.loop = loop;
    this.process = process;
    DirectoryAccess directory = new DirectoryAccess(loop, process.hub());
    reads = new ReadRouter(loop, network, process.hub()::routing, process.values());
    refresher = new Refresher(network, directory, process.values());
    sharing = new FilterSharing(loop, network, directory);
    committer = new Committer(loop, network, directory, process.limits().roundBytes());
    ArchiveLinks archive = new ArchiveLinks(loop, network, directory, process.memory());
    graph =
        new GraphServices(
            loop,
            directory,
            reads,
            new IdLeases(directory),
            process.memory(),
            process.outliers(),
            new CheckpointLevels(archive));
    watchdog = new Watchdog(loop);
    admission =
        new Admission(loop, process.teams(), process.limits().runningPerLoop(), directory::refresh);
    transactions = process.activity().roster().newPage(loop);
    proxies = new ProxyList(process.hub(), directory, watchdog);
    ManagementServices management =
        new ManagementServices(
            loop,
            directory,
            archive,
            this::administer,
            refresher,
            process.activity(),
            process.graphs(),
            process.hashers());
    signIns =
        new SignIns(management, watchdog, process.doorkeeper(), process.signIns(), new SignInLog());
    services =
        new TransactionServices(
            graph,
            management,
            committer,
            process.contention(),
            new Combiner(
                new GroupServices(graph, committer, process.contention(), watchdog, admission)),
            watchdog,
            admission,
            new RightsNews(loop, directory, process.teams()),
            new CheckpointSnapshots(directory),
            process.planning(),
            new StatementHabits(),
            transactions,
            outcomes,
            new SlowLog(loop),
            process.limits(),
            process.departure()::screenBatch);
    process
        .departure()
        .add(
            new Departure.Member(
                loop, proxies, () -> transactions.isEmpty() && committer.isIdle()));
  }

  @Override
  public Identity signIn(
      Map<String, @Nullable Object> credentials, String host, BooleanSupplier hasLeft) {
    return signIns.signIn(credentials, host, hasLeft);
  }

  @Override
  public Identity impersonate(Identity own, String user, String host) {
    return signIns.impersonate(own, user, host);
  }

  @Override
  public TeamAccount teamOf(Identity identity) {
    return process.teams().currentAccount(identity.team());
  }

  @Override
  public Transaction begin(TransactionOptions options, Identity identity) {
    process.departure().screen();
    return new ProxyTransaction(services, options, identity);
  }

  @Override
  public void countError(KeystoneException failure) {
    outcomes.failed(failure);
  }

  @Override
  public long restAfterRefusalNanos() {
    return admission.restAfterRefusalNanos();
  }

  @Override
  public List<KnownProxy> proxies(UnaryOperator<List<KnownProxy>> choice) {
    List<KnownProxy> table = choice.apply(proxies.fresh());
    process.departure().noteTable(table, loop.nowNanos());
    return table;
  }

  @Override
  public List<KnownProxy> lastKnownProxies() {
    return proxies.lastKnown();
  }

  /** Starts work on the catalog or on whole labels, for one fiber at a time. */
  public Administration administer() {
    return new Administration(graph, committer, watchdog);
  }

  /** Gives this loop the process's background jobs. Any thread may call, once. */
  public void startBackgroundJobs() {
    new BackgroundJobs(
            loop,
            this::administer,
            process.outliers(),
            sharing,
            refresher,
            process.graphs(),
            process.memory())
        .start();
  }

  /** Lets each loop in turn add to a result, on its own thread. Any thread may call. */
  public static <T> CompletableFuture<T> visit(
      List<ProxyLoop> loops, T result, BiConsumer<T, ProxyLoop> addTo) {
    CompletableFuture<?> turn = CompletableFuture.completedFuture(result);
    for (ProxyLoop each : loops) {
      turn = turn.thenRunAsync(() -> addTo.accept(result, each), each.loop);
    }
    return turn.thenApply(_ -> result);
  }

  public Loop loop() {
    return loop;
  }

  public Outcomes outcomes() {
    return outcomes;
  }

  /** One team's statements through this proxy, or with null all, the costliest first. */
  public List<StatementCost> statementCosts(@Nullable String team) {
    return process.activity().costs().list(team, loop.epochMillis());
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

  /** As {@link Watchdog#noteProgress}. */
  public void noteProgress() {
    watchdog.noteProgress();
  }

  /** As {@link Watchdog#longSlices}. */
  public long longSlices() {
    return watchdog.longSlices();
  }

  public ReadCounts readCounts() {
    return reads.counts();
  }
}
