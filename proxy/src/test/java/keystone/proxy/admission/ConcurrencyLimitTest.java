package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import keystone.proxy.waiting.Lifeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loops share nodes that do one statement at a time, behind a trip of uneven length. */
final class ConcurrencyLimitTest {
  private SimulatedLane lane = new SimulatedLane(1024, 2);
  private double capacityPerMilli = 100;
  private DoubleSupplier tripMillis = () -> 8;
  private long idleAtNanos = Long.MIN_VALUE;
  private int running;
  private double due;

  @ParameterizedTest
  @CsvSource({"1, 12, 8, 50", "8, 12, 8, 100", "2, 4.4, 8, 50", "4, 12, 25, 150"})
  void anOverloadIsServedAtFullRateAndSoon(int loops, double rate, int trip, long p99Millis) {
    lane = new SimulatedLane(1024, loops);
    capacityPerMilli = 4;
    tripMillis = () -> trip;
    offer(2, 1_000);
    assertOverloadSettles(rate, p99Millis);
    offer(2, 1_000);
    assertAllAreServed(2);
  }

  @Test
  void longTripsAreNoReasonToRefuse() {
    tripMillis = () -> 45;
    assertAllAreServed(6);
  }

  @Test
  void norAreWaitsThatGrowMoreSlowlyThanTheLoad() {
    tripMillis = () -> 15 * Math.max(1, Math.sqrt(running / 24.0));
    offer(1, 2_000);
    offer(5, 2_000);
    assertAllAreServed(5);
  }

  @Test
  void itLearnsThatTripsHaveBecomeLongAndThenShortAgain() {
    capacityPerMilli = 4;
    offer(2, 1_000);
    tripMillis = () -> 200;
    offer(2, 12_000);
    assertAllAreServed(2);

    tripMillis = () -> 8;
    offer(2, 1_000);
    assertOverloadSettles(12, 50);
  }

  @Test
  void nodesThatAreVerySlowGetFewAtOnce() {
    capacityPerMilli = 0.2;
    offer(2, 30_000);
    assertOverloadSettles(2, 150);
  }

  @Test
  void aFewSlowStatementsDoNotKeepItDownAfterAnOverload() {
    capacityPerMilli = 0.2;
    offer(2, 10_000);
    capacityPerMilli = 100;
    tripMillis = () -> lane.simulation.random().nextInt(20) == 0 ? 60 : 15;
    offer(10, 2_000);
    assertAllAreServed(10);
  }

  /** Both have 700 connections, and the nodes finish ten statements a millisecond. */
  @Test
  void aLoopWithRoomForAllItsConnectionsDoesNotCrowdOutAnother() {
    int[] served = new int[2];
    tripMillis = () -> 20;
    IntStream.range(0, 700).forEach(_ -> keepAsking(0, served));
    lane.simulation.runFor(Duration.ofSeconds(1));
    assertThat(running).isGreaterThan(600);

    capacityPerMilli = 10;
    tripMillis = () -> 0;
    IntStream.range(0, 700).forEach(_ -> keepAsking(1, served));
    lane.simulation.runFor(Duration.ofSeconds(15));
    Arrays.fill(served, 0);
    IntSummaryStatistics atOnce = new IntSummaryStatistics();
    lane.eachMillisecond(3_000, () -> atOnce.accept(running));

    assertThat(atOnce.getAverage()).isLessThan(380);
    assertThat(served[0] + served[1]).isGreaterThan(29_000);
    assertThat(Math.min(served[0], served[1])).isGreaterThan(12_000);
  }

  private void keepAsking(int loop, int[] served) {
    int before = served[loop];
    lane.start(
        loop,
        "busy",
        _ -> {},
        (_, lifeline) -> {
          work(lifeline);
          served[loop]++;
        },
        () ->
            lane.loop.schedule(
                MILLISECONDS.toNanos(served[loop] > before ? 0 : 20),
                () -> keepAsking(loop, served)));
  }

  private void work(Lifeline lifeline) {
    running++;
    lifeline.sleep(drawWaitNanos());
    running--;
  }

  private void assertOverloadSettles(double rate, long p99Millis) {
    offer(rate, 6_000);
    offer(rate, 3_000);
    assertThat((double) lane.answers.size()).isGreaterThan(0.9 * 3_000 * capacityPerMilli);
    assertThat(lane.latenciesOf("busy").stream().filter(millis -> millis > p99Millis).count())
        .isLessThanOrEqualTo(lane.answers.size() / 100);
  }

  private void assertAllAreServed(double rate) {
    offer(rate, 5_000);
    assertThat(lane.refusals.size()).isZero();
    assertThat((double) lane.answers.size()).isGreaterThan(0.95 * 5_000 * rate);
  }

  private void offer(double perMilli, int millis) {
    lane.forget();
    lane.eachMillisecond(
        millis,
        () -> {
          for (due += perMilli; due >= 1; due--) {
            lane.start("busy", (_, lifeline) -> work(lifeline));
          }
        });
  }

  private long drawWaitNanos() {
    long nowNanos = lane.loop.nowNanos();
    long milli = MILLISECONDS.toNanos(1);
    idleAtNanos = Math.max(idleAtNanos, nowNanos) + (long) (milli / capacityPerMilli);
    double luck = Math.exp(0.3 * lane.simulation.random().nextGaussian());
    return idleAtNanos - nowNanos + (long) (tripMillis.getAsDouble() * luck * milli);
  }
}
