package keystone.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times are in microseconds. */
final class PacerTest {
  private static final long MICRO = 1_000;
  private static final long MILLI = 1_000_000;

  private final Pacer pacer = new Pacer(0);
  private final List<Pacer> loops = new ArrayList<>(List.of(pacer));
  private long nowNanos;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Clients                         | Number | Busy    | Idle    | Loops | Period
          a lone client                     | 1      | 700     | 50      | 1     | 0
          a lone client that pauses         | 1      | 700     | 5000    | 24    | 0
          16 that wait for each answer      | 16     | 1800    | 200     | 4     | 0
          16 that are slow themselves       | 16     | 1000    | 2000    | 1     | 0
          512 that wait for each answer     | 512    | 12000   | 200     | 1     | 600
          many that seldom ask              | 500    | 700     | 1000000 | 1     | 0
          many long statements              | 200    | 2000000 | 200     | 1     | 0
          a pool that reuses its warmest    | 180    | 12000   | 3500    | 1     | 1800
          a large pool                      | 1000   | 12000   | 80000   | 1     | 3000
          1,400 requests a second           | 140    | 15000   | 85000   | 1     | 3000
          the same, spread over three loops | 140    | 15000   | 85000   | 3     | 3000
          """)
  void thePeriodFollowsTheClientsOfAllLoops(
      String name, int clients, long busy, long idle, int loopCount, long period) {
    while (loops.size() < loopCount) {
      loops.add(new Pacer(0));
      loops.getLast().shareClientsOf(pacer);
    }

    serve(clients, busy, idle);

    assertThat(loops).extracting(Pacer::periodNanos).containsOnly(period * MICRO);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Case                           | Clients | Idle  | Round trip | Packets | Shared | Gap
          a lone client                    | 1       | 50    | 7000       | 96      | 96     | 0
          a small cluster                  | 1000    | 80000 | 1500       | 4       | 4      | 3000
          whose nodes are far away         | 1000    | 80000 | 7000       | 4       | 4      | 3000
          a wide one                       | 1000    | 80000 | 1000       | 80      | 64     | 3000
          whose network is slower          | 1000    | 80000 | 3000       | 80      | 64     | 5000
          whose network is full            | 1000    | 80000 | 30000      | 80      | 64     | 8000
          whose load is too thin to share  | 1000    | 80000 | 7000       | 12      | 1      | 1000
          whose clients come straight back | 1000    | 200   | 7000       | 80      | 64     | 800
          """)
  void batchesAreFurtherApartWhereThatSavesDearPackets(
      String name, int clients, long idle, long trip, int packets, int shared, long gap) {
    serve(clients, 12000, idle);
    PacketGap packetGap = new PacketGap(pacer);
    for (int i = 0; i < 3000; i++) {
      // One peer in five is slow.
      packetGap.noteRoundTrip(i % 5 == 0 ? 500 * MILLI : trip * MICRO);
    }

    assertThat(packetGap.after(0, packets, shared)).isEqualTo(gap * MICRO);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "200, 0", "1200, 1200", "2900, 3000", "9000000, 3000", "-5, 0"})
  void aLoopFollowsItsSenders(long sender, long period) {
    follow(sender);

    assertThat(pacer.periodNanos()).isEqualTo(period * MICRO);
    assertThat(pacer.periodAfter(0)).isEqualTo(period * MICRO);
  }

  @Test
  void aHoldEndsWithTheThirdOfAPeriodInWhichItsTurnBegan() {
    follow(3000);

    assertThat(pacer.holdNanos(nowNanos, nowNanos + 300 * MICRO)).isEqualTo(700 * MICRO);
    assertThat(pacer.holdNanos(nowNanos + MILLI / 2, nowNanos + MILLI / 2)).isEqualTo(500 * MICRO);
    assertThat(pacer.holdNanos(nowNanos, nowNanos + 1100 * MICRO)).as("once it overran").isZero();
    assertThat(pacer.turnAtOrAfter(nowNanos + 1)).isEqualTo(nowNanos + MILLI);
  }

  @Test
  void onlyAShortTimerCutsAHoldShort() {
    assertThat(pacer.timerDelayNanos(5 * MILLI, nowNanos)).isEqualTo(5 * MILLI);
    follow(3000);

    assertThat(pacer.timerDelayNanos(5500 * MICRO, nowNanos)).isEqualTo(6 * MILLI);
    assertThat(pacer.timerDelayNanos(6 * MILLI, nowNanos + MICRO)).isEqualTo(6 * MILLI);
    assertThat(pacer.timerDelayNanos(2 * MILLI, nowNanos)).isEqualTo(2 * MILLI);
    assertThat(pacer.timerDelayNanos(Long.MAX_VALUE, nowNanos)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void theFirstRequestAfterALoadHasEndedIsNotHeld() {
    serve(1000, 12000, 80000);
    follow(3000);
    pacer.follow(3 * MILLI);

    nowNanos += 1000 * MILLI;

    assertThat(pacer.holdNanos(nowNanos, nowNanos)).isZero();
    assertThat(pacer.periodNanos()).isZero();
  }

  private void serve(int clients, long busy, long idle) {
    double due = 0;
    int served = 0;
    for (int turn = 0; turn < 3000; turn++) {
      for (due += clients * 1000.0 / (double) (busy + idle); due >= 1; due--) {
        loops.get(served++ % loops.size()).requested(busy * MICRO, idle * MICRO);
      }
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
    loops.forEach(loop -> loop.holdNanos(nowNanos, nowNanos));
  }
}
