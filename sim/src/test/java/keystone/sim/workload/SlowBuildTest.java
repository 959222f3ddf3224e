package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.proxy.access.Identity;
import org.junit.jupiter.api.Test;

/** Builds on a cluster whose every answer is late, as just after a restart. */
final class SlowBuildTest {
  private final CalmCluster cluster = new CalmCluster(64);

  SlowBuildTest() {
    cluster.run(0, "UNWIND range(1, 500) AS n CREATE (:V {n: n})");
  }

  @Test
  void aConstraintOnFewVerticesIsNotBuiltOnePartitionAtATime() {
    cluster.delayMessages(Duration.ofMillis(60));
    long startNanos = cluster.simulation.nowNanos();

    assertThat(
            cluster.outcome(
                0, Identity.ANONYMOUS, "CREATE CONSTRAINT FOR (v:V) REQUIRE v.n IS UNIQUE"))
        .isEmpty();

    assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(10));
  }
}
