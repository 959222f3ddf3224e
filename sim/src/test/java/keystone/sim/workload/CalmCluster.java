package keystone.sim.workload;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.directory.client.AdminClient;
import keystone.directory.client.HistoryClient;
import keystone.directory.client.HistoryErasure;
import keystone.directory.client.ProxySession;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.User;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.node.replica.NodeSettings;
import keystone.proxy.access.Identity;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.system.Administration;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.fault.Fault;
import keystone.simkit.SimNetwork.Uplink;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.Listing;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.Tick;
import keystone.wire.history.HistoryState;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadReply;
import keystone.wire.storage.Relayed;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with two proxies and no faults, for tests that arrange their own races. */
final class CalmCluster {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  final Simulation simulation;

  /**
   * What the proxies and the storage nodes have sent each other, but for probes and answers to
   * reads.
   */
  final List<Message> messages = new ArrayList<>();

  /** While set, a commit stays pending at its primaries until they ask the directory. */
  boolean losesOutcomes;

  /** While set, proxy 1 and the directory do not hear each other. */
  boolean losesTicks;

  /** Of whichever proxy. */
  @Nullable Tick latestTick;

  /** Each prepare that passes is lost. */
  Predicate<Prepare> losesPrepares = _ -> false;

  private final Observer observer = new Observer();
  final SimCluster cluster;
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<Database> databases = new ArrayList<>();
  private final List<Address> members;
  private boolean deaf;

  CalmCluster(int partitions) {
    this(partitions, NodeSettings.tiny());
  }

  CalmCluster(int partitions, NodeSettings settings) {
    this(1, partitions, settings);
  }

  CalmCluster(long seed, int partitions, NodeSettings settings) {
    this(seed, 3, partitions, settings);
  }

  CalmCluster(long seed, int nodes, int partitions, NodeSettings settings) {
    this(seed, new Scenario(nodes, 0, partitions, 2, false, List.of()), settings);
  }

  private CalmCluster(long seed, Scenario scenario, NodeSettings settings) {
    this(seed, scenario, settings, Machine::start);
  }

  private CalmCluster(
      long seed, Scenario scenario, NodeSettings settings, Consumer<Machine> start) {
    simulation = new Simulation(seed);
    cluster = new SimCluster(simulation, scenario, settings, observer, this::proxyStarted);
    simulation
        .network()
        .setTap((from, to, message) -> {
          boolean probe = message instanceof Read read && read.serials().length == 0;
          if ((from + to).contains("proxy")
              && (from + to).contains("storage")
              && !probe
              && !(message instanceof ReadReply)) {
            messages.add(message);
          }
          if (message instanceof Tick sent) {
            latestTick = sent;
          }
          boolean tick = (from + to).contains("proxy-1") && (from + to).contains("directory");
          if ((message instanceof Relayed relayed ? relayed.message() : message)
                  instanceof Prepare prepare
              && losesPrepares.test(prepare)) {
            return false;
          }
          return !(losesTicks && tick)
              && !(deaf && to.equals(processes.get(1).name()))
              && !(losesOutcomes && message instanceof Outcome);
        });
    members = cluster.directoryAddresses();
    cluster.machines().forEach(start);
    simulation.runUntil(() -> cluster.isFullyReplicated() && databases.size() == 2, LIMIT);
  }

  /** One at the format level before the newest. */
  static CalmCluster beforeUpgrade(int partitions) {
    return beforeUpgrade(partitions, NodeSettings.tiny());
  }

  static CalmCluster beforeUpgrade(int partitions, NodeSettings settings) {
    return new CalmCluster(
        1, new Scenario(3, 0, partitions, 2, false, List.of(Fault.UPGRADE)), settings);
  }

  /** One that writes what release 0.3.0 did, until {@link #finalizeUpgrade}. */
  static CalmCluster ofFirstLevel(int partitions, NodeSettings settings) {
    return ofBuild(Levels.ONLY_FIRST, partitions, settings);
  }

