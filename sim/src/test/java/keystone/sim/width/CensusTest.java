package keystone.sim.width;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.sim.latency.Trouble;
import org.junit.jupiter.api.Test;

/** The clock is simulated, so counts and times are exact. */
final class CensusTest {
  @Test
  void dearerPacketsAreFewerAndEveryRequestIsStillAnswered() {
    Census.Result cheap = Census.of(new Census.Plan(1, 6, 24, 1, 0, 200), Trouble.NONE);
    Census.Result dear = Census.of(new Census.Plan(1, 6, 24, 1, 300, 200), Trouble.NONE);

    assertThat(dear.counts().get("packets: proxy to storage, reads"))
        .isLessThan(0.8 * cheap.counts().getOrDefault("packets: proxy to storage, reads", 0.0));
    assertThat(dear.traversals().medianMillis()).isGreaterThan(cheap.traversals().medianMillis());
    assertThat(dear.traversals().failures() + dear.writes().failures()).isZero();
  }
}
