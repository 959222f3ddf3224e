package keystone.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keystone.model.catalog.Unique;
import keystone.model.io.Level;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.node.replica.SwapSettings;
import keystone.proxy.transaction.Database;
import keystone.runtime.Fiber;
import keystone.sim.check.HistoryCheck;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.fault.Fault;
import keystone.sim.fault.Nemesis;
import keystone.sim.fault.Slowness;
import keystone.sim.workload.Client;
import keystone.sim.workload.Closures;
import keystone.sim.workload.FeedFollower;
import keystone.sim.workload.Handles;
import keystone.sim.workload.History;
import keystone.sim.workload.Migrations;
import keystone.sim.workload.Parcels;
import keystone.sim.workload.Rotas;
import keystone.sim.workload.Seating;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.directory.AdminCommand;
import keystone.wire.settings.ClusterSettings;
import keystone.wire.settings.SettingsChoice;
import keystone.wire.settings.SettingsOffer;
import org.jspecify.annotations.Nullable;

/** One seed: clients work through a storm of faults, and then the healed cluster must recover. */
public final class Run {
  private static final Duration STORM = Duration.ofSeconds(15);
  private static final Duration PROGRESS_LIMIT = Duration.ofSeconds(60);
  private static final int CLIENTS_PER_PROXY = 3;
  private static final long MAX_THINK_NANOS = MILLISECONDS.toNanos(120);
  private static final int CLOSING_WRITES = 10;
  private static final int MOST_NODES_ROLLED = 5;
  private static final Duration SLOW_SPELL = Duration.ofSeconds(2);

  /** Seeds take these in turn. The longer a turn, the more events share the next. */
  private static final long[] MAX_TURN_NANOS = {0, 250_000, 1_000_000, 4_000_000};

  /**
   * Each of those meets each of these: how long a crowd of other clients idles, if there is one.
   */
  private static final long[] CROWD_IDLE_NANOS = {0, 6_000_000, 100_000_000};

  /** Two seeds in this many follow the change feed. */
  private static final int FEED_PERIOD = 5;

  /** In five seeds of this many, members wait out their own timeouts, and hold pre-votes. */
  private static final int PRE_VOTE_PERIOD = 13;

  /** Four seeds in this many have serializable transactions. */
  private static final int SERIALIZABLE_PERIOD = 11;

  private final Simulation simulation;
  private final long crowdIdleNanos;
  private final Scenario scenario;
  private final Consumer<String> trace;
  private final History history = new History();
  private final Observer observer = new Observer();
  private final Map<String, Proxy> proxies = new LinkedHashMap<>();
  private final SimCluster cluster;

  /** Null in the seeds that leave the change feed off. */
  private final @Nullable FeedFollower feed;

  /** Null in the seeds that have no serializable transactions. */
  private final @Nullable Rotas rotas;

  private boolean storming;

  private record Proxy(SimProcess process, Client client) {}

  /** How much a run that passed did. The same seed always gives the same figures. */
  public record Tally(long events, long faults, long commits, long answers) {
    static final Tally NONE = new Tally(0, 0, 0, 0);

    Tally plus(Tally other) {
      return new Tally(
          events + other.events,
          faults + other.faults,
          commits + other.commits,
          answers + other.answers);
    }
  }

