package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.acceptance.monitor.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook's drill for a lost region. */
@Timeout(900)
final class LostRegionTest {
  @Test
  void theGraphIsRestoredFromAFollowersCopy(@TempDir Path far) throws Exception {
    String endpoint = "127.0.0.1:" + TestCluster.freePort();
    Process bucket = Keystone.start("blob", "--dir", far, "--listen", endpoint);
    try {
      Payments payments = payAndLoseTheRegion(endpoint);
      try (TestCluster next = TestCluster.start(2)) {
        next.run("restore", "--to-time=latest", "--source-endpoint=http://" + endpoint).succeeded();

        assertThat(Payments.graphOf(next.driver())).isEqualTo(payments.graphAt(Long.MAX_VALUE));
      }
    } finally {
      bucket.destroyForcibly().waitFor();
    }
  }

  /** One of two followers is killed on the way. */
  private static Payments payAndLoseTheRegion(String endpoint) throws Exception {
    List<Process> followers = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start(2, "--memory", "8m")) {
      Object[] follow = {"follow", "--dir", cluster.folder(), "--to-endpoint=http://" + endpoint};
      followers.add(Keystone.start(follow));
      followers.add(Keystone.start(follow));
      Payments payments = new Payments(cluster.driver());
      try (payments) {
        Patience.await(() -> copyOf(cluster).path("restorable").asBoolean());
        followers.getFirst().destroyForcibly().waitFor();
        payments.awaitMore();
      }
      Patience.await(() -> copyOf(cluster).path("lagMillis").asLong(-1) == 0);
      assertThat(cluster.run("follow", "--forget=elsewhere").err()).contains(endpoint);
      assertThat(cluster.run("status").out()).contains(endpoint + "/keystone has every write");
      cluster.kill(_ -> true);
      return payments;
    } finally {
      for (Process follower : followers) {
        follower.destroyForcibly().waitFor();
      }
    }
  }

  private static JsonNode copyOf(TestCluster cluster) {
    return cluster.status().path("cluster").path("followers").path(0);
  }
}
