package keystone.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import keystone.bench.workload.Mix;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Outcome;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Traffic;
import keystone.bench.workload.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays real schedules against a plain database that is right, or wrong in one chosen way. */
class AnswerCheckerTest {
  private FraudGraph graph = new FraudGraph(new GraphSpec(0.001, 8, false, 3));
  private PlainDatabase database = new PlainDatabase(graph);
  private Workload workload = new Workload(graph, 3);
  private final SplittableRandom random = new SplittableRandom(3);

  /** Request {@code i} takes effect at time {@code i}, and is in flight this long either side. */
  private int overlap = 1;

  private interface Server {
    void serve(Schedule schedule, int request, long doneNanos);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsRightAnswersAmidConcurrentWrites(boolean locality) {
    graph = new FraudGraph(new GraphSpec(0.001, 8, locality, 3));
    database = new PlainDatabase(graph);
    workload = new Workload(graph, 3);
    overlap = 40;
    Verdict verdict = check(play(this::honestly));
    assertThat(verdict.examples()).isEmpty();
    assertThat(verdict.checked()).isGreaterThan(900).isGreaterThan(verdict.exact() + 100);
  }

  @Test
  void acceptsEitherFateOfAWriteWithAnUnknownOutcome() {
    Schedule run =
        play((schedule, request, done) -> {
          if (!schedule.operation(request).writes() || random.nextBoolean()) {
            honestly(schedule, request, done);
          }
          if (schedule.operation(request).writes()) {
            schedule.failed(request, done, Outcome.UNKNOWN, "lost", "");
          }
        });
    assertThat(check(run).examples()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"ADD_TRANSFER", "USE_DEVICE", "DELETE_TRANSFER"})
  void catchesAnAcknowledgedWriteThatWasLost(Operation lost) {
    Schedule run =
        play((schedule, request, done) -> {
          if (schedule.operation(request) == lost) {
            schedule.answered(request, done, LongList.of());
          } else {
            honestly(schedule, request, done);
          }
        });
    assertThat(check(run).wrong()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"ADD_TRANSFER", "USE_DEVICE", "DELETE_TRANSFER"})
  void catchesARefusedWriteThatWasApplied(Operation refused) {
    Schedule run =
        play((schedule, request, done) -> {
          honestly(schedule, request, done);
          if (schedule.operation(request) == refused) {
            schedule.failed(request, done, Outcome.REFUSED, "busy", "");
          }
        });
    assertThat(check(run).wrong()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void followsFlagsThroughAMovingWindowAndCatchesALostChange(int lostValue) {
    graph = new FraudGraph(new GraphSpec(0.02, 8, true, 3));
    database = new PlainDatabase(graph);
    workload = new Workload(graph, 3);
    overlap = 40;
    Schedule run =
        play(
            workload.next(new Mix(1, 0, Set.copyOf(Operation.ALL)), 3_000, 10, 1).getFirst(),
            (schedule, request, done) -> {
              if (schedule.operation(request) == Operation.SET_FLAGGED
                  && schedule.argument(request, 1) == lostValue) {
                schedule.answered(request, done, LongList.of());
              } else {
                honestly(schedule, request, done);
              }
            });
    assertThat(check(run).wrong() > 0).isEqualTo(lostValue >= 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsEdgesThatAllExpireAndAreMergedAgainAndCatchesALostCutoff(boolean lost) {
    graph = new FraudGraph(new GraphSpec(0.001, 8, true, 3));
    database = new PlainDatabase(graph);
    workload = new Workload(graph, 3);
    workload.expireOldEdges();
    overlap = 40;
    Schedule run =
        play(
            workload.next(new Mix(10, 0.5, Set.copyOf(Operation.ALL)), 25, 120, 1).getFirst(),
            (schedule, request, done) -> {
              if (lost && schedule.operation(request) == Operation.EXPIRE) {
                schedule.answered(request, done, LongList.of());
              } else {
                honestly(schedule, request, done);
              }
            });
    assertThat(check(run).wrong() > 0).isEqualTo(lost);
  }

  @Test
  void remembersTheOrderOfFlagChangesFromOneInvocationToTheNext(@TempDir Path folder)
      throws IOException {
    long id = graph.accountId(7);
    WriteFile file = new WriteFile(folder.resolve("writes"));
    for (int value : new int[] {1, 0, 1}) {
      file.replayInto(new Model(graph));
      Schedule schedule = new Schedule(1);
      schedule.add(0, Traffic.WRITES, Operation.SET_FLAGGED, id, value);
      schedule.sent(0, System.nanoTime() + 1);
      schedule.answered(0, System.nanoTime() + 2, LongList.of());
      file.append(List.of(schedule));
      Model model = new Model(graph);
      file.replayInto(model);
      View view = View.smallest(new Span(System.nanoTime(), System.nanoTime()));
      assertThat(model.flags.flagged(7, view)).isEqualTo(value == 1);
      assertThat(view.metConcurrentWrite()).isFalse();
    }
  }

  @Test
  void catchesATransferAppliedTwice() {
    Schedule run =
        play((schedule, request, done) -> {
          honestly(schedule, request, done);
          honestly(schedule, request, done);
        });
    assertThat(check(run).wrong()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {-50, 50})
  void catchesReadsOfAStaleOrAFutureGraph(int shift) {
    Schedule run =
        play((schedule, request, done) -> {
          honestly(schedule, request, done);
          if (!schedule.operation(request).writes()) {
            LongList answer = new LongArrayList(schedule.answer(request));
            schedule.sent(request, (long) request + shift);
            schedule.answered(request, done + shift, answer);
          }
        });
    assertThat(check(run).wrong()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARED_DEVICES", "TOP_PAYEES", "REACH", "RINGS"})
  void catchesEveryAnswerThatIsOffByOne(Operation operation) {
    assertAllCaught(
        operation,
        answer -> {
          int at = random.nextInt(answer.size());
          answer.set(at, answer.getLong(at) + (random.nextBoolean() ? 1 : -1));
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARED_DEVICES", "TOP_PAYEES"})
  void catchesEveryAnswerThatLacksItsLastRow(Operation operation) {
    assertAllCaught(operation, answer -> answer.size(answer.size() - 2));
  }

  @Test
  void catchesEveryRepeatedRow() {
    assertAllCaught(
        Operation.TOP_PAYEES,
        answer -> {
          answer.addAll(0, LongList.of(answer.getLong(0), answer.getLong(1)));
          answer.size(Math.min(20, answer.size()));
        });
  }

  @Test
  void remembersWritesFromOneInvocationToTheNext(@TempDir Path folder) throws IOException {
    WriteFile file = new WriteFile(folder.resolve("writes"));
    assertThat(file.replayInto(new Model(graph))).isZero();
    file.append(List.of(play(this::honestly)));
    List<Schedule> second = List.of(play(this::honestly));
    Model model = new Model(graph);
    assertThat(file.replayInto(model)).isGreaterThan(600);
    model.record(second);
    assertThat(AnswerChecker.check(model, second, Traffic.TRAVERSALS).wrong()).isZero();
    assertThat(check(second.getFirst()).wrong()).isPositive();
    Model other = new Model(new FraudGraph(new GraphSpec(0.002, 8, false, 3)));
    assertThatThrownBy(() -> file.replayInto(other)).hasMessageContaining("size=0.001");
  }

  private void assertAllCaught(Operation operation, Consumer<LongList> damage) {
    long[] damaged = {0};
    Schedule run =
        play((schedule, request, done) -> {
          honestly(schedule, request, done);
          if (schedule.operation(request) == operation && !schedule.answer(request).isEmpty()) {
            LongList answer = new LongArrayList(schedule.answer(request));
            damage.accept(answer);
            schedule.answered(request, done, answer);
            damaged[0]++;
          }
        });
    assertThat(check(run).wrong()).isPositive().isEqualTo(damaged[0]);
  }

  private void honestly(Schedule schedule, int request, long doneNanos) {
    long[] arguments = new long[Operation.MAX_PARAMETERS];
    schedule.copyArguments(request, arguments);
    schedule.answered(request, doneNanos, database.run(schedule.operation(request), arguments));
  }

  private Schedule play(Server server) {
    return play(workload.next(Mix.STANDARD, 100, 10, 1).getFirst(), server);
  }

  private Schedule play(Schedule schedule, Server server) {
    for (int request = 0; request < schedule.size(); request++) {
      schedule.sent(request, (long) request - random.nextInt(overlap));
      server.serve(schedule, request, (long) request + random.nextInt(overlap));
    }
    return schedule;
  }

  private Verdict check(Schedule schedule) {
    Model model = new Model(graph);
    List<Schedule> run = List.of(schedule);
    model.record(run);
    return AnswerChecker.check(model, run, Traffic.TRAVERSALS)
        .plus(AnswerChecker.check(model, run, Traffic.COLD));
  }
}
