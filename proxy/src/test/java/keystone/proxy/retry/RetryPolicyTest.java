package keystone.proxy.retry;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.model.ErrorCode;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  private final Simulation simulation = new Simulation(1);
  private final RetryPolicy policy = new RetryPolicy(simulation.newProcess("proxy"));

  @Test
  void aWaitForALockLeavesTheTimeForReplays() {
    assertThat(retriesAfter(5, 0)).isTrue();
    assertThat(retriesAfter(18, 18)).isTrue();
    assertThat(retriesAfter(14, 0)).isTrue();
    assertThat(retriesAfter(2, 0)).isFalse();
  }

  @Test
  void oneLockAfterAnotherEndsInARefusal() {
    assertThat(retriesAfter(15, 15)).isTrue();
    assertThat(retriesAfter(15, 15)).isTrue();
    assertThat(retriesAfter(15, 15)).isFalse();
  }

  @Test
  void aWaitBeforeTheFirstFailureAddsNoTime() {
    assertThat(retriesAfter(0, 15)).isTrue();
    assertThat(retriesAfter(21, 0)).isFalse();
  }

  private boolean retriesAfter(int seconds, int waitedSeconds) {
    Duration ran = Duration.ofSeconds(seconds);
    simulation.runFor(ran);
    RetryReason reason =
        new StaleSnapshot(
            ErrorCode.UNAVAILABLE, "Locked", Duration.ofSeconds(waitedSeconds).toNanos());
    return !(policy.next(reason, ran.toNanos()) instanceof RetryPolicy.Retry.GiveUp);
  }
}
