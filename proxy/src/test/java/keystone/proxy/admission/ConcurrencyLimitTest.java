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
    serve(60, limit::noteRefusal);
    assertThat(limit.limit()).isEqualTo(8);
  }

  @Test
  void inAnOverloadItSettlesWhereStatementsAreJustOnTime() {
    for (int step = 0; step < 100_000; step++) {
      limit.noteRefusal();
      // Saturated: five statements a millisecond.
      limit.noteStep(MILLISECONDS.toNanos(limit.limit()) / 5);
    }
    assertThat(limit.limit()).isBetween(160, 185);
  }

  @Test
  void itRecoversFromAStallThoughAFewStatementsAreAlwaysSlow() {
    serve(60, limit::noteRefusal);
    for (int step = 0; step < 40_000; step++) {
      limit.noteRefusal();
      limit.noteStep(MILLISECONDS.toNanos(step % 20 == 0 ? 60 : 15));
    }

    assertThat(limit.limit()).isGreaterThan(64);
  }

  private void serve(long millisEach, Runnable beforeEach) {
    for (int step = 0; step < 20_000; step++) {
      beforeEach.run();
      limit.noteStep(MILLISECONDS.toNanos(millisEach));
    }
  }
}
