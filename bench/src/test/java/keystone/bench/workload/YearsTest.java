package keystone.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import org.junit.jupiter.api.Test;

class YearsTest {
  private static final int ACCOUNTS = 2_000;
  private static final double RATE = 100;

  @Test
  void inItsSecondYearARunSpreadsTransfersOverAllAccountsAndDeletesItsOwn() {
    FraudGraph graph = new FraudGraph(new GraphSpec(ACCOUNTS / 1e6, 15, true, 3));
    Workload workload = new Workload(graph, 5);
    workload.runForYears();
    double yearSeconds = workload.secondsPerYear(Mix.STANDARD, RATE);
    Schedule run = workload.next(Mix.STANDARD, RATE, (int) (2 * yearSeconds), 1).getFirst();

    int[] paymentsByTenth = new int[10];
    Set<List<Long>> added = new HashSet<>();
    int deletes = 0;
    for (int i = 0; i < run.size(); i++) {
      List<Long> transfer = List.of(run.argument(i, 0), run.argument(i, 1), run.argument(i, 2));
      boolean secondYear = run.dueNanos(i) > yearSeconds * 1e9;
      if (run.operation(i) == Operation.ADD_TRANSFER) {
        added.add(transfer);
        long payer = graph.accountOf(transfer.getFirst());
        paymentsByTenth[(int) (10 * payer / ACCOUNTS)] += secondYear ? 1 : 0;
      } else if (run.operation(i) == Operation.DELETE_TRANSFER && secondYear) {
        assertThat(added.contains(transfer)).isTrue();
        deletes++;
      }
    }
    assertThat(deletes).isGreaterThan(1_500);
    for (int payments : paymentsByTenth) {
      assertThat(payments / (ACCOUNTS / 10.0)).isBetween(14.0, 18.0);
    }
  }
}
