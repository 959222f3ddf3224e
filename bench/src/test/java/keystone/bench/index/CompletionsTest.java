package keystone.bench.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompletionsTest {
  @ParameterizedTest
  @CsvSource({"0, 30, 30", "45, 48, 8", "45, 60, 10", "39, 60, 40", "60, 100, 45", "52, 54, 4"})
  void aGapCountsFromTheLastCompletionBeforeTheSpan(long from, long to, long longest) {
    Completions completions = new Completions(0);
    LongStream.of(40, 50, 55).forEach(completions::add);

    assertThat(completions.longestGap(from, to).toNanos()).isEqualTo(longest);
  }
}
