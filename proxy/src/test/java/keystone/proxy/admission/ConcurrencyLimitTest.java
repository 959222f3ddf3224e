package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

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
    // Slow even at the least limit, 8, so it tries up to half as many more.
    assertThat(limit.limit()).isBetween(8, 12);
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

  /** An overload in which each running statement adds 5 ms to the wait of all. */
  private void saturate() {
    for (int step = 0; step < 40_000; step++) {
      limit.noteRefusal();
      limit.noteStep(MILLISECONDS.toNanos(5L * limit.limit()));
    }
  }

  private void serve(long millisEach, Runnable beforeEach) {
    for (int step = 0; step < 20_000; step++) {
      beforeEach.run();
      limit.noteStep(MILLISECONDS.toNanos(millisEach));
    }
  }
}
