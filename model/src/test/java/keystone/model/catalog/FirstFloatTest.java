package keystone.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FirstFloatTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 1e-12, 0.3, 1.2, -1e-12, -7.7, 1700000000.1, 1.7e18, -9e18})
  void itPartsTheFloatsAsItsCutoffDoes(double given) {
    TimePoint cutoff = TimePoint.of(given);

    assertThat(TimePoint.of(cutoff.firstFloat())).isGreaterThanOrEqualTo(cutoff);
    assertThat(TimePoint.of(Math.nextDown(cutoff.firstFloat()))).isLessThan(cutoff);
  }
}
