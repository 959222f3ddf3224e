package keystone.proxy.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RefusalBudgetTest {
  @Test
  void aPauseThatIsCountedOnlyAfterItsTurnLeavesNoDebt() {
    RefusalBudget budget = new RefusalBudget(0);
    long pause = MILLISECONDS.toNanos(2_000);
    long later = pause + MILLISECONDS.toNanos(5);
    budget.refill(pause, 0, pause);
    while (budget.hasOne()) {
      budget.spendOne();
    }

    budget.refill(later, later, later);

    assertThat(budget.hasOne()).isTrue();
  }
}
