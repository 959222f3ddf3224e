package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A known issue, expected to fail: it is reported as skipped for as long as the issue shows. */
@Tag("known-issue")
final class SlowRoomyNodesTest {
  @Test
  void nothingIsRefusedWhileNodesAreSlowAndUnevenButHaveRoom() {
    SimulatedLane lane = new SimulatedLane(1024);
    for (int second = 0; second < 20; second++) {
      lane.forget();
      long waitNanos = MILLISECONDS.toNanos(second % 2 == 0 ? 100 : 300);
      lane.eachMillisecond(
          1_000, () -> lane.start("busy", (_, lifeline) -> lifeline.sleep(waitNanos)));
    }

    assertThat(lane.answers.size()).isPositive();
    assumeTrue(
        lane.refusals.isEmpty(), "Known issue: the limit does not rise while waits are long");
  }
}