  /** The same for release 0.3.1. */
  static CalmCluster ofSecondLevel(int partitions, NodeSettings settings) {
    return ofBuild(new Levels(Level.SECOND.number(), Level.SECOND.number()), partitions, settings);
  }

  static CalmCluster ofSecondLevel(int partitions) {
    return ofSecondLevel(partitions, NodeSettings.tiny());
  }

  private static CalmCluster ofBuild(Levels build, int partitions, NodeSettings settings) {
    return new CalmCluster(
        1,
        new Scenario(3, 0, partitions, 2, false, List.of(Fault.UPGRADE)),
        settings,
        machine -> machine.restartAs(build));
  }

  /** Starts some work in a transaction of a proxy. */
  <T> CompletableFuture<T> start(int proxy, Function<Transaction, T> work) {
    return start(proxy, TransactionOptions.DEFAULT, work);
  }

  <T> CompletableFuture<T> start(
      int proxy, TransactionOptions options, Function<Transaction, T> work) {
    return start(proxy, Identity.ANONYMOUS, options, work);
  }

  /** As a user would be who signed in now. */
  Identity identityOf(String name) {
    User user = requireNonNull(catalog().user(name));
    return new Identity(name, user.team(), user.passwordHash());
  }

  /** Runs an auto-commit statement as a user, and returns its rows as text. */
  String run(int proxy, Identity identity, String statement) {
    return await(
        start(
            proxy,
            identity,
            TransactionOptions.DEFAULT,
            transaction -> autoCommit(transaction, statement, Map.of())));
  }

  <T> CompletableFuture<T> start(
      int proxy, Identity identity, TransactionOptions options, Function<Transaction, T> work) {
    return Fiber.submit(
        processes.get(proxy),
        () -> {
          try (Transaction transaction = databases.get(proxy).begin(options, identity)) {
            return work.apply(transaction);
          }
        });
  }

  /** The rows of an auto-commit statement, or the code and the message of its failure. */
  String outcome(int proxy, Identity identity, String statement) {
    return await(
        start(
            proxy,
            identity,
            TransactionOptions.DEFAULT,
            transaction -> {
              try {
                return autoCommit(transaction, statement, Map.of());
              } catch (KeystoneException e) {
                return e.code() + ": " + e.getMessage();
              }
            }));
  }

  /** Makes every message take this much longer. */
  void delayMessages(Duration delay) {
    for (Machine machine : cluster.machines()) {
      simulation.network().setUplink(machine.name(), new Uplink(delay.toNanos(), 0));
    }
  }

  /** Cuts a storage node off from everything but proxy 1. */
  void strand(int node) {
    String name = cluster.storage().get(node).name();
    for (Machine other : cluster.machines()) {
      if (!other.name().equals("proxy-1")) {
        simulation.network().cut(name, other.name());
        simulation.network().cut(other.name(), name);
      }
    }
  }

  HistoryState history() {
    return observer.history().state();
  }

  Catalog catalog() {
    return observer.image().catalog();
  }

  ClusterImage image() {
    return observer.image();
  }

  ProxyLoop proxy(int proxy) {
    return (ProxyLoop) databases.get(proxy);
  }

  void setClockError(int proxy, Duration error) {
    processes.get(proxy).setClockError(error.toMillis());
  }

  /** Restarts every process with the new build, and raises the level. */
  void finalizeUpgrade() {
    for (int level = observer.image().level(); level < Level.NEWEST - 1; level++) {
      upgradeTo(new Levels(level, level + 1));
    }
    restartAs(SimCluster.NEW_BUILD);
    runUntil(() -> {
      cluster.orderIfIdle(new AdminCommand.Finalize(Level.NEWEST));
      return observer.image().level() == Level.NEWEST && databases.size() == 2;
    });
  }

  private void upgradeTo(Levels build) {
    restartAs(build);
    finalizeAs(build);
  }

  /** Raises the level to an earlier build's, for which the cluster's own operator is too new. */
  void finalizeAs(Levels build) {
    SimProcess outside = simulation.newProcess("operator-" + build.newest(), build);
    AdminClient operator = new AdminClient(outside, outside, members);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    runUntil(() -> {
      if (calls.isEmpty() || calls.getLast().isDone()) {
        calls.add(operator.call(new AdminCommand.Finalize(build.newest()), LIMIT));
      }
      return observer.image().level() == build.newest() && databases.size() == 2;
    });
  }

