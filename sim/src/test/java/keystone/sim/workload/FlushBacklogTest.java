package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** Nodes with few partitions and ample memory, whose flushes all fall due during an outage. */
final class FlushBacklogTest {
  private static final int PARTITIONS = 16;

  private final CalmCluster calm = new CalmCluster(PARTITIONS, NodeSettings.withMemory(1L << 30));

  FlushBacklogTest() {
    calm.run(0, "UNWIND range(1, 48) AS n CREATE (:Hub {n: n})");
    calm.cluster.setBlobErrorRate(1);
    for (int hub = 1; hub <= 48; hub++) {
      calm.run(
          0,
          "MATCH (h:Hub {n: %d}) UNWIND range(1, 2560) AS i CREATE (h)-[:TO]->(h)".formatted(hub));
    }
    calm.simulation.runFor(Duration.ofSeconds(60));
    calm.cluster.setBlobErrorRate(0);
    calm.runUntil(() -> segments() > 0);
  }

  @Test
  void theyTakeTurns() {
    calm.simulation.runFor(Duration.ofSeconds(1));
    long early = segments();
    calm.simulation.runFor(Duration.ofSeconds(30));

    assertThat(segments()).isGreaterThan(Math.max(PARTITIONS / 2, 2 * early - 1));
  }

  @Test
  void aMinutesBacklogIsNotWorkedOffWithinTenSeconds() {
    calm.simulation.runFor(Duration.ofSeconds(10));
    long early = segments();
    calm.simulation.runFor(Duration.ofSeconds(30));

    assertThat(segments()).isGreaterThan(PARTITIONS / 2).isGreaterThan(early);
  }

  private long segments() {
    return calm.cluster.bucket().names().stream().filter(name -> name.endsWith(".seg")).count();
  }
}
