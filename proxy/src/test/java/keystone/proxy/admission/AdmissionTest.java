package keystone.proxy.admission;

import static keystone.proxy.retry.Refusal.QUEUE_WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.model.ErrorCode;
import keystone.model.catalog.Team;
import keystone.proxy.admission.SimulatedLane.Refusal;
import org.junit.jupiter.api.Test;

/** Ten places and 10 ms of work, so that the peak is one statement a millisecond. */
class AdmissionTest {
  private final SimulatedLane lane = new SimulatedLane();
  private int sent;

  @Test
  void aBurstIsWaitedOut() {
    offer(500, 1);
    lane.simulation.runFor(Duration.ofSeconds(1));
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.answers).hasSize(500);
  }

  @Test
  void overloadIsRefusedAndTheRestStaysFast() {
    offer(3, 2000);
    lane.answers.clear();
    offer(3, 2000);
    assertThat(lane.refusals)
        .extracting(each -> each.error().code())
        .containsOnly(ErrorCode.OVERLOADED);
    assertThat(lane.refusals).extracting(Refusal::cause).contains(QUEUE_WAIT).doesNotContainNull();
    assertThat(lane.latenciesOf("busy")).hasSizeGreaterThan(1900).allMatch(millis -> millis <= 25);

    offer(0, 2000);
    lane.forget();
    offer(200, 1);
    lane.simulation.runFor(Duration.ofSeconds(1));
    assertThat(lane.refusals).isEmpty();
  }

  @Test
  void aFullLoopSpendsLittleOnRefusals() {
    offer(10, 3000);
    lane.forget();
    offer(10, 1000);
    assertThat(lane.refusals.size()).as("with time to spare").isGreaterThan(8500);

    Runnable full =
        () -> {
          lane.loop.addCpuNanos(1_000_000);
          for (int i = 0; i < 10; i++) {
            lane.start("busy", 100, 0);
          }
        };
    lane.eachMillisecond(1000, full);
    lane.forget();
    lane.eachMillisecond(1000, full);

    assertThat(lane.refusals.size()).isBetween(900, 1100);
    assertThat(lane.latenciesOf("busy")).hasSizeGreaterThan(950).allMatch(millis -> millis <= 25);
  }

  @Test
  void whatAStallPiledUpDoesNotWaitBehindLaterArrivals() {
    offer(200, 1);
    for (int i = 0; i < 300; i++) {
      offer(1, 1);
      offer(0, 1);
    }
    assertThat(lane.latenciesOf("busy")).hasSizeGreaterThan(480).allMatch(millis -> millis <= 250);
  }

  @Test
  void whatIsServedIsFastEvenBeforeRefusalsBegin() {
    offer(3, 1400);
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("busy")).hasSizeGreaterThan(1300).allMatch(millis -> millis <= 45);
  }

  @Test
  void soItIsWhenClientsRunOutOfConnections() {
    lane.eachMillisecond(
        1400,
        () -> {
          // A pool of 600, whose requests come back in bursts.
          for (int i = 0; i < 3 && sent - lane.answers.size() / 50 * 50 < 600; i++, sent++) {
            lane.start("busy", 100, 0);
          }
        });
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("busy"))
        .filteredOn(millis -> millis <= 80)
        .hasSizeGreaterThan(1100);
  }

  @Test
  void oneTeamsFloodIsNotHeldAgainstAnother() {
    for (int round = 0; round < 1000; round++) {
      lane.start("quiet", 100, 0);
      offer(5, 3);
    }
    assertThat(lane.refusals).isNotEmpty().extracting(Refusal::team).containsOnly("busy");
  }

  @Test
  void anOverloadSpreadOverManyTeamsIsRefusedToo() {
    Runnable offer =
        () -> {
          for (int i = 0; i < 6; i++) {
            lane.start("team" + sent++ % 900, 100, 0);
          }
        };
    lane.eachMillisecond(2000, offer);
    assertThat(lane.answers).filteredOn(each -> each.millis() > 50).hasSizeLessThan(100);
    lane.forget();
    lane.eachMillisecond(2000, offer);
    assertThat(lane.answers).hasSizeBetween(3800, 4100).allMatch(each -> each.millis() <= 25);
    assertThat(lane.refusals).hasSizeGreaterThan(7500);
  }

  @Test
  void placesGoByWorkAndShareAndNotByCount() {
    lane.define(1, new Team(1, "cheap", 100, 0, 0, 0), new Team(2, "dear", 200, 0, 0, 0));
    Runnable offer =
        () -> {
          lane.start("cheap", 50, 0);
          lane.start("dear", 200, 0);
        };
    lane.eachMillisecond(2000, offer);
    lane.forget();
    lane.eachMillisecond(3000, offer);
    assertThat(lane.latenciesOf("cheap")).hasSizeBetween(1900, 2100);
    assertThat(lane.latenciesOf("dear")).hasSizeBetween(900, 1100);
  }

  private void offer(int perMillisecond, int millis) {
    lane.eachMillisecond(
        millis,
        () -> {
          for (int i = 0; i < perMillisecond; i++) {
            lane.start("busy", 100, 0);
          }
        });
  }
}
