package keystone.bench.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DriftTest {
  @Test
  void theLastPeriodIsComparedWithTheFirstAfterAYear() {
    List<SoakPeriod> periods =
        List.of(period(0, 90, 5), period(10, 90, 5), period(20, 20, 100), period(30, 21.9, 91));
    assertThat(new Drift(periods, 11).drifted()).isEmpty();
    assertThat(new Drift(periods, 10).drifted()).containsExactly("Writes' p99, ms", "Stored, MB");
  }

  @Test
  void aPercentileAmongFailuresIsNeverSteady() {
    double miss = Double.POSITIVE_INFINITY;
    List<SoakPeriod> periods = List.of(period(0, 1, 1), period(10, miss, 1), period(20, miss, 1));
    assertThat(new Drift(periods, 10).drifted()).containsExactly("Writes' p99, ms");
  }

  private static SoakPeriod period(int fromSeconds, double writeP99Millis, double storedBytes) {
    return new SoakPeriod(
        fromSeconds, 10, writeP99Millis, 0, 1, new Usage(1, 1, 1, storedBytes, 1, 1, 1));
  }
}