  private Run(long seed, Consumer<String> trace, boolean traceMessages) {
    simulation = new Simulation(seed);
    scenario = Scenario.draw(simulation.random());
    simulation.setMaxTurnNanos(MAX_TURN_NANOS[Math.floorMod(seed, MAX_TURN_NANOS.length)]);
    crowdIdleNanos = CROWD_IDLE_NANOS[Math.floorMod(seed, CROWD_IDLE_NANOS.length)];
    this.trace = text -> trace.accept("%10.4f %s".formatted(simulation.nowNanos() / 1e9, text));
    SwapSettings swap = Math.floorMod(seed, 7) < 3 ? SwapSettings.ALWAYS : SwapSettings.NONE;
    cluster =
        new SimCluster(
            simulation,
            scenario,
            NodeSettings.tiny()
                .with(HistorySettings.tiny(SimCluster.timeForPurges(scenario)), swap),
            observer,
            this::proxyStarted);
    if (Math.floorMod(seed, PRE_VOTE_PERIOD) < 5) {
      cluster.consensus().keepTimeouts();
    }
    observer.history().watch(cluster.bucket());
    rotas = Math.floorMod(seed, SERIALIZABLE_PERIOD) < 4 ? new Rotas() : null;
    feed =
        Math.floorMod(seed, FEED_PERIOD) >= 2
            ? null
            : new FeedFollower(
                scenario.partitions(),
                () -> observer.image().catalog().feed(),
                () -> observer.history().state().archive().start());
    simulation
        .network()
        .setTap((from, to, message) -> {
          if (traceMessages) {
            this.trace.accept(from + " > " + to + " " + message);
          }
          observer.onSend(message);
          history.sawVersion(observer.version());
          return true;
        });
  }

  /** Runs a seed, and throws at the first violation. */
  public static Tally of(long seed, Consumer<String> trace, boolean traceMessages) {
    return new Run(seed, trace, traceMessages).play();
  }

  private Tally play() {
    trace.accept(scenario.toString());
    cluster.machines().forEach(Machine::start);
    demand("every partition is placed", cluster::isFullyReplicated);
    demandOfAClient("the accounts are opened", Client::setUp);
    demandOfAClient("the depot is opened", client -> new Parcels(client).setUp());

    if (feed != null) {
      demandOfAClient("the posts have a key", feed::setUp);
    }
    if (rotas != null) {
      demandOfAClient("the rotas have a key", rotas::setUp);
      history.serializeSome();
    }
    misleadNodes();
    Nemesis nemesis = new Nemesis(simulation, cluster, scenario.faults(), trace);
    storming = true;
    proxies.values().forEach(this::startClients);
    nemesis.start();
    simulation.runFor(STORM);
    nemesis.stop();
    demand("the faults end", nemesis::isHealed);
    storming = false;

    cluster.calm();
    recover();
    restoreFromTheBucket();
    misleadNodes();
    if (scenario.faults().contains(Fault.UPGRADE)) {
      finishUpgrade();
    }
    workBesideASlowNode();
    rollGracefully();
    rollHastily();
    demandOfAClient("every index is ready", Client::buildAllIndexes);
    demandOfAClient("the unique constraint is checked", client -> new Seating(client).settle());
    demand(
        "dropped entries are deleted",
        () -> observer.image().catalog().uniques().stream().allMatch(Unique::isReady));
    demandOfAClient("released keys are checked", client -> new Handles(client).checkAll());
    if (rotas != null) {
      demandOfAClient("the rotas are inspected", rotas::inspectAll);
    }
    recover();
    // With each node away in turn, the other replicas must have everything too.
    for (Machine node : nodesToRoll()) {
      node.losePower();
      demandOfAClient("a read is answered without " + node, Client::askEverything);
      int incarnation = cluster.incarnation(node);
      node.start();
      demand(node + " is back in its sets", () -> cluster.isRepairedSince(node, incarnation));
    }
    recover();
    HistoryCheck.run(history, observer.commits());
    restoreFromTheBucket();
    return new Tally(
        simulation.eventCount(),
        nemesis.faultCount(),
        observer.commits().size(),
        history.answers().size());
  }

  /** Once there is history, nodes restart with flags that would delete all of it (K15). */
  private void misleadNodes() {
    if (observer.history().state().maxKeepSeconds() > 0) {
      HistorySettings usual = HistorySettings.tiny(SimCluster.timeForPurges(scenario));
      ClusterSettings none =
          new ClusterSettings(usual.offer().settings().eraseWithin(), Duration.ZERO, Duration.ZERO);
      cluster.setHistoryFlags(
          new HistorySettings(new SettingsOffer(SettingsChoice.NONE, none), usual.epoch()));
    }
  }

