package keystone.bench.run;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import keystone.bench.run.Progress.Moves;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressTest {
  @ParameterizedTest
  @CsvSource({
    "60, 20, 103, 20, ''",
    "60, 21, 150, 1, no index was built for 21 s",
    "8, 35, 100, 1, no index was built for 35 s",
    "60, 5, 102, 1, 2 moves completed in 60 s",
    "60, 5, 150, 25, a move has been under way for 25 s",
    "60, 5, 7, 1, ''",
    "60, 5, 0, 0, 0 moves completed in 60 s"
  })
  void aRunNeedsBuildsAndMovesThroughout(
      int seconds, int withoutBuild, long movesAfter, int oldestMove, String stall) {
    Moves before = new Moves(100, ofSeconds(0));
    Moves after = new Moves(movesAfter, ofSeconds(oldestMove));

    assertThat(
            String.join(
                "; ",
                new Progress(ofSeconds(20))
                    .stalls(ofSeconds(seconds), ofSeconds(withoutBuild), before, after)))
        .isEqualTo(stall);
  }
}
