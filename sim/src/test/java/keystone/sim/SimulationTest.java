package keystone.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A short share of {@code keystone simulate}, which replays any seed that fails here. */
final class SimulationTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Execution(ExecutionMode.CONCURRENT)
  void theClusterKeepsItsPromisesAndRecovers(long seed) {
    Run.Tally tally = Run.of(seed, _ -> {}, false);

    assertThat(tally.commits()).isPositive();
    assertThat(tally.answers()).isPositive();
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 1; seed <= 8; seed++) {
      assertThat(Run.of(seed, _ -> {}, false)).isEqualTo(Run.of(seed, _ -> {}, false));
    }
  }
}