  void restartAs(Levels build) {
    processes.clear();
    databases.clear();
    cluster.machines().forEach(machine -> machine.restartAs(build));
  }

  void beginErasure() {
    SimProcess operator = simulation.newProcess("eraser");
    await(
        Fiber.submit(
            operator,
            () -> {
              new HistoryErasure(
                      new HistoryClient(
                          operator, operator, members, () -> observer.image().clusterId()),
                      _ -> {})
                  .begin();
              return true;
            }));
  }

  void killProxy(int proxy) {
    cluster.proxies().get(proxy).kill();
  }

  void runUntil(BooleanSupplier reached) {
    simulation.runUntil(reached, LIMIT);
  }

  /** Does something below Cypher through proxy 0. */
  <T> T administer(Function<Administration, T> work) {
    return await(
        Fiber.submit(
            processes.getFirst(),
            () -> {
              try (Administration administration =
                  ((ProxyLoop) databases.getFirst()).administer()) {
                return work.apply(administration);
              }
            }));
  }

  <T> T await(CompletableFuture<T> result) {
    return simulation.await(result, LIMIT);
  }

  /** Runs an auto-commit statement, and returns its rows as text. */
  String run(int proxy, String statement) {
    return await(start(proxy, transaction -> autoCommit(transaction, statement, Map.of())));
  }

  /** Runs a statement on proxy 0, in such a way that proxy 1 has not heard of it. */
  void runUnheard(String statement) {
    unheard(() -> run(0, statement));
  }

  /** Does something in such a way that proxy 1 has not heard of it. */
  void unheard(Runnable work) {
    unheard(Identity.ANONYMOUS, work);
  }

  void unheard(Identity user, Runnable work) {
    run(1, user, "RETURN 1");
    deaf = true;
    work.run();
    deaf = false;
    messages.clear();
  }

  /** Declares an index's common value through proxy 0, or with null withdraws it. */
  void setCommonValue(String name, @Nullable Boolean value) {
    administer(administration -> {
      for (var index : administration.catalog().indexes()) {
        if (index.name().equals(name)) {
          administration.setCommonValue(index.id(), value == null ? null : new CommonValue(value));
        }
      }
      return true;
    });
  }

  /** Lists so many outliers of another index that the directory forgets all earlier ones. */
  void floodOutlierLog() {
    flood(IndexCommand.ListOutliers::new, 100_000);
  }

  /** The same for the values of selective indexes. */
  void floodValueLog() {
    flood(IndexCommand.ListValues::new, 300_000);
  }

  private void flood(Function<Listing, SessionCommand> command, int hashes) {
    SimProcess process = simulation.newProcess("flood");
    ProxySession session = new ProxySession(process, process, members, null, () -> Long.MAX_VALUE);
    CompletableFuture<CommandResult> done = new CompletableFuture<>();
    Listing many = new Listing(Integer.MAX_VALUE, new long[hashes]);
    process.execute(() -> session.submit(command.apply(many), done::complete));
    await(done);
  }

  static String autoCommit(Transaction transaction, String statement, Map<String, ?> parameters) {
    List<String> rows = new ArrayList<>();
    transaction.runAndCommit(
        transaction.prepare(statement), copy(parameters), row -> rows.add(Arrays.toString(row)));
    return String.join("", rows);
  }

  static String step(Transaction transaction, String statement, Map<String, ?> parameters) {
    List<String> rows = new ArrayList<>();
    transaction.run(
        transaction.prepare(statement), copy(parameters), row -> rows.add(Arrays.toString(row)));
    return String.join("", rows);
  }

  private static Map<String, @Nullable Object> copy(Map<String, ?> parameters) {
    return new HashMap<>(parameters);
  }

  private void proxyStarted(SimProcess process, Database database) {
    processes.add(process);
    databases.add(database);
  }
}
