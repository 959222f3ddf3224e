package keystone.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Set;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import keystone.bench.graph.Period;
import keystone.bench.workload.Mix;
import keystone.bench.workload.Operation;
import keystone.bench.workload.Schedule;
import keystone.bench.workload.Starts;
import keystone.bench.workload.Traffic;
import keystone.bench.workload.Workload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SteadyWindowTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.12})
  void traversalsKeepTheirSizeWhileWritesRenewTheWholeWindow(double windowShare) {
    FraudGraph graph = new FraudGraph(new GraphSpec(0.2, 15, true, 5, 0, windowShare));
    Model model = new Model(graph);
    Workload workload = new Workload(graph, 5);
    Verdict first = play(workload, model, 0, 0);
    Verdict later = Verdict.NONE;
    for (int run = 1; run <= 4; run++) {
      later = later.plus(play(workload, model, run, 50 * windowShare));
    }
    assertThat(perAnswer(later.vertices(), later) / perAnswer(first.vertices(), first))
        .isBetween(0.95, 1.15);
    assertThat(perAnswer(later.edges(), later) / perAnswer(first.edges(), first))
        .isBetween(0.95, 1.15);
    assertThat(model.latestWriteSeconds() - Period.END_SECONDS)
        .isGreaterThan(Period.RECENT.lengthSeconds());
  }

  private static double perAnswer(long total, Verdict verdict) {
    return (double) total / (double) verdict.checked();
  }

  /** Every request is done at once, with an empty answer: only the sizes are wanted. */
  private static Verdict play(Workload workload, Model model, int run, double writes) {
    Mix mix = new Mix(writes, 0, Set.copyOf(Operation.ALL), Starts.UNIFORM);
    Schedule schedule = workload.next(mix, 500, 60, 1).getFirst();
    for (int request = 0; request < schedule.size(); request++) {
      long nanos = run * 100_000_000_000L + schedule.dueNanos(request);
      schedule.sent(request, nanos);
      schedule.answered(request, nanos, LongList.of());
    }
    model.record(List.of(schedule));
    return AnswerChecker.check(model, List.of(schedule), Traffic.TRAVERSALS);
  }
}
