package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiConsumer;
import keystone.proxy.admission.SimulatedLane.Refusal;
import keystone.proxy.waiting.Lifeline;
import org.junit.jupiter.api.Test;

/**
 * Three light teams are late whatever the others do, as on busy cores after a restart. So the
 * busiest team is held to its share throughout.
 */
class LateRivalsTest {
  private static final int MILLIS = 20_000;

  private final SimulatedLane lane = new SimulatedLane();
  private int ticks;
  private int started;

  @Test
  void anOrdinaryTeamIsDelayedAndNotRefused() {
    runClients(30, (meter, _) -> meter.addRemoteWork(MILLISECONDS.toNanos(5), 0));
    assertOnlyDelayed();
  }

  /** Its writers queue behind each other, so each leaves a debt of two seconds. */
  @Test
  void soIsATeamOfTwoLargeWriters() {
    runClients(
        2,
        (meter, _) -> {
          meter.setHoldsOthersUp(true);
          meter.addRemoteWork(MILLISECONDS.toNanos(500), 0);
          meter.pace(lane.loop.nowNanos());
        });
    assertOnlyDelayed();
  }

  @Test
  void aFloodIsStillRefused() {
    runClients(1000, (meter, _) -> meter.addRemoteWork(MILLISECONDS.toNanos(5), 0));
    assertThat(lane.refusals).extracting(Refusal::team).containsOnly("busy");
    assertThat(lane.refusals.getLast().error()).hasMessageContaining("its fair share");
    assertThat(lane.latenciesOf("busy")).allMatch(millis -> millis < 2000);
  }

  private void assertOnlyDelayed() {
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("busy")).anyMatch(millis -> millis > 300);
    assertThat(lane.latenciesOf("busy")).allMatch(millis -> millis < 5000);
  }

  /** Each client sends its next statement once its last has ended. */
  private void runClients(int clients, BiConsumer<TransactionMeter, Lifeline> work) {
    lane.eachMillisecond(
        MILLIS,
        () -> {
          if (ticks++ % 30 == 0) {
            lane.start(
                "light" + ticks / 30 % 3,
                (meter, lifeline) -> {
                  lifeline.sleep(MILLISECONDS.toNanos(40));
                  meter.addRemoteWork(100_000, 0);
                });
          }
          if (started - lane.latenciesOf("busy").size() - lane.refusals.size() < clients) {
            started++;
            lane.start("busy", work);
          }
        });
  }
}
