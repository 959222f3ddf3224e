package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StolenTimeTest {
  private final StolenTime stolen = new StolenTime();

  @ParameterizedTest
  @CsvSource({"40, 60, 43, 43", "40, 0, 0, 0", "1, 2, 4, 52", "0, 0, 0, 100"})
  void itIsAShareOfTheTimeNeededOrOfOneCore(long user, long steal, int suffered, int expected) {
    for (long sample = 1; sample < 60; sample++) {
      stolen.note(
          "cpu  %d 0 %d %d 7 0 0 %d 0 0"
              .formatted(user * sample, user * sample, 90 * sample, 1_000_000 + steal * sample));
    }
    assertThat(stolen.sufferedPercent()).isEqualTo(suffered);
    assertThat(stolen.expectedPercent()).isEqualTo(expected);
  }

  @Test
  void oneBadSampleCountsLittleAndOtherLinesNothing() {
    stolen.note("cpu  100 0 0 0 0 0 0 900");
    stolen.note("cpu  100 0 0 0");
    stolen.note("null");
    assertThat(stolen.sufferedPercent()).isZero();

    stolen.note("cpu  100 0 0 0 0 0 0 1100");
    assertThat(stolen.sufferedPercent()).isEqualTo(17);
  }
}
