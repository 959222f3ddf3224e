package keystone.proxy.management;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.query.graph.StatementCost;
import org.junit.jupiter.api.Test;

final class StatementCostsTest {
  private final StatementCosts costs = new StatementCosts();

  @Test
  void aFrequentStatementGetsInPastDearerOnesThatRunOnce() {
    for (int i = 0; i < 1_000; i++) {
      costs.add(new StatementCost("a", "once " + i, 1, 100, 0, 0), 0);
      if (i > 100) {
        costs.add(new StatementCost("a", "often", 1, 10, 0, 0), 0);
      }
    }
    assertThat(costs.list("a", 0))
        .hasSizeLessThan(100)
        .first()
        .extracting(StatementCost::statement)
        .isEqualTo("often");
  }

  @Test
  void oldCostsAreForgotten() {
    costs.add(new StatementCost("a", "old", 1, 100, 0, 0), 0);
    assertThat(costs.list(null, Duration.ofMinutes(19).toMillis())).hasSize(1);
    assertThat(costs.list(null, Duration.ofMinutes(20).toMillis())).isEmpty();
  }
}
