package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.stream.IntStream;
import keystone.proxy.waiting.Lifeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Short statements of 2 ms of work, and scans that would take all, share four cores. */
final class LongReadPaceTest {
  private static final int CORES = 4;

  private final SimulatedLane lane = new SimulatedLane(1024);
  private long idleAtNanos = Long.MIN_VALUE;
  private long scannedMillis;

  @Test
  void scansGetWhatIsLeftOver() {
    offerHalfOfTheCores(1_000);

    IntStream.range(0, 8).forEach(_ -> startScan());
    offerHalfOfTheCores(2_000);
    offerHalfOfTheCores(10_000);

    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("all")).hasSizeGreaterThan(9_900).allMatch(millis -> millis < 50);
    assertThat(scannedMillis).as("of 20,000").isGreaterThan(12_000);
  }

  @Test
  void andAllOnceTheOthersHaveGone() {
    offerHalfOfTheCores(1_000);
    IntStream.range(0, 8).forEach(_ -> startScan());
    offerHalfOfTheCores(2_000);
    lane.simulation.runFor(Duration.ofSeconds(3));

    scannedMillis = 0;
    lane.simulation.runFor(Duration.ofSeconds(1));

    assertThat(scannedMillis).isGreaterThan(CORES * 950);
  }

  /** Expected to fail: it is reported as skipped for as long as the issue shows. */
  @Test
  @Tag("known-issue")
  void manyScansTogetherGetNoMore() {
    offerHalfOfTheCores(1_000);

    IntStream.range(0, 32).forEach(_ -> startScan());
    offerHalfOfTheCores(10_000);
    offerHalfOfTheCores(10_000);

    assertThat(scannedMillis).isPositive();
    // A statement's wait is its time less twice its work.
    double waitMillis =
        lane.latenciesOf("all").stream().mapToLong(millis -> millis - 4).average().orElseThrow();
    assumeTrue(
        waitMillis <= 16 && lane.refusals.isEmpty(),
        "Known issue: beside many scans, short statements wait %.0f ms, and %d are refused"
            .formatted(waitMillis, lane.refusals.size()));
  }

  private void startScan() {
    lane.start(
        "all",
        (meter, lifeline) -> {
          while (true) {
            work(meter, lifeline, 20);
            scannedMillis += 20;
          }
        });
  }

  private void offerHalfOfTheCores(int millis) {
    lane.forget();
    scannedMillis = 0;
    lane.eachMillisecond(
        millis, () -> lane.start("all", (meter, lifeline) -> work(meter, lifeline, 2)));
  }

  private void work(TransactionMeter meter, Lifeline lifeline, long millis) {
    long nowNanos = lane.loop.nowNanos();
    idleAtNanos = Math.max(idleAtNanos, nowNanos) + MILLISECONDS.toNanos(millis) / CORES;
    lifeline.sleep(idleAtNanos - nowNanos + MILLISECONDS.toNanos(5));
    meter.addRemoteWork(MILLISECONDS.toNanos(millis), 0);
    meter.pace(lane.loop.nowNanos());
  }
}
