package keystone.sim.width;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.sim.latency.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every machine stalls now and then (P10c). The clock is simulated, so the bounds are exact. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
final class NoisyRunTest {
  @Parameter long seed;

  @Test
  void healthyNodesStay() {
    NoisyRun.Result result = NoisyRun.of(new NoisyRun.Plan(seed, 48, 5, 20, false), Trouble.NONE);

    assertThat(result.counts().get("benchings")).isLessThanOrEqualTo(6);
    assertThat(result.counts().get("moves")).isZero();
    assertThat(result.traversals().p99Millis()).isLessThan(42);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "STUTTER", "LEADER_PAUSE"})
  void aFaultStandsOutFromTheNoiseAndMovesNothing(Trouble trouble) {
    NoisyRun.Result result = NoisyRun.of(new NoisyRun.Plan(seed, 12, 25, 3, false), trouble);

    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
    assertThat(result.traversals().worstSecondMillis()).isLessThan(100);
    assertThat(result.writes().worstSecondMillis()).isLessThan(100);
    assertThat(result.counts().get("moves")).isZero();
  }
}
