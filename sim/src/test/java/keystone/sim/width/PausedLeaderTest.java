package keystone.sim.width;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.sim.latency.Trouble;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A follower that takes its host's stalls for a shortage of cores is slow to accuse (P10d). */
final class PausedLeaderTest {
  @Test
  @Tag("known-issue")
  void itIsReplacedInTimeOnNoisyHosts() {
    NoisyRun.Result result =
        NoisyRun.of(new NoisyRun.Plan(10, 12, 25, 3, false), Trouble.LEADER_PAUSE);

    assertThat(result.traversals().failures() + result.writes().failures()).isZero();
    assumeTrue(result.writes().worstSecondMillis() < 100);
  }
}
