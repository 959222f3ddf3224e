package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.waiting.Lifeline;
import org.junit.jupiter.api.Test;

/** Short statements of 2 ms of work, and scans that would take all, share four cores. */
final class LongReadPaceTest {
  private static final int CORES = 4;

  private final SimulatedLane lane = new SimulatedLane(1024);
  private final List<Lifeline> scans = new ArrayList<>();
  private final List<Long> finishedMillis = new ArrayList<>();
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

  @Test
  void manyScansTogetherGetNoMore() {
    offerHalfOfTheCores(1_000);

    IntStream.range(0, 32).forEach(_ -> startScan());
    offerHalfOfTheCores(10_000);
    offerHalfOfTheCores(10_000);

    assertThat(scannedMillis).isPositive();
    // A statement's wait is its time less twice its work.
    double waitMillis =
        lane.latenciesOf("all").stream().mapToLong(millis -> millis - 4).average().orElseThrow();
    assertThat(waitMillis).isLessThanOrEqualTo(16);
    assertThat(lane.refusals).isEmpty();
  }

  /** They need 96 s of work, and 20 s leave 40. */
  @Test
  void ofTooManyTheOldestFinishAndTheRestTimeOutWithoutHarm() {
    offerHalfOfTheCores(1_000);
    lane.timeoutMillis = 20_000;
    for (int read = 0; read < 32; read++) {
      startRead("all", 3_000);
      offerHalfOfTheCores(100);
    }
    offerHalfOfTheCores(21_000);

    assertThat(lane.refusals).allMatch(each -> each.error().code() == ErrorCode.TIMED_OUT);
    assertThat(finishedMillis).hasSizeGreaterThan(2).hasSize(32 - lane.refusals.size());
  }

  @Test
  void aBriefOneDoesNotWaitForScansToEnd() {
    startScansBesideShortStatements(32);

    startRead("all", 200);
    offerHalfOfTheCores(1_000);

    assertThat(finishedMillis).hasSize(1);
  }

  @Test
  void aTeamsCrowdDoesNotTakeAnothersTurns() {
    startScansBesideShortStatements(32);

    startRead("other", 3_000);
    offerHalfOfTheCores(10_000);

    assertThat(finishedMillis).hasSize(1);
  }

  @Test
  void terminatedOnesEndAtOnceAndPassTheTurnOn() {
    startScansBesideShortStatements(32);
    lane.forget();

    KeystoneException reason = new KeystoneException(ErrorCode.TIMED_OUT, "Terminated");
    scans.subList(0, 31).forEach(scan -> lane.loop.execute(() -> scan.terminate(reason)));
    lane.simulation.runFor(Duration.ofMillis(1));
    assertThat(lane.refusals).hasSize(31);

    offerHalfOfTheCores(2_000);
    assertThat(scannedMillis).isGreaterThan(1_000);
  }

  @Test
  void thoseThatWaitForTheirClientsHoldNobodyUp() {
    offerHalfOfTheCores(1_000);
    for (int read = 0; read < 8; read++) {
      lane.start(
          "all",
          (meter, lifeline) -> {
            IntStream.range(0, 10).forEach(_ -> work(meter, lifeline, 20));
            lifeline.await(() -> false);
          });
    }

    startRead("all", 1_000);
    offerHalfOfTheCores(5_000);

    assertThat(finishedMillis).hasSize(1);
  }

  @Test
  void manyThatBeginTogetherGetNothingRefused() {
    startScansBesideShortStatements(64);

    assertThat(lane.refusals).isEmpty();
    assertThat(lane.latenciesOf("all")).hasSizeGreaterThan(9_900);
  }

  private void startScansBesideShortStatements(int count) {
    offerHalfOfTheCores(1_000);
    IntStream.range(0, count).forEach(_ -> startScan());
    offerHalfOfTheCores(10_000);
  }

  private void startRead(String team, int millis) {
    lane.start(
        team,
        (meter, lifeline) -> {
          IntStream.range(0, millis / 20).forEach(_ -> work(meter, lifeline, 20));
          finishedMillis.add((lane.loop.nowNanos() - lifeline.startNanos()) / 1_000_000);
        });
  }

  private void startScan() {
    lane.start(
        "all",
        (meter, lifeline) -> {
          scans.add(lifeline);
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
