package keystone.proxy.core;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import keystone.proxy.access.Doorkeeper;
import keystone.proxy.access.SignInQueue;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TeamLedger;
import keystone.proxy.cluster.DirectoryHub;
import keystone.proxy.cluster.OtherProxies;
import keystone.proxy.commit.Contention;
import keystone.proxy.locate.RecentValues;
import keystone.proxy.management.Activity;
import keystone.proxy.outliers.OutlierFilters;
import keystone.proxy.transaction.Planning;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.waiting.Workers;
import keystone.query.gds.ProjectedGraphs;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import org.jspecify.annotations.Nullable;

/**
 * A proxy without its sockets and threads. It takes time, randomness and the network from the loops
 * that it is given, so a simulator can run it.
 *
 * {@snippet :
 * ProxyLoop proxy = new ProxyCore(loop, network, members, null, limits).newLoop(loop, network);
 * // On a fiber of that loop:
 * try (Transaction transaction = proxy.begin(TransactionOptions.DEFAULT)) {
 *   transaction.runAndCommit(transaction.prepare(text), parameters, rows::add);
 * }
 * }
 */
public final class ProxyCore {
  private final ProcessServices shared;

  /**
   * Starts to open a session with the directory.
   *
   * @param home the loop that keeps the session; call this on it, or before it has work
   * @param boltAddress what to advertise to drivers, or null for a process that takes no clients
   */
  public ProxyCore(
      Loop home,
      Network network,
      List<Address> directory,
      @Nullable Address boltAddress,
      TransactionLimits limits) {
    this(home, network, directory, boltAddress, limits, Workers.INLINE, Workers.INLINE, false);
  }

  /** As above, with threads of its own for slow work. */
  public ProxyCore(
      Loop home,
      Network network,
      List<Address> directory,
      @Nullable Address boltAddress,
      TransactionLimits limits,
      Workers planners,
      Workers hashers,
      boolean exposed) {
    this(home, network, directory, boltAddress, "", limits, planners, hashers, exposed);
  }

  /**
   * As above, for a server.
   *
   * @param socket its host's name and the address that it listens on
   * @param exposed clients must sign in even before there is a user
   */
  public ProxyCore(
      Loop home,
      Network network,
      List<Address> directory,
      @Nullable Address boltAddress,
      String socket,
      TransactionLimits limits,
      Workers planners,
      Workers hashers,
      boolean exposed) {
    OutlierFilters outliers = new OutlierFilters();
    RecentValues values = new RecentValues();
    DirectoryHub hub =
        new DirectoryHub(home, network, directory, boltAddress, socket, outliers, values);
    shared =
        new ProcessServices(
            hub,
            new Planning(planners),
            new Contention(),
            outliers,
            values,
            new MemoryBudget(limits.memoryBytes()),
            new TeamLedger(home, () -> teamSettings(hub)),
            new Activity(home, new OtherProxies(hub)),
            new ProjectedGraphs(),
            new Departure(hub),
            hashers,
            new Doorkeeper(exposed),
            new SignInQueue(hashers),
            limits);
  }

  /** Makes the services of a loop, which may be the home loop. */
  public ProxyLoop newLoop(Loop loop, Network network) {
    return new ProxyLoop(loop, network, shared);
  }

  public TeamLedger teams() {
    return shared.teams();
  }

  private static TeamLedger.Settings teamSettings(DirectoryHub hub) {
    return new TeamLedger.Settings(hub.latestImage().catalog(), hub.proxyCount());
  }

  /** How many storage nodes the cluster has. Any thread may call. */
  public int nodeCount() {
    return shared.hub().latestImage().nodes().size();
  }

  /** It is 0 until the directory has answered. Any thread may call. */
  public long clusterId() {
    return shared.hub().latestImage().clusterId();
  }

  public OutlierFilters outliers() {
    return shared.outliers();
  }

  public MemoryBudget memory() {
    return shared.memory();
  }

  /**
   * Sends clients to the other proxies, and tells whether all work here then ended in time. Any
   * thread may call.
   *
   * @param hasClients whether any is still connected
   */
  public CompletableFuture<Boolean> handOver(BooleanSupplier hasClients) {
    return shared.departure().start(hasClients);
  }

  /**
   * How long the process should wait once it has handed over and closed, so that it cannot be
   * started again before drivers have had a table without it. Only such a table makes Python's drop
   * its dead connections. Any thread may call.
   */
  public Duration absence(boolean hasClients) {
    return Duration.ofNanos(
        hasClients && shared.hub().hasPeers() ? Departure.TABLES_EXPIRE_NANOS : 0);
  }

  /** Ends the session, so that the cluster need not wait for it to expire. Call it at home. */
  public void close() {
    shared.hub().close();
  }
}
