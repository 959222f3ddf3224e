package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

  @Test
  void changesOfOtherLabelsDoNotStarveABuild() {
    cluster.delayMessages(Duration.ofMillis(30));
    CompletableFuture<String> build = start(0, "CREATE CONSTRAINT FOR (v:V) REQUIRE v.n IS UNIQUE");

    for (int change = 0; change < 20 && !build.isDone(); change++) {
      assertThat(cluster.await(start(1, "CREATE CONSTRAINT w FOR (w:W) REQUIRE w.n IS UNIQUE")))
          .isEqualTo("ok");
      assertThat(cluster.await(start(1, "DROP CONSTRAINT w"))).isEqualTo("ok");
    }

    assertThat(build).isCompletedWithValue("ok");
    assertThat(cluster.outcome(1, Identity.ANONYMOUS, "CREATE (:V {n: 500})"))
        .startsWith("CONSTRAINT_VIOLATED");
  }

  private CompletableFuture<String> start(int proxy, String statement) {
    return new OpenTransaction(cluster, proxy, Identity.ANONYMOUS)
        .start(transaction -> {
          CalmCluster.autoCommit(transaction, statement, Map.of());
          return "ok";
        });
  }
}