  /**
   * Every process must come to write the new level, and the old build must then end in any role.
   */
  private void finishUpgrade() {
    cluster.machines().stream()
        .filter(machine -> machine.build().equals(SimCluster.OLD_BUILD))
        .forEach(machine -> machine.restartAs(SimCluster.NEW_BUILD));
    recover();
    demand(
        "the upgrade is finalized",
        () -> {
          cluster.orderIfIdle(new AdminCommand.Finalize(Level.NEWEST));
          return observer.image().level() == Level.NEWEST;
        });
    demand(
        "every process writes the new level",
        () ->
            cluster.machines().stream()
                .allMatch(machine ->
                    machine.level().filter(own -> own.number() == Level.NEWEST).isPresent()));
    for (List<Machine> role :
        List.of(cluster.membersFromLeader(), cluster.storage(), cluster.proxies())) {
      Machine machine = role.getLast();
      machine.restartAs(SimCluster.OLD_BUILD);
      demand("the old build is refused on " + machine, () -> !machine.isRunning());
      machine.restartAs(SimCluster.NEW_BUILD);
    }
    recover();
  }

  /** Writes and reads must succeed while a node is slow, and it must be back in its sets after. */
  private void workBesideASlowNode() {
    Machine node = cluster.storage().get(simulation.random().nextInt(scenario.storageNodes()));
    Slowness slowness = Slowness.values()[simulation.random().nextInt(Slowness.values().length)];
    trace.accept(slowness + " begins: " + node);
    slowness.begin(node, simulation.network());
    storming = true;
    proxies.values().forEach(this::startClients);
    simulation.runFor(SLOW_SPELL);
    storming = false;
    demandService();
    slowness.end(node, simulation.network());
    recover();
  }

  private void restoreFromTheBucket() {
    demand("the archive has every commit", observer.history()::isUpToDate);
    CompletableFuture<Boolean> restoring =
        observer.history().startRestores(simulation.newProcess("restore"));
    demand("the history is restored", restoring::isDone);
    restoring.join();
    if (feed != null) {
      demandOfAClient("the change feed is on", client -> feed.turn(client, true));
      demandOfAClient(
          "the change feed is read to its end", client -> feed.read(client, Integer.MAX_VALUE));
      observer.history().checkFeed(feed.stretches());
    }
  }

  private List<Machine> nodesToRoll() {
    return cluster.storage().stream().limit(MOST_NODES_ROLLED).toList();
  }

  /**
   * Stops each node under load the moment that the last has been started again. Each must wait for
   * its turn, so that no partition ever counts on a process that has ended.
   */
  private void rollGracefully() {
    storming = true;
    proxies.values().forEach(this::startClients);
    for (Machine node : nodesToRoll()) {
      node.stop();
      demand(node + " has stopped", () -> !node.isRunning());
      if (!node.hasHandedOver() || !cluster.everyCopyRuns()) {
        throw new AssertionError(node + " stopped while in use. " + observer.image().placements());
      }
      node.start();
    }
    storming = false;
    recover();
  }

  /**
   * Cuts each node's power before the last one has rejoined. A read must be answered while each
   * partition has a copy left, and otherwise once the node is back.
   */
  private void rollHastily() {
    for (Machine node : nodesToRoll()) {
      node.losePower();
      CompletableFuture<?> answered = insist(Client::askEverything);
      if (cluster.everyPartitionHasARunningCopy()) {
        demand("a read is answered by the survivors of " + node, answered::isDone);
      }
      simulation.tryRunUntil(answered::isDone, STORM);
      node.start();
      demand("a read is answered once " + node + " is back", answered::isDone);
    }
  }

  private void recover() {
    demandService();
    demand("every partition has three copies", cluster::isFullyReplicated);
  }

  private void demandService() {
    for (int i = 0; i < CLOSING_WRITES; i++) {
      demandOfAClient("a write succeeds", Client::writeAnything);
    }
    demandOfAClient("a read is answered", Client::askEverything);
  }

