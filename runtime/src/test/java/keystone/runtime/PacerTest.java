package keystone.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are in microseconds. */
final class PacerTest {
  private static final long MICRO = 1_000;
  private static final long MILLI = 1_000_000;

  private final Pacer pacer = new Pacer(0);
  private long nowNanos;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Clients                               | Number | Busy    | Idle    | A turn | Period
          a lone client                           | 1      | 700     | 50      | 130    | 0
          a lone client that pauses               | 1      | 700     | 5000    | 9000   | 0
          16 that wait for each answer            | 16     | 1800    | 200     | 130    | 0
          16 that are slow themselves             | 16     | 1000    | 2000    | 130    | 0
          256 that wait for each answer           | 256    | 12000   | 200     | 130    | 500
          many that seldom ask                    | 500    | 700     | 1000000 | 130    | 0
          many long statements                    | 200    | 2000000 | 200     | 130    | 0
          a pool that reuses its warmest          | 180    | 12000   | 3500    | 130    | 1750
          a large pool and packets that are free  | 1000   | 12000   | 80000   | 1      | 0
          a large pool and cheap packets          | 1000   | 12000   | 80000   | 130    | 2000
          a large pool and dearer packets         | 1000   | 12000   | 80000   | 300    | 3000
          a large pool and a wide cluster         | 1000   | 12000   | 80000   | 3000   | 3250
          """)
  void thePeriodFollowsClientsAndCosts(
      String name, int clients, long busy, long idle, long turnCost, long period) {
    serve(clients, busy, idle, turnCost);

    assertThat(pacer.periodNanos()).isEqualTo(period * MICRO);
  }

  @ParameterizedTest
  @CsvSource({
    // The sender's period, this one's, and the gap between syncs.
    "0, 0, 0",
    "250, 0, 0",
    "1000, 500, 2000",
    "2000, 1000, 4000",
    "3000, 1500, 3000",
    "4000, 2000, 4000",
    "9000000, 2000, 4000",
    "-5, 0, 0"
  })
  void aLoopFollowsItsSenders(long sender, long period, long syncGap) {
    follow(sender);

    assertThat(pacer.periodNanos()).isEqualTo(period * MICRO);
    assertThat(pacer.syncAfter(0)).isEqualTo(syncGap * MICRO);
  }

  @Test
  void aHoldEndsWithThePeriodInWhichItsTurnBegan() {
    follow(4000);

    assertThat(pacer.holdNanos(nowNanos, nowNanos + 300 * MICRO)).isEqualTo(1700 * MICRO);
    assertThat(pacer.holdNanos(nowNanos + MILLI, nowNanos + MILLI)).isEqualTo(MILLI);
    assertThat(pacer.holdNanos(nowNanos, nowNanos + 2100 * MICRO)).as("once it overran").isZero();
    assertThat(pacer.turnAtOrAfter(nowNanos + 1)).isEqualTo(nowNanos + 2 * MILLI);
  }

  @Test
  void onlyAShortTimerCutsAHoldShort() {
    assertThat(pacer.timerDelayNanos(5 * MILLI, nowNanos)).isEqualTo(5 * MILLI);
    follow(4000);

    assertThat(pacer.timerDelayNanos(5 * MILLI, nowNanos)).isEqualTo(6 * MILLI);
    assertThat(pacer.timerDelayNanos(6 * MILLI, nowNanos + MICRO)).isEqualTo(6 * MILLI);
    assertThat(pacer.timerDelayNanos(3 * MILLI, nowNanos)).isEqualTo(3 * MILLI);
    assertThat(pacer.timerDelayNanos(Long.MAX_VALUE, nowNanos)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void theFirstRequestAfterALoadHasEndedIsNotHeld() {
    serve(1000, 12000, 80000, 130);
    follow(4000);
    pacer.follow(4 * MILLI);

    nowNanos += 1000 * MILLI;

    assertThat(pacer.holdNanos(nowNanos, nowNanos)).isZero();
    assertThat(pacer.periodNanos()).isZero();
  }

  private void serve(int clients, long busy, long idle, long turnCost) {
    double due = 0;
    for (int turn = 0; turn < 3000; turn++) {
      for (due += clients * 1000.0 / (double) (busy + idle); due >= 1; due--) {
        pacer.requested(1, busy * MICRO, idle * MICRO);
      }
      pacer.paid(turnCost * MICRO);
      endTurn();
    }
  }

  private void follow(long period) {
    for (int turn = 0; turn < 120; turn++) {
      pacer.follow(period * MICRO);
      endTurn();
    }
  }

  private void endTurn() {
    nowNanos += MILLI;
    pacer.holdNanos(nowNanos, nowNanos);
  }
}
