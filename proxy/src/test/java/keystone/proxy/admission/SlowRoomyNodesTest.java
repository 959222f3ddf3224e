package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
    assertThat(lane.refusals.size()).isZero();
  }
}
