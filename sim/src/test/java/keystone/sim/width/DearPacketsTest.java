package keystone.sim.width;

import static org.assertj.core.api.Assertions.assertThat;

import keystone.sim.latency.Trouble;
import org.junit.jupiter.api.Test;

/** A cluster so wide that a proxy cannot send every node a packet in each period. */
final class DearPacketsTest {
  @Test
  void batchesGrowUntilTheProxiesKeepUp() {
    Census.Result result = Census.of(new Census.Plan(1, 192, 768, 16, 55, 200), Trouble.NONE);

    assertThat(result.counts()).containsKey("packets: proxy to storage");
    assertThat(result.traversals().failures()).isZero();
    assertThat(result.traversals().p99Millis()).isLessThan(100);
  }
}
