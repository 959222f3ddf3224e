package keystone.acceptance.monitor;

import static keystone.acceptance.monitor.Patience.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.function.BooleanSupplier;
import keystone.acceptance.TestCluster;
import keystone.faults.Slowdown;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Where an operator learns which storage node is slow, and why. */
final class SlowNodeTest {
  private static final String NODE = "storage-1";
  private static final String REASON = "its disk syncs slowly";

  @AutoClose private static final TestCluster cluster = TestCluster.start(8);

  private int written;

  @Test
  void statusTheMetricsAndThePageNameASlowDisk() throws IOException, InterruptedException {
    List<JsonNode> processes = cluster.status().path("processes").valueStream().toList();
    Http page = new Http(URI.create(cluster.status().at("/pages/0").asText()).getPort());
    long pid =
        processes.stream()
            .filter(process -> process.path("name").asText().equals(NODE))
            .mapToLong(process -> process.path("pid").asLong())
            .findAny()
            .orElseThrow();

    try (Closeable _ = Slowdown.SLOW_DISK.inflict(ProcessHandle.of(pid).orElseThrow())) {
      awaitWhileWriting(
          () -> cluster.run("status").out().contains(NODE + " is slow, and benched: " + REASON));
      awaitWhileWriting(() -> cluster.status().at("/cluster/nodes/1/slow").asText().equals(REASON));
      awaitWhileWriting(() ->
          page.send("POST", "/status", "", "Content-Type: application/json")
              .body()
              .contains(REASON));
      awaitWhileWriting(() ->
          processes.stream()
              .map(process -> URI.create("http://" + process.path("monitor").asText()).getPort())
              .anyMatch(port ->
                  new Http(port)
                      .get("/metrics")
                      .body()
                      .contains("keystone_benched_disk{node=\"" + NODE + "\"} 1")));
    }

    await(() -> cluster.status().at("/cluster/underReplicated").asInt(-1) == 0);
    assertThat(cluster.query("MATCH (n:Load) RETURN count(n) AS n").getFirst().get("n").asInt())
        .isEqualTo(written);
  }

  private void awaitWhileWriting(BooleanSupplier condition) throws InterruptedException {
    await(() -> {
      for (int i = 0; i < 10; i++) {
        cluster.query("UNWIND range(1, 16) AS i CREATE (:Load)");
        written += 16;
      }
      return condition.getAsBoolean();
    });
  }
}
