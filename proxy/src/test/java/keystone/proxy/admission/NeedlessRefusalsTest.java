package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Only an excess is refused, and not work for which the storage nodes have room. */
final class NeedlessRefusalsTest {
  private final SimulatedLane lane = new SimulatedLane(1024);
  private final RandomGenerator random = lane.simulation.random();
  private long idleAtNanos;

  @Test
  void aLongTailOfWaitsIsNoReasonToRunFewer() {
    LongSupplier stalling = () -> millis(random.nextInt(5) == 0 ? random.nextInt(50, 250) : 3);
    offer(3, 5_000, stalling);
    lane.forget();

    offer(3, 5_000, stalling);

    assertThat(lane.refusals.size()).isZero();
    assertThat(lane.answers.size()).isGreaterThan(14_000);
  }

  @Test
  void norAreWaitsThatComeAndGoWithOtherWork() {
    int servedByFirstLimit = 0;
    for (int spell = 0; spell < 60; spell++) {
      int waitMillis = 40 << random.nextInt(4);
      servedByFirstLimit += 64 * 1_000 / waitMillis;
      offer(2, 1_000, () -> millis(waitMillis));
    }

    assertThat(lane.answers.size()).isGreaterThan(servedByFirstLimit * 2 / 3);
  }

  @Test
  void refusalsEndSoonAfterTheNodesHaveRecovered() {
    offer(2, 60_000, () -> waitInLine(millis(5)));
    assertThat(lane.answers.size()).as("what the nodes can serve").isGreaterThan(11_500);
    assertThat(lane.answers.getLast().millis()).isLessThan(100);

    offer(2, 1_500, () -> millis(10));
    lane.forget();
    offer(2, 5_000, () -> millis(10));

    assertThat(lane.refusals.size()).isZero();
  }

  /** The wait at nodes that do one statement at a time. */
  private long waitInLine(long workNanos) {
    long nowNanos = lane.loop.nowNanos();
    idleAtNanos = (idleAtNanos == 0 ? nowNanos : Math.max(idleAtNanos, nowNanos)) + workNanos;
    return idleAtNanos - nowNanos;
  }

  private void offer(int perMillisecond, int millis, LongSupplier waitNanos) {
    lane.eachMillisecond(
        millis,
        () -> {
          for (int i = 0; i < perMillisecond; i++) {
            lane.start("busy", (_, lifeline) -> lifeline.sleep(waitNanos.getAsLong()));
          }
        });
  }

  private static long millis(long millis) {
    return MILLISECONDS.toNanos(millis);
  }
}
