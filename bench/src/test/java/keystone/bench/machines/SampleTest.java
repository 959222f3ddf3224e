package keystone.bench.machines;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SampleTest {
  @Test
  void growthIsCutToTheSpanAndSurvivesARestart() {
    List<Sample> samples =
        List.of(
            sample(0, Map.of("OutSegs", 100.0, "storage syncs a", 50.0, "storage syncs b", 0.0)),
            sample(10, Map.of("OutSegs", 200.0, "storage syncs a", 70.0, "storage syncs b", 2.0)),
            sample(20, Map.of("OutSegs", 300.0, "storage syncs a", 8.0)),
            sample(30, Map.of("OutSegs", 700.0, "storage syncs a", 12.0, "storage syncs b", 90.0)));

    assertThat(Sample.growth(samples, 5, 25))
        .containsOnly(
            Map.entry("OutSegs", 50.0 + 100 + 200), Map.entry("storage syncs", 10.0 + 1 + 8 + 2));
  }

  private static Sample sample(long millis, Map<String, Double> counters) {
    return new Sample(millis, "storage", counters);
  }
}
