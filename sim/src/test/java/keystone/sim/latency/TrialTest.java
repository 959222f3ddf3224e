package keystone.sim.latency;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Bounds on the latency of writes beside a slow node. The clock is simulated, so they are exact.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
final class TrialTest {
  @Parameter long seed;

  @ParameterizedTest
  @EnumSource(
      names = {
        "LATE",
        "SLOW_DISK",
        "STUTTER",
        "PAUSE",
        "POWER_LOSS",
        "RESTART",
        "ZONE_CUT",
        "PROXY_CUT"
      })
  void writesGoRoundIt(Trouble trouble) {
    Trial.Result result = Trial.of(plan(seed), trouble);

    assertThat(result.troubled().failures() + result.after().failures()).isZero();
    assertThat(result.troubled().worstSecondMillis()).isLessThan(100);
    assertThat(result.troubled().p99MillisFrom(1))
        .isLessThan(Math.min(50, 1.3 * result.quiet().p99Millis()));
    assertThat(result.after().worstSecondMillis()).isLessThan(50);
    assertThat(result.mostBenched()).isLessThanOrEqualTo(trouble == Trouble.ZONE_CUT ? 8 : 1);
  }

  /** Two losses in a row can cost a few writes over 100 ms, so one second may miss that bound. */
  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void noWriteFailsBesideALossyNode(long seedsFurther) {
    Trial.Result result = Trial.of(plan(seed + seedsFurther), Trouble.LOSSY);

    assertThat(result.troubled().failures() + result.after().failures()).isZero();
    assertThat(result.troubled().worstSecondMillis()).isLessThan(250);
    assertThat(result.after().worstSecondMillis()).isLessThan(50);
    assertThat(result.mostBenched()).isLessThanOrEqualTo(plan(seed).nodes() / 8);
  }

  @ParameterizedTest
  @EnumSource(names = {"TWO_STUTTER", "TWO_PAUSE"})
  void twoOfEightAreGoneRoundWithinTwoSeconds(Trouble trouble) {
    Trial.Result result = Trial.of(new Trial.Plan(seed + 1, 8, 512, 500, 4), trouble);

    assertThat(result.troubled().failures() + result.after().failures()).isZero();
    assertThat(result.troubled().p99MillisFrom(2)).isLessThan(50);
    assertThat(result.after().worstSecondMillis()).isLessThan(50);
  }

  @ParameterizedTest
  @EnumSource(names = {"LEADER_LATE", "LEADER_PAUSE", "LEADER_RESTART"})
  void noWriteFailsWhileALeaderIsReplacedAndReturns(Trouble trouble) {
    Trial.Result result = Trial.of(new Trial.Plan(seed, 4, 16, 300, 8), trouble);

    assertThat(result.troubled().failures() + result.after().failures()).isZero();
    // A leader is spared for the first ten seconds of its process.
    assertThat(result.troubled().p99MillisFrom(6)).isLessThan(50);
    assertThat(result.after().worstSecondMillis()).isLessThan(50);
  }

  @Test
  void withNoFaultNobodyIsBenched() {
    assertThat(Trial.of(plan(seed), Trouble.NONE).mostBenched()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ALL_LATE", "ALL_DISKS_SLOW"})
  void whenAllAreSlowNobodyStaysBenched(Trouble trouble) {
    assertThat(Trial.of(plan(seed), trouble).benchedAtEnd()).isEmpty();
  }

  private static Trial.Plan plan(long seed) {
    return new Trial.Plan(seed, 24, 96, 500, 4);
  }
}
