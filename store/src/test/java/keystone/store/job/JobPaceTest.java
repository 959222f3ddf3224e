package keystone.store.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.runtime.Fiber;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

final class JobPaceTest {
  private static final int JOBS = 4;

  /** More nanoseconds than any pause is worth. */
  private static final long DEAR = 1L << 40;

  private final Simulation simulation = new Simulation(1);
  private final SimProcess worker = simulation.newProcess("worker");

  @Test
  void theJobsOfABusyNodeShareOneRate() {
    assertThat(secondsForASecondsRowsInEachJob(2 * JobPace.BUSY_READS_PER_SECOND))
        .isBetween(JOBS - 0.1, JOBS + 0.1);
  }

  @Test
  void aNodeWithFewReadsDoesNotWait() {
    assertThat(secondsForASecondsRowsInEachJob(JobPace.BUSY_READS_PER_SECOND / 2)).isLessThan(0.1);
  }

  @Test
  void aLullDoesNotLiftTheLimitButAQuietSpellDoes() {
    long[] reads = {0};
    JobPace pace = new JobPace(worker, () -> reads[0]);
    reads[0] = 2 * JobPace.BUSY_READS_PER_SECOND;
    simulation.runFor(Duration.ofSeconds(1));
    worker.execute(pace::observe);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(secondsOfJobs(pace)).isBetween(JOBS - 0.1, JOBS + 0.1);

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(secondsOfJobs(pace)).isLessThan(0.1);
  }

  @Test
  void aLongBuildSpeedsUpAndTheNextStartsSlowlyAgain() {
    JobPace pace = busyPace(2 * JobPace.BUSY_READS_PER_SECOND);

    assertThat(secondsOf(() -> spendMillions(4, rows -> pace.spendOnIndex(1, rows, DEAR, 0))))
        .isBetween(7.5, 8.5);
    assertThat(secondsOf(() -> spendMillions(4, rows -> pace.spendOnIndex(1, rows, DEAR, 0))))
        .isBetween(3.9, 4.1);
    assertThat(secondsOf(() -> spendMillions(1, rows -> pace.spendOnIndex(2, rows, DEAR, 0))))
        .isBetween(3.9, 4.1);
  }

  @Test
  void aLongBuildOfCheapRowsTakesAThirdOfTheWorker() {
    JobPace pace = busyPace(2 * JobPace.BUSY_READS_PER_SECOND);
    LongConsumer cheap = rows -> pace.spendOnIndex(1, rows, 100 * rows, 0);
    assertThat(secondsOf(() -> spendMillions(4, cheap))).isBetween(6.5, 7.5);
    assertThat(secondsOf(() -> spendMillions(20, cheap))).isBetween(5.9, 6.1);
  }

  @Test
  void waitsForTheBlobStoreCountTowardsABuildsPaceButDoNotRaiseIt() {
    JobPace pace = busyPace(2 * JobPace.BUSY_READS_PER_SECOND);
    long waitNanos = Duration.ofMillis(150).toNanos();
    LongConsumer cold =
        rows -> {
          Fiber.sleep(waitNanos);
          pace.spendOnIndex(1, rows, DEAR, waitNanos);
        };

    assertThat(secondsOf(() -> spendMillions(1, cold))).isBetween(3.9, 4.1);
  }

  @Test
  void aPurgeIsPacedApartFromABuild() {
    JobPace pace = busyPace(2 * JobPace.BUSY_READS_PER_SECOND);
    worker.execute(() -> Fiber.start(worker, () -> pace.spendOnIndex(1, 1_000_000, DEAR, 0)));

    assertThat(secondsOf(() -> spendMillions(2, rows -> pace.spend(JobKind.PURGE, rows))))
        .isBetween(1.9, 2.1);
  }

  private static boolean spendMillions(int millions, LongConsumer spend) {
    LongStream.range(0, 20L * millions).forEach(_ -> spend.accept(50_000));
    return true;
  }

  private double secondsOf(Supplier<Boolean> job) {
    long startNanos = simulation.nowNanos();
    simulation.await(Fiber.submit(worker, job), Duration.ofMinutes(1));
    return (simulation.nowNanos() - startNanos) / 1e9;
  }

  private double secondsForASecondsRowsInEachJob(long readsPerSecond) {
    return secondsOfJobs(busyPace(readsPerSecond));
  }

  private JobPace busyPace(long readsPerSecond) {
    JobPace pace =
        new JobPace(worker, () -> simulation.nowNanos() / 1_000_000 * readsPerSecond / 1_000);
    simulation.runFor(Duration.ofSeconds(1));
    return pace;
  }

  private double secondsOfJobs(JobPace pace) {
    long startNanos = simulation.nowNanos();
    CompletableFuture<?>[] jobs =
        Stream.generate(() -> Fiber.submit(worker, () -> spendASecondsRows(pace)))
            .limit(JOBS)
            .toArray(CompletableFuture<?>[]::new);
    simulation.await(CompletableFuture.allOf(jobs), Duration.ofMinutes(1));
    return (simulation.nowNanos() - startNanos) / 1e9;
  }

  private static boolean spendASecondsRows(JobPace pace) {
    for (int i = 0; i < 10; i++) {
      pace.spendOnIndex(1, JobPace.FIRST_ROWS_PER_SECOND / 10, DEAR, 0);
    }
    return true;
  }
}
