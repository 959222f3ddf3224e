package keystone.bench.run;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
    "60, 5, 150, 25, a move was under way for 25 s",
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
                    .stalls(ofSeconds(seconds), ofSeconds(withoutBuild), List.of(before, after))))
        .isEqualTo(stall);
  }

  @ParameterizedTest
  @CsvSource({"3, 20, 0", "3, 22, 1", "19, 22, 1", "21, 22, 1", "37, 137, 1"})
  void aSlowMoveIsSeenThoughItEndsBeforeTheRun(int fromSecond, int seconds, int stalls) {
    Progress progress = new Progress(ofSeconds(20));
    List<Moves> looks = new ArrayList<>();
    Duration now = Duration.ZERO;
    while (now.toSeconds() < 200) {
      Duration age = now.minusSeconds(fromSecond);
      boolean moving = age.isPositive() && age.compareTo(ofSeconds(seconds)) <= 0;
      looks.add(new Moves(now.toSeconds(), moving ? age : Duration.ZERO));
      now = now.plus(progress.untilNextLook(looks.getLast().oldest()));
    }

    assertThat(progress.stalls(now, Duration.ZERO, looks)).hasSize(stalls);
  }
}
