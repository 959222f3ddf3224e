package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keystone.sim.cluster.Machine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A proxy with clients is told to stop just after its only peer has ended. */
final class LastProxyTest {
  private final CalmCluster cluster = new CalmCluster(2);
  private final Machine peer = cluster.cluster.proxies().get(0);
  private final Machine last = cluster.cluster.proxies().get(1);

  @BeforeEach
  void stopOneAfterTheOther() {
    cluster.run(1, "RETURN 1");
    peer.stop();
    cluster.runUntil(() -> !peer.isRunning());
    cluster.simulation.runFor(Duration.ofSeconds(2));
    last.stop();
  }

  @Test
  void itServesUntilDriversHaveHadTimeToFindItsPeer() {
    cluster.simulation.runFor(Duration.ofSeconds(10));
    peer.start();
    cluster.simulation.runFor(Duration.ofSeconds(6));
    assertThat(last.isRunning()).isTrue();
    assertThat(cluster.run(1, "RETURN 1")).isEqualTo("[1]");
    cluster.simulation.runFor(Duration.ofSeconds(3));
    assertThat(last.hasHandedOver()).isTrue();
  }

  @Test
  void itDoesNotWaitForEver() {
    cluster.simulation.runFor(Duration.ofSeconds(25));
    assertThat(last.hasHandedOver()).isTrue();
  }
}
