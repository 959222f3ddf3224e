package keystone.sim.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.node.replica.NodeSettings;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.Transaction;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.Scenario;
import keystone.sim.check.HistoryCheck;
import keystone.sim.check.Observer;
import keystone.sim.cluster.Machine;
import keystone.sim.cluster.SimCluster;
import keystone.sim.fault.Fault;
import keystone.sim.fault.Nemesis;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One transaction goes on reading through a storm of every fault, and through far more writes than
 * the nodes can hold unflushed. It must never fail, nor leave its version. {@code -Dpin.seeds=N}
 * runs more.
 */
final class LongReadTest {
  private static final Duration STORM = Duration.ofSeconds(10);
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final long THINK_NANOS = MILLISECONDS.toNanos(100);
  private static final int WRITES_PER_PHASE = 100;

  private final History history = new History();
  private final Observer observer = new Observer();
  private final Set<Long> versionsRead = new TreeSet<>();
  private boolean writing;
  private boolean reading = true;

  private interface Trouble {
    void bring(Simulation simulation, SimCluster cluster, SimProcess reader);
  }

  static LongStream seeds() {
    // A higher -Dpin.seeds finds rarer bugs, by how much was not measured. It is low to keep the
    // suite short; raise it after a change to pins. See journal/pins.md.
    return LongStream.rangeClosed(1, Long.getLong("pin.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsItsVersion(long seed) {
    readThrough(
        seed,
        (simulation, cluster, _) -> {
          Nemesis nemesis = new Nemesis(simulation, cluster, List.of(Fault.values()), _ -> {});
          nemesis.start();
          simulation.runFor(STORM);
          nemesis.stop();
          simulation.runUntil(nemesis::isHealed, LIMIT);
          cluster.calm();
        });
  }

  /** The new leader has never heard of the reader's pin, nor of a live session to wait for. */
  @ParameterizedTest
  @ValueSource(strings = {"directory", ""})
  void keepsItsVersionWhileItStallsThroughARestartOf(String prefix) {
    readThrough(
        1,
        (simulation, cluster, reader) -> {
          reader.pause();
          simulation.runFor(Duration.ofSeconds(3));
          List<Machine> restarted =
              cluster.machines().stream().filter(each -> each.name().startsWith(prefix)).toList();
          restarted.forEach(Machine::losePower);
          restarted.forEach(Machine::start);
          simulation.runFor(Duration.ofSeconds(12));
          reader.resume();
        });
  }

  private void readThrough(long seed, Trouble trouble) {
    Simulation simulation = new Simulation(seed);
    Scenario scenario = new Scenario(4, 0, 3, 1, seed % 3 == 0, List.of(Fault.values()));
    SimCluster cluster =
        new SimCluster(simulation, scenario, NodeSettings.tiny(), observer, this::startWriters);
    simulation
        .network()
        .setTap((_, _, message) -> {
          observer.onSend(message);
          return true;
        });
    cluster.machines().forEach(Machine::start);
    simulation.runUntil(cluster::isFullyReplicated, LIMIT);
    SimProcess reader = simulation.newProcess("reader", SimCluster.NEW_BUILD);
    Database database = proxyOn(reader);
    Client first = new Client(database, history, reader.random());
    assertThat(simulation.await(Fiber.submit(reader, first::setUp), LIMIT)).isTrue();
    writing = true;
    awaitWrites(simulation);

    CompletableFuture<Integer> rounds = Fiber.submit(reader, () -> read(database));
    simulation.runFor(Duration.ofMillis(1500));
    trouble.bring(simulation, cluster, reader);
    awaitWrites(simulation);
    writing = false;
    reading = false;

    assertThat(simulation.await(rounds, LIMIT)).isGreaterThan(1);
    assertThat(versionsRead).hasSize(1);
    HistoryCheck.run(history, observer.commits());
  }

  private void awaitWrites(Simulation simulation) {
    int goal = history.acknowledged().size() + WRITES_PER_PHASE;
    simulation.runUntil(() -> history.acknowledged().size() >= goal, LIMIT);
  }

  private void startWriters(SimProcess process, Database database) {
    Client client = new Client(database, history, process.random());
    Runnable work =
        () -> {
          while (true) {
            var _ = writing && client.writeAnything();
            Fiber.sleep(process.random().nextLong(THINK_NANOS));
          }
        };
    for (int i = 0; i < 3; i++) {
      process.execute(() -> Fiber.start(process, work));
    }
  }

  private int read(Database database) {
    TransactionOptions readOnly =
        new TransactionOptions(true, TransactionOptions.NO_TIMEOUT, Map.of());
    try (Transaction transaction = database.begin(readOnly)) {
      int rounds = 0;
      for (boolean last = false; !last; rounds++) {
        last = !reading;
        for (Question question : Question.values()) {
          ask(transaction, question);
          Fiber.sleep(THINK_NANOS);
        }
      }
      return rounds;
    }
  }

  private void ask(Transaction transaction, Question question) {
    List<String> rows = new ArrayList<>();
    transaction.run(
        transaction.prepare(question.cypher),
        new HashMap<>(Question.PARAMETERS),
        row -> rows.add(Arrays.toString(row)));
    versionsRead.add(transaction.version());
    history
        .answers()
        .add(new History.Answer(question, transaction.version(), rows.stream().sorted().toList()));
  }

  /** The nemesis knows nothing of this process, since no read outlives its own proxy. */
  private static Database proxyOn(SimProcess process) {
    List<Address> directory =
        IntStream.range(0, 3).mapToObj(i -> new Address("directory-" + i, 1)).toList();
    Address bolt = new Address(process.name(), 1);
    return new ProxyCore(process, process, directory, bolt, TransactionLimits.DEFAULT)
        .newLoop(process, process);
  }
}
