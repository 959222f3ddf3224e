package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.model.catalog.Team;
import keystone.proxy.admission.SimulatedLane.Refusal;
import keystone.proxy.waiting.Lifeline;
import org.junit.jupiter.api.Test;

/** Quotas, and the ceiling on a team that crowds others out. */
class PacingTest {
  private final SimulatedLane lane = new SimulatedLane();
  private long coreFreeAtNanos = lane.loop.nowNanos();
  private int ticks;

  @Test
  void aQuotaIsSplitAmongProxiesAndLiftedAtOnce() {
    lane.define(2, new Team(1, "a", 100, 200, 0, 0));
    lane.eachMillisecond(5000, () -> lane.start("a", 1000, 0));
    lane.forget();
    lane.eachMillisecond(10_000, () -> lane.start("a", 1000, 0));
    assertThat(lane.answers).hasSizeBetween(900, 1100);
    assertThat(lane.refusals.getLast().error()).hasMessageContainingAll("'a'", "processor time");

    lane.define(2, Team.withDefaults(1, "a"));
    lane.simulation.runFor(Duration.ofMillis(600));
    lane.forget();
    lane.eachMillisecond(1000, () -> lane.start("a", 1000, 0));
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.answers).hasSizeGreaterThan(980);
  }

  @Test
  void aQuotaOfColdReadsBindsOnlyItsOwnTeam() {
    lane.define(1, new Team(1, "a", 100, 0, 500, 0), Team.withDefaults(2, "b"));
    Runnable offer = () -> lane.start(ticks++ % 4 == 0 ? "b" : "a", 10, 5);
    lane.eachMillisecond(5000, offer);
    lane.forget();
    lane.eachMillisecond(10_000, offer);
    assertThat(lane.latenciesOf("a")).hasSizeBetween(900, 1100);
    assertThat(lane.refusals).extracting(Refusal::team).containsOnly("a");
    assertThat(lane.refusals.getLast().error()).hasMessageContaining("cold reads");
  }

  @Test
  void oneLongStatementIsSlowedAndNotRefused() {
    lane.define(1, new Team(1, "a", 100, 100, 0, 0));
    lane.start("a", (meter, lifeline) -> work(meter, lifeline, 1000, 1000));
    lane.simulation.runFor(Duration.ofSeconds(20));
    assertThat(lane.latenciesOf("a").getFirst()).isBetween(8500L, 9500L);
    assertThat(lane.ledger.usage().getFirst().cpuNanos()).isEqualTo(1_000_000_000);
  }

  /** A node puts a read aside when it is cold, and also when its team must wait for a turn. */
  @Test
  void aStatementWhoseReadsArePutAsideIsSlowedAsMuch() {
    lane.define(1, new Team(1, "a", 100, 100, 0, 0));
    lane.start(
        "a",
        (meter, lifeline) -> {
          for (int read = 0; read < 1000; read++) {
            meter.noteColdRead();
            work(meter, lifeline, 1, 1000);
          }
        });
    lane.simulation.runFor(Duration.ofSeconds(20));
    assertThat(lane.latenciesOf("a").getFirst()).isBetween(8500L, 9500L);
  }

  /** A quota of a tenth of a core, of which the first second is saved up. */
  @Test
  void aLargeCommitIsChargedByItsBytesAndDelaysOnlyItsOwnAnswer() {
    lane.define(1, new Team(1, "a", 100, 100, 0, 0));
    lane.start(
        "a",
        (meter, _) -> {
          meter.addWrites(1, 4_000_000);
          meter.payForWrites();
        });
    lane.simulation.runFor(Duration.ofSeconds(1));
    lane.start("a", 0, 0);
    lane.simulation.runFor(Duration.ofSeconds(20));

    assertThat(lane.latenciesOf("a").getFirst()).isEqualTo(10);
    assertThat(lane.latenciesOf("a").getLast()).isBetween(4900L, 5200L);
    assertThat(lane.ledger.usage().getFirst().cpuNanos()).isBetween(600_000_000L, 601_000_000L);
  }

  @Test
  void oneDearStatementDoesNotKeepItsTeamsCheapOnesWaiting() {
    lane.define(1, new Team(1, "a", 100, 500, 0, 0));
    lane.start(
        "a",
        (meter, _) -> {
          for (int hop = 0; hop < 3; hop++) {
            meter.addRemoteWork(1_000_000_000, 0);
            meter.pace(lane.loop.nowNanos());
          }
        });
    for (int cheap = 0; cheap < 4000; cheap++) {
      lane.start("a", 200, 0);
      lane.simulation.runFor(Duration.ofMillis(2));
    }

    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("a").stream().filter(millis -> millis > 20))
        .singleElement()
        .satisfies(millis -> assertThat(millis).isBetween(5500L, 7000L));
  }

  @Test
  void aNewQuotaBindsAStatementThatIsRunning() {
    lane.start("a", (meter, lifeline) -> work(meter, lifeline, 1000, 1000));
    lane.simulation.runFor(Duration.ofMillis(400));
    lane.define(1, new Team(1, "a", 100, 100, 0, 0));
    lane.simulation.runFor(Duration.ofSeconds(20));
    assertThat(lane.latenciesOf("a").getFirst()).isBetween(4000L, 5500L);
  }

  @Test
  void aStatementThatOthersWaitForRunsOnAndPaysAfterwards() {
    lane.define(1, new Team(1, "a", 100, 100, 0, 0));
    lane.start(
        "a",
        (meter, lifeline) -> {
          meter.setHoldsOthersUp(true);
          work(meter, lifeline, 200, 1000);
        });
    lane.simulation.runFor(Duration.ofMillis(201));
    lane.start("a", 0, 0);
    lane.simulation.runFor(Duration.ofSeconds(2));
    assertThat(lane.latenciesOf("a").getFirst()).isEqualTo(200);
    assertThat(lane.latenciesOf("a").getLast()).isBetween(700L, 900L);
  }

  @Test
  void aTeamThatIsAloneIsNeverHeldBack() {
    lane.eachMillisecond(5000, () -> lane.start("a", 50_000, 0));
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("a")).allMatch(millis -> millis <= 11);
  }

  @Test
  void aBusyTeamTakesWhatOthersLeave() {
    Runnable offer =
        () -> {
          boolean small = ticks++ % 4 == 0;
          lane.start(small ? "team" + ticks % 400 : "big", small ? 100 : 20_000, 0);
        };
    lane.eachMillisecond(8000, offer);
    lane.forget();
    lane.eachMillisecond(2000, offer);
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("big")).hasSizeGreaterThan(1480).allMatch(millis -> millis <= 11);
  }

  @Test
  void aFailoverIsNotHeldAgainstTheBusiestTeam() {
    long stallNanos = lane.loop.nowNanos() + MILLISECONDS.toNanos(10_000);
    long overNanos = stallNanos + MILLISECONDS.toNanos(500);
    lane.eachMillisecond(
        15_000,
        () -> {
          boolean small = ticks++ % 2 == 0;
          lane.start(
              small ? "team" + ticks % 400 : "big",
              (meter, lifeline) -> {
                meter.addRemoteWork(small ? 100_000 : 8_000_000, 0);
                meter.stop();
                long nowNanos = lane.loop.nowNanos();
                if (nowNanos > stallNanos && nowNanos < overNanos) {
                  lifeline.sleep(Math.min(overNanos - nowNanos, MILLISECONDS.toNanos(40)));
                }
              });
          if (ticks == 9000) {
            lane.forget();
          }
        });
    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("big")).hasSizeGreaterThan(2990).allMatch(millis -> millis <= 41);
  }

  @Test
  void aTeamThatHadTheClusterToItselfMakesRoom() {
    Runnable flood =
        () -> {
          if (ticks++ % 5 == 0) {
            lane.start("flood", (meter, lifeline) -> work(meter, lifeline, 8, 5000));
          }
        };
    Runnable both =
        () -> {
          flood.run();
          lane.start("team" + ticks % 900, (meter, lifeline) -> work(meter, lifeline, 2, 250));
        };
    lane.eachMillisecond(5000, flood);
    lane.eachMillisecond(5000, both);
    lane.forget();
    lane.eachMillisecond(10_000, both);
    assertThat(lane.refusals).extracting(Refusal::team).containsOnly("flood");
    assertThat(lane.answers)
        .filteredOn(each -> !each.team().equals("flood") && each.millis() > 50)
        .hasSizeLessThan(100);
  }

  /** All compete for one core that serves in order of arrival, and knows nothing of teams. */
  @Test
  void aFloodIsHeldBackUntilTheOthersAreFastAgain() {
    Runnable offer =
        () -> {
          lane.start("team" + ticks % 900, (meter, lifeline) -> work(meter, lifeline, 2, 250));
          if (ticks++ % 5 == 0) {
            lane.start("flood", (meter, lifeline) -> work(meter, lifeline, 8, 5000));
          }
        };
    lane.eachMillisecond(2000, offer);
    lane.forget();
    lane.eachMillisecond(20_000, offer);
    assertThat(lane.refusals).extracting(Refusal::team).containsOnly("flood");
    assertThat(
            lane.answers.stream()
                .filter(each -> !each.team().equals("flood") && each.millis() > 50))
        .hasSizeLessThan(200);
    // It is entitled to a sixth of the core, which is 83 of them.
    assertThat(lane.latenciesOf("flood")).hasSizeGreaterThan(83);
    assertThat(lane.ledger.usage())
        .filteredOn(TeamUsage::heldBack)
        .extracting(TeamUsage::team)
        .containsExactly("flood");
  }

  private void work(TransactionMeter meter, Lifeline lifeline, int reads, long microsEach) {
    for (int read = 0; read < reads; read++) {
      long nowNanos = lane.loop.nowNanos();
      coreFreeAtNanos = nowNanos + Math.max(0, coreFreeAtNanos - nowNanos) + 1000 * microsEach;
      lifeline.sleep(coreFreeAtNanos - nowNanos);
      meter.addRemoteWork(1000 * microsEach, 0);
      meter.pace(lane.loop.nowNanos());
    }
  }
}
