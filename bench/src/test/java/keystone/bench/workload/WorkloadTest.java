package keystone.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import keystone.bench.system.Product;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  @Test
  void drawsEachOperationAtItsShareOfTheRate() {
    FraudGraph graph = new FraudGraph(new GraphSpec(0.01, 15, false, 1));
    Schedule schedule = new Workload(graph, 1).next(Mix.STANDARD, 10_000, 10, 1).getFirst();
    int[] counts = new int[Operation.ALL.size()];
    IntStream.range(0, schedule.size()).forEach(i -> counts[schedule.operation(i).ordinal()]++);
    int[] expected = {40_000, 25_000, 20_000, 15_000, 0, 0, 0, 60_000, 7_500, 3_750, 3_750};
    for (int i = 0; i < expected.length; i++) {
      assertThat(counts[i]).isCloseTo(expected[i], within(expected[i] / 20));
    }
  }

  @Test
  void recentTraversalsStartAtActiveAccounts() {
    FraudGraph graph = new FraudGraph(new GraphSpec(0.01, 15, true, 1));
    Schedule schedule = new Workload(graph, 1).next(Mix.STANDARD, 5_000, 2, 1).getFirst();
    assertThat(IntStream.range(0, schedule.size()))
        .anyMatch(i -> schedule.traffic(i) == Traffic.COLD)
        .filteredOn(i -> schedule.traffic(i) == Traffic.TRAVERSALS)
        .allMatch(i -> graph.accountOf(schedule.argument(i, 0)) < 1_000)
        .allMatch(i -> schedule.operation(i).parameters().contains("since"));
  }

  @Test
  void aHotSetStaysUntilItJumpsAndTheColdStreamStartsAnywhere() {
    FraudGraph graph = new FraudGraph(new GraphSpec(0.01, 15, false, 1));
    Mix mix = Mix.STANDARD.withCold(1).withStarts(new Starts.HotSet(20, 10));
    Workload workload = new Workload(graph, 1);
    Schedule first = workload.next(mix, 1_000, 5, 1).getFirst();
    Schedule second = workload.next(mix, 1_000, 5, 1).getFirst();
    Schedule jumped = workload.next(mix, 1_000, 5, 1).getFirst();

    Set<Long> hot = starts(first, Traffic.TRAVERSALS);
    assertThat(hot).hasSize(20).isEqualTo(starts(second, Traffic.TRAVERSALS));
    assertThat(starts(jumped, Traffic.TRAVERSALS)).hasSize(20).doesNotContainAnyElementsOf(hot);
    assertThat(starts(first, Traffic.COLD)).hasSizeGreaterThan(3_000);
  }

  private static Set<Long> starts(Schedule schedule, Traffic stream) {
    return IntStream.range(0, schedule.size())
        .filter(i -> schedule.traffic(i) == stream)
        .mapToObj(i -> schedule.argument(i, 0))
        .collect(Collectors.toSet());
  }

  @Test
  void ranksFollowZipfsLaw() {
    Zipf zipf = new Zipf(1_000);
    SplittableRandom random = new SplittableRandom(1);
    int[] counts = new int[1_000];
    IntStream.range(0, 1_000_000).forEach(_ -> counts[(int) zipf.next(random)]++);
    double sum = IntStream.rangeClosed(1, 1_000).mapToDouble(rank -> Math.pow(rank, -0.99)).sum();
    for (int rank : new int[] {1, 2, 3, 10, 100, 1_000}) {
      double expected = 1e6 * Math.pow(rank, -0.99) / sum;
      assertThat((double) counts[rank - 1]).isCloseTo(expected, within(4 * Math.sqrt(expected)));
    }
  }

  @Test
  void everySystemHasEveryStatementWithItsParameters() {
    for (Product product : Product.values()) {
      for (Statement statement : product.statements().all()) {
        assertThat(statement.parameters()).allMatch(name -> statement.text().contains("$" + name));
      }
    }
  }
}
