package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import keystone.blob.BlobStore;
import keystone.directory.client.HistoryClient;
import keystone.model.KeystoneException;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.node.history.Rebuild;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.cluster.Statements;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.store.StoreSettings;
import keystone.wire.Message;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/** A cluster with an archived graph, whose disks a test loses. */
abstract class RebuildFixture {
  static final Duration LIMIT = Duration.ofMinutes(2);
  static final int PARTITIONS = 8;
  static final String ROWS = "MATCH (a:A) RETURN [a.id, a.u]";
  private static final String HALVES =
      "MATCH (%s:A) WITH * MATCH (a)-[e:E]->(b) RETURN [a.id, b.id, id(e), e.n]";

  final Simulation simulation = new Simulation(1);
  final Observer observer = Observer.withoutChecks();
  final List<Statements> proxies = new ArrayList<>();
  final SimProcess operator = simulation.newProcess("operator", new Levels(1, Level.NEWEST));
  BiPredicate<String, Message> isLost = (_, _) -> false;
  SimCluster cluster;
  List<Machine> victims = List.of();

  @BeforeEach
  void writeAndArchive(TestInfo test) {
    cluster =
        new SimCluster(
            simulation,
            new Scenario(
                test.getTags().contains("wide") ? 12 : 5, 0, PARTITIONS, 2, false, List.of()),
            NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), null)),
            observer,
            (process, database) -> proxies.add(new Statements(process, database)));
    simulation.network().setTap((from, _, message) -> !isLost.test(from, message));
    Levels build =
        test.getTags().contains("first-level")
            ? Levels.ONLY_FIRST
            : test.getTags().contains("second-level")
                ? new Levels(2, 2)
                : test.getTags().contains("third-level") ? new Levels(3, 3) : Levels.OF_THIS_BUILD;
    cluster.machines().forEach(machine -> machine.restartAs(build));
    simulation.runUntil(() -> cluster.isFullyReplicated() && proxies.size() == 2, LIMIT);
    run("CREATE CONSTRAINT FOR (a:A) REQUIRE a.id IS KEY");
    run("CREATE CONSTRAINT u FOR (a:A) REQUIRE a.u IS UNIQUE");
    run("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    run("CREATE CONSTRAINT typed FOR (a:A) REQUIRE a.u IS :: INTEGER");
    run("UNWIND range(0, 39) AS id CREATE (:A {id: id, u: id})");
    run("CALL keystone.checkpoint('early')");
    link(1);
    link(2);
    simulation.runFor(Duration.ofSeconds(5));
    victims = holdersOf(3);
  }

  void rebuild() {
    Rebuild rebuild = newRebuild();
    apply(rebuild, await(rebuild::plan).orElseThrow());
  }

  List<Machine> holdersOf(int partition) {
    List<String> names =
        observer.image().placement(partition).inSync().stream()
            .map(copy -> observer.image().node(copy.node()).name())
            .toList();
    return cluster.storage().stream().filter(node -> names.contains(node.name())).toList();
  }

  Set<Object> edges() {
    Set<Object> outgoing = rows(HALVES.formatted("a"));
    assertThat(rows(HALVES.formatted("b"))).isEqualTo(outgoing);
    return outgoing;
  }

  void loseDisks(List<Machine> nodes) {
    nodes.forEach(Machine::losePower);
    nodes.forEach(node -> node.swapDisk(simulation.newDisk()));
    nodes.forEach(Machine::start);
    simulation.runFor(Duration.ofMillis(1500));
  }

  HistoryClient directory() {
    return new HistoryClient(
        operator, operator, cluster.directoryAddresses(), () -> observer.image().clusterId());
  }

  Rebuild newRebuild() {
    return new Rebuild(operator, operator, directory(), blobs(), StoreSettings.withMemory(1 << 20));
  }

  void apply(Rebuild rebuild, Rebuild.Plan plan) {
    await(() -> {
      rebuild.apply(plan);
      return true;
    });
  }

  BlobStore blobs() {
    return cluster.bucket().through(operator);
  }

  static String linking(int step) {
    return "MATCH (a:A) MATCH (b:A {id: a.id + %1$d}) CREATE (a)-[:E {n: %1$d}]->(b)"
        .formatted(step);
  }

  void link(int step) {
    run(linking(step));
  }

  Set<Object> rows(String statement) {
    return Set.copyOf(run(statement));
  }

  List<Object> run(String statement) {
    return proxies.getFirst().await(simulation, statement, LIMIT);
  }

  /** Gives "ok", or else the failure's code. */
  String runKeyed(int key, String statement) {
    return simulation.await(startKeyed(key, statement), LIMIT);
  }

  CompletableFuture<String> startKeyed(int key, String statement) {
    return startKeyed(key, TransactionOptions.DEFAULT_TIMEOUT, statement);
  }

  CompletableFuture<String> startKeyed(int key, long timeoutMillis, String statement) {
    Statements proxy = proxies.getFirst();
    TransactionOptions options =
        new TransactionOptions(false, timeoutMillis, Map.of("idempotencyKey", "k" + key));
    return Fiber.submit(
        proxy.process(),
        () -> {
          try (Transaction transaction = proxy.database().begin(options)) {
            CalmCluster.autoCommit(transaction, statement, Map.of());
          } catch (KeystoneException e) {
            return e.code().name();
          }
          return "ok";
        });
  }

  <T> T await(Supplier<T> work) {
    return simulation.await(Fiber.submit(operator, work), LIMIT);
  }
}
