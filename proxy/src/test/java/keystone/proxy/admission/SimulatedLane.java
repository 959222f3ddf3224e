package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.model.access.AccessPolicy;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Feed;
import keystone.model.catalog.FenceHistory;
import keystone.model.catalog.Team;
import keystone.model.catalog.Tokens;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Watchdog;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * One simulated loop with ten places unless told otherwise, and a record of what became of its
 * statements.
 */
final class SimulatedLane {
  record Answer(String team, long millis) {}

  record Refusal(String team, KeystoneException error) {
    keystone.proxy.retry.@Nullable Refusal cause() {
      return keystone.proxy.retry.Refusal.behind(error);
    }
  }

  final Simulation simulation = new Simulation(1);
  final SimProcess loop = simulation.newProcess("proxy");
  final TeamLedger ledger = new TeamLedger(loop, this::settings);
  final List<Answer> answers = new ArrayList<>();
  final List<Refusal> refusals = new ArrayList<>();

  /** Of the statements that start from now on, or 0 for none. */
  long timeoutMillis;

  private final Watchdog watchdog = new Watchdog(loop);
  private final List<Admission> admissions;
  private int started;
  private long version;

  private TeamLedger.Settings settings = new TeamLedger.Settings(Catalog.EMPTY, 1);

  SimulatedLane() {
    this(10);
  }

  SimulatedLane(int mostPlaces) {
    this(mostPlaces, 1);
  }

  /** Stands for several proxies of one loop, which get statements in turn. */
  SimulatedLane(int mostPlaces, int loops) {
    admissions =
        Stream.iterate(ledger, _ -> new TeamLedger(loop, this::settings))
            .limit(loops)
            .map(own -> new Admission(loop, own, mostPlaces, () -> {}))
            .toList();
  }

  private TeamLedger.Settings settings() {
    return settings;
  }

  void define(int proxies, Team... teams) {
    List<Team> sorted = Stream.of(teams).sorted(Comparator.comparing(Team::name)).toList();
    Tokens none = Tokens.EMPTY;
    settings =
        new TeamLedger.Settings(
            new Catalog(
                ++version,
                0,
                none,
                none,
                none,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                sorted,
                0,
                0,
                List.of(),
                FenceHistory.NONE,
                Feed.OFF,
                AccessPolicy.INITIAL,
                List.of()),
            proxies);
  }

  /** Starts a statement that holds a place for 10 ms, while storage nodes do this work for it. */
  void start(String team, long workMicros, int coldReads) {
    start(
        team,
        (meter, lifeline) -> {
          lifeline.sleep(MILLISECONDS.toNanos(10));
          meter.addRemoteWork(1000 * workMicros, coldReads);
        });
  }

  void start(String team, BiConsumer<TransactionMeter, Lifeline> work) {
    start(team, _ -> {}, work);
  }

  void start(
      String team, Consumer<TransactionMeter> setUp, BiConsumer<TransactionMeter, Lifeline> work) {
    start(started++ % admissions.size(), team, setUp, work, () -> {});
  }

  void start(
      int onLoop,
      String team,
      Consumer<TransactionMeter> setUp,
      BiConsumer<TransactionMeter, Lifeline> work,
      Runnable ended) {
    long timeout = timeoutMillis;
    Fiber.start(
        loop,
        () -> {
          Lifeline lifeline = watchdog.watch(timeout, () -> {});
          TransactionMeter meter = admissions.get(onLoop).open(team, lifeline);
          setUp.accept(meter);
          try {
            meter.beginStep();
            meter.start();
            work.accept(meter, lifeline);
            meter.endStep();
            answers.add(new Answer(team, (loop.nowNanos() - lifeline.startNanos()) / 1_000_000));
          } catch (KeystoneException e) {
            refusals.add(new Refusal(team, e));
          }
          meter.close();
          watchdog.forget(lifeline);
          ended.run();
        });
  }

  void eachMillisecond(int millis, Runnable offer) {
    for (int tick = 0; tick < millis; tick++) {
      offer.run();
      simulation.runFor(Duration.ofMillis(1));
    }
  }

  void forget() {
    answers.clear();
    refusals.clear();
  }

  List<Long> latenciesOf(String team) {
    return answers.stream().filter(each -> each.team.equals(team)).map(Answer::millis).toList();
  }
}