  private void proxyStarted(SimProcess process, Database database) {
    Proxy proxy = new Proxy(process, new Client(database, history, process.random()));
    proxies.put(process.name(), proxy);
    process.imagineCrowd(crowdIdleNanos);
    startClients(proxy);
  }

  private void startClients(Proxy proxy) {
    Client client = proxy.client;
    for (int i = 0; i < CLIENTS_PER_PROXY; i++) {
      repeat(proxy, 1, () -> work(client));
    }
    repeat(proxy, 10, () -> changeIndexes(client));
    repeat(proxy, 1, client::askOne);
    repeat(proxy, 3, () -> new Seating(client).doAnything());
    repeat(proxy, 20, () -> new Migrations(client).migrate());
    repeat(proxy, 20, new Closures(client)::closeAnyLabel);
    repeat(proxy, 40, new Closures(client)::changeAKey);
    repeat(proxy, 2, new Handles(client)::doAnything);
    repeat(proxy, 20, new Parcels(client)::sendOne);
    repeat(proxy, 24, () -> together(proxy, client.drawRush()));
    if (feed != null) {
      startFeedClients(proxy, feed);
    }
    if (rotas != null) {
      startRotaClients(proxy, rotas);
    }
  }

  private void startRotaClients(Proxy proxy, Rotas all) {
    repeat(
        proxy, 10, () -> together(proxy, Collections.nCopies(3, () -> all.addDuty(proxy.client))));
    repeat(proxy, 4, () -> all.inspectLatest(proxy.client));
  }

  private void startFeedClients(Proxy proxy, FeedFollower follower) {
    Client client = proxy.client;
    repeat(proxy, 20, () -> follower.turn(client, client.random().nextInt(12) > 0));
    repeat(proxy, 4, () -> follower.read(client, 1L << client.random().nextInt(10)));
    // Writes that start together tend to commit in one version.
    repeat(proxy, 4, () -> together(proxy, Collections.nCopies(3, () -> follower.write(client))));
  }

  private static void together(Proxy proxy, List<Runnable> steps) {
    steps.stream()
        .map(step ->
            Fiber.submit(
                proxy.process,
                () -> {
                  step.run();
                  return true;
                }))
        .toList()
        .forEach(Fiber::await);
  }

  private void repeat(Proxy proxy, int thinkFactor, Runnable step) {
    proxy.process.execute(() ->
        Fiber.start(
            proxy.process,
            () -> {
              while (storming) {
                step.run();
                Fiber.sleep(proxy.client.random().nextLong(thinkFactor * MAX_THINK_NANOS));
              }
            }));
  }

  private static void changeIndexes(Client client) {
    var _ = client.random().nextInt(6) == 0 ? client.declareCommonFlag() : client.changeAnyIndex();
  }

  private static void work(Client client) {
    var _ = client.random().nextInt(3) == 0 ? client.askAnything() : client.writeAnything();
  }

  private void demandOfAClient(String goal, Predicate<Client> attempt) {
    demand(goal, insist(attempt)::isDone);
  }

  /** Has a client of some proxy try until it succeeds. */
  private CompletableFuture<?> insist(Predicate<Client> attempt) {
    demand(
        "the proxies run",
        () ->
            proxies.values().stream().filter(proxy -> proxy.process.isAlive()).count()
                == scenario.proxies());
    Proxy proxy =
        proxies.values().stream().toList().get(simulation.random().nextInt(scenario.proxies()));
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Runnable retry =
        () -> {
          while (!attempt.test(proxy.client)) {
            Fiber.sleep(MAX_THINK_NANOS);
          }
          done.complete(true);
        };
    proxy.process.execute(() -> Fiber.start(proxy.process, retry));
    return done;
  }

  private void demand(String goal, BooleanSupplier reached) {
    if (!simulation.tryRunUntil(reached, PROGRESS_LIMIT)) {
      // A wrong answer explains more than the stall that follows it.
      HistoryCheck.run(history, observer.commits());
      throw new AssertionError(
          "no progress: waited in vain until "
              + goal
              + ". "
              + observer.image().placements()
              + " "
              + observer.image().nodes());
    }
  }
}
