package keystone.sim.width;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.sim.latency.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every machine stalls now and then (P10c). The clock is simulated, so the bounds are exact. */
final class NoisyRunTest {
  @Test
  void healthyNodesStay() {
    NoisyRun.Result result = NoisyRun.of(new NoisyRun.Plan(1, 48, 5, 20, false), Trouble.NONE);

    assertThat(result.counts().get("benchings")).isLessThanOrEqualTo(6);
    assertThat(result.counts().get("moves")).isZero();
    assertThat(result.traversals().p99Millis()).isLessThan(42);
  }

  @Test
  void nodesThatAreStarvedForASecondStay() {
    NoisyRun.Result result = NoisyRun.of(new NoisyRun.Plan(1, 48, 15, 10, true), Trouble.NONE);

    assertThat(result.counts().get("benchings")).isLessThanOrEqualTo(2);
    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "STUTTER", "LEADER_PAUSE"})
  void aFaultStandsOutFromTheNoiseAndMovesNothing(Trouble trouble) {
    NoisyRun.Result result = NoisyRun.of(new NoisyRun.Plan(1, 12, 25, 3, false), trouble);

    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
    assertThat(result.traversals().worstSecondMillis()).isLessThan(100);
    assertThat(result.writes().worstSecondMillis()).isLessThan(100);
    assertThat(result.counts().get("moves")).isZero();
  }
}
