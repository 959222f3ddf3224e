package keystone.sim.width;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.sim.latency.Trouble;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes whose hosts starve them for a second are not benched (P10c, P10e). The clock is simulated.
 */
final class StarvedNodesTest {
  private static final long MOST_BENCHINGS = 2;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theyStay(long seed) {
    NoisyRun.Result result = NoisyRun.of(new NoisyRun.Plan(seed, 48, 15, 10, true), Trouble.NONE);

    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
    assertThat(result.counts().get("benchings")).isLessThanOrEqualTo(MOST_BENCHINGS);
  }
}
