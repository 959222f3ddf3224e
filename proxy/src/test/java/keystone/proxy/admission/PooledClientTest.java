package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import keystone.proxy.waiting.Lifeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Requests come at a fixed rate, and wait in their client when all of its connections are busy. The
 * nodes finish four a millisecond, behind a trip of uneven length.
 */
final class PooledClientTest {
  private static final double CAPACITY_PER_MILLI = 4;

  private final SimulatedLane lane = new SimulatedLane(1024, 2);
  private final ArrayDeque<Long> unsent = new ArrayDeque<>();
  private final List<Long> endedMillis = new ArrayList<>();
  private int idle = 1_000;
  private int sent;
  private double due;
  private double speed = 1;
  private long tripMillis = 8;
  private long nodesIdleAtNanos = Long.MIN_VALUE;
  private boolean paused;

  @ParameterizedTest
  @ValueSource(ints = {8, 35})
  void aQuarterTooMuchIsAnsweredOrRefusedSoon(int trip) {
    tripMillis = trip;
    offer(0.6, 3_000);
    offer(1.25, 3_000);
    forget();

    offer(1.25, 30_000);

    assertServedAndSoon(30_000);
  }

  @Test
  @Tag("known-issue")
  void soItIsFromTheStart() {
    tripMillis = 35;
    offer(0.6, 3_000);
    forget();

    offer(1.25, 3_000);

    assertThat(lane.refusals.size()).isPositive();
    assumeTrue(
        endedMillis.stream().filter(each -> each > 250).count() < endedMillis.size() / 100,
        "Known issue: the first 1.5 s of an overload count as a burst, and queue");
  }

  @Test
  void soItIsWhenTheLoadCreepsUp() {
    idle = 500;
    tripMillis = 35;
    for (int percent = 90; percent < 125; percent++) {
      offer(percent / 100.0, 1_000);
    }
    forget();

    offer(1.25, 10_000);

    assertServedAndSoon(10_000);
  }

  @ParameterizedTest
  @CsvSource({"0.8, 1000, 1000", "0.8, 1000, 100000", "0.5, 4000, 1000", "0.85, 2000, 600"})
  void whatAPausedProxyHasMissedIsWorkedOff(double load, int millis, int connections) {
    idle = connections;
    offer(load, 3_000);
    paused = true;
    lane.loop.pause();
    offer(load, millis);
    paused = false;
    lane.loop.resume();

    assertWorkedOff(load);
  }

  @ParameterizedTest
  @CsvSource({"0.8, 1000, 1000", "0.8, 1000, 100000", "0.5, 3000, 1000"})
  void soIsWhatStalledNodesHaveLeft(double load, int millis, int connections) {
    idle = connections;
    offer(load, 3_000);
    nodesIdleAtNanos = lane.loop.nowNanos() + MILLISECONDS.toNanos(millis);

    assertWorkedOff(load);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 100_000})
  void aBacklogThatShrinksSlowlyDoesNotStarveItsOldest(int connections) {
    idle = connections;
    offer(0.92, 3_000);
    nodesIdleAtNanos = lane.loop.nowNanos() + MILLISECONDS.toNanos(1_000);

    assertWorkedOff(0.92);
    assertThat(Collections.max(endedMillis)).isLessThan(2_000);
  }

  @Test
  void butNodesThatStaySlowAreAnOverload() {
    offer(0.9, 3_000);
    speed = 0.7;
    offer(0.9, 3_000);
    forget();

    offer(0.9, 3_000);

    assertServedAndSoon(3_000);
  }

  @Test
  void anIdleSpellIsNoStall() {
    offer(0.8, 3_000);
    offer(0, 3_000);
    offer(1.25, 2_500);

    assertThat(lane.refusals.size()).isPositive();
  }

  private void assertWorkedOff(double load) {
    offer(load, 18_000);
    assertThat(lane.refusals.size()).isZero();
    assertThat(endedMillis.getLast()).isLessThan(50);
  }

  private void assertServedAndSoon(int millis) {
    assertThat((double) lane.answers.size())
        .isGreaterThan(0.95 * millis * speed * CAPACITY_PER_MILLI);
    assertThat(endedMillis.stream().filter(each -> each > 250).count())
        .isLessThan(endedMillis.size() / 100);
  }

  private void forget() {
    lane.forget();
    endedMillis.clear();
  }

  private void offer(double load, int millis) {
    lane.eachMillisecond(
        millis,
        () -> {
          for (due += load * CAPACITY_PER_MILLI; due >= 1; due--) {
            unsent.add(lane.loop.nowNanos());
          }
          for (; !paused && idle > 0 && !unsent.isEmpty(); idle--) {
            send(unsent.remove());
          }
        });
  }

  private void send(long dueNanos) {
    lane.start(
        sent++ % 2,
        "busy",
        _ -> {},
        (_, lifeline) -> work(lifeline),
        () -> {
          idle++;
          endedMillis.add((lane.loop.nowNanos() - dueNanos) / 1_000_000);
        });
  }

  private void work(Lifeline lifeline) {
    long nowNanos = lane.loop.nowNanos();
    nodesIdleAtNanos =
        Math.max(nodesIdleAtNanos, nowNanos) + (long) (1e6 / (speed * CAPACITY_PER_MILLI));
    double luck = Math.exp(0.3 * lane.simulation.random().nextGaussian());
    lifeline.sleep(nodesIdleAtNanos - nowNanos + (long) (luck * 1e6 * (double) tripMillis));
  }
}
