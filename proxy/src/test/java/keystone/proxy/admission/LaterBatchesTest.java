package keystone.proxy.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A statement's later batches are work under way. */
final class LaterBatchesTest {
  @Test
  void theyAreServedWhileTheirTeamsNewWorkIsRefused() {
    SimulatedLane lane = new SimulatedLane();
    lane.eachMillisecond(2000, () -> flood(lane));
    lane.forget();
    int[] served = {0};
    for (int batch = 0; batch < 50; batch++) {
      lane.start("busy", TransactionMeter::continueStatement, (_, _) -> served[0]++);
      lane.eachMillisecond(10, () -> flood(lane));
    }
    assertThat(lane.refusals).isNotEmpty();
    assertThat(served[0]).isEqualTo(50);
  }

  private static void flood(SimulatedLane lane) {
    for (int i = 0; i < 3; i++) {
      lane.start("busy", 100, 0);
    }
  }
}
