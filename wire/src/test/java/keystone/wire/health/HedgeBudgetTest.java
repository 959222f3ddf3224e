package keystone.wire.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgeBudgetTest {
  @Test
  void afterABurstOneRequestInTwentyMayBeHedged() {
    HedgeBudget budget = new HedgeBudget();
    int hedges = 0;
    for (int request = 0; request < 100_000; request++) {
      budget.countRequest();
      if (budget.hasRoom()) {
        budget.countRequest();
        budget.countHedge();
        hedges++;
      }
      if (request == 249) {
        assertThat(hedges).isEqualTo(250);
      }
    }
    assertThat(hedges).isBetween(5000, 5300);
  }
}
