package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
  private final ConcurrencyLimit limit = new ConcurrencyLimit(1024);

  @Test
  void itRisesOnlyWhileStatementsQueueAndAreQuick() {
    serve(20, () -> {});
    assertThat(limit.limit()).isEqualTo(64);
    serve(60, limit::noteQueued);
    assertThat(limit.limit()).isEqualTo(64);
    serve(20, limit::noteQueued);
    assertThat(limit.limit()).isEqualTo(1024);
  }

  @Test
  void anOverloadThatIsServedSlowlyLowersItHoweverHighItWas() {
    serve(20, limit::noteQueued);
    saturate();
    assertThat(limit.limit()).isEqualTo(8);

    int stepsAbove = 0;
    for (int step = 0; step < 100_000; step++) {
      stepSaturated();
      stepsAbove += limit.limit() > 8 ? 1 : 0;
    }
    assertThat(stepsAbove).as("trials of a higher limit").isLessThanOrEqualTo(5000);
  }

  @Test
  void cutsThatDoNotShortenTheWaitsAreUndone() {
    for (int step = 0; step < 20_000; step++) {
      limit.noteRefusal();
      limit.noteStep(MILLISECONDS.toNanos(100 + step % 10));
      assertThat(limit.limit()).isGreaterThan(24);
    }
    assertThat(limit.limit()).isGreaterThanOrEqualTo(64);
  }

  @Test
  void itRisesFromTheLeastThoughStatementsAreSlowByNature() {
    saturate();
    serve(42, limit::noteRefusal);
    assertThat(limit.limit()).isGreaterThan(32);
  }

  @Test
  void itForgetsThatStatementsWereSlowByNature() {
    serve(100, limit::noteRefusal);
    serve(5, () -> {});
    assertSettlesJustOnTime();
  }

  @Test
  void inAnOverloadItSettlesWhereStatementsAreJustOnTime() {
    assertSettlesJustOnTime();
  }

  private void assertSettlesJustOnTime() {
    for (int step = 0; step < 100_000; step++) {
      limit.noteRefusal();
      // Saturated: five statements a millisecond.
      limit.noteStep(MILLISECONDS.toNanos(limit.limit()) / 5);
    }
    assertThat(limit.limit()).isBetween(160, 185);
  }

  @Test
  void itRecoversFromAStallThoughAFewStatementsAreAlwaysSlow() {
    saturate();
    for (int step = 0; step < 40_000; step++) {
      limit.noteRefusal();
      limit.noteStep(MILLISECONDS.toNanos(step % 20 == 0 ? 60 : 15));
    }

    assertThat(limit.limit()).isGreaterThan(64);
  }

  /** Both have 700 connections, and the nodes finish ten statements a millisecond. */
  @Test
  void aLoopWithRoomForAllItsConnectionsDoesNotCrowdOutAnother() {
    serve(20, limit::noteQueued);
    ConcurrencyLimit other = new ConcurrencyLimit(1024);
    for (int trip = 0; trip < 1000; trip++) {
      int running = Math.min(700, limit.limit()) + Math.min(700, other.limit());
      for (ConcurrencyLimit each : List.of(limit, other)) {
        for (int step = Math.min(700, each.limit()); step > 0; step--) {
          if (each.limit() < 700) {
            each.noteRefusal();
          }
          each.noteStep(MILLISECONDS.toNanos(running) / 10);
        }
      }
    }

    assertThat(Math.min(limit.limit(), other.limit())).isGreaterThan(120);
  }

  /** An overload in which each running statement adds 5 ms to the wait of all. */
  private void saturate() {
    for (int step = 0; step < 40_000; step++) {
      stepSaturated();
    }
  }

  private void stepSaturated() {
    limit.noteRefusal();
    limit.noteStep(MILLISECONDS.toNanos(5L * limit.limit()));
  }

  private void serve(long millisEach, Runnable beforeEach) {
    for (int step = 0; step < 20_000; step++) {
      beforeEach.run();
      limit.noteStep(MILLISECONDS.toNanos(millisEach));
    }
  }
}
