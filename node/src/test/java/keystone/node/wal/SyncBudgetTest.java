package keystone.node.wal;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SyncBudgetTest {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  @Test
  void aBusyLogIsHeldToItsRateAndAQuietOneNeverWaits() {
    SyncBudget budget = new SyncBudget(0);
    int syncs = 0;
    for (long nanos = budget.reserve(0); nanos < SECOND_NANOS; nanos += budget.reserve(nanos)) {
      syncs++;
    }
    assertThat(syncs).isBetween(500, 504);

    for (int i = 0; i < 4; i++) {
      assertThat(budget.reserve(2 * SECOND_NANOS)).isZero();
    }
    assertThat(budget.reserve(2 * SECOND_NANOS)).isPositive();
  }
}
