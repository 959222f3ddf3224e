package keystone.acceptance.monitor;

import static keystone.acceptance.monitor.Patience.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.runtime.Build;
import keystone.wire.Address;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.exceptions.ClientException;

/** Metrics, health, readiness and logs, in every role of a real cluster. */
final class MonitorPortTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(16);

  @Test
  void metricsCountWhatHappened() throws InterruptedException {
    List<Http> all = monitors("");
    String writes = "keystone_proxy_transaction_seconds_count{kind=\"write\"}";
    String logged = "keystone_storage_log_written_bytes_total";
    double writesBefore = total(all, writes);
    double loggedBefore = total(all, logged);
    for (int i = 0; i < 5; i++) {
      cluster.query("CREATE (:Note {text: '" + "x".repeat(1000) + "'})");
    }
    assertThatThrownBy(() -> cluster.query("RETURN 1 / 0")).isInstanceOf(ClientException.class);

    await(() -> total(all, writes) == writesBefore + 5);
    assertThat(total(all, "keystone_proxy_stage_seconds_count{stage=\"prepare_sync\"}"))
        .isGreaterThanOrEqualTo(5);
    assertThat(total(all, logged) - loggedBefore).isGreaterThan(2 * 5 * 1000);
    assertThat(total(all, "keystone_proxy_errors_total{code=\"arithmetic\"}")).isOne();
    assertThat(monitors("proxy").getFirst().get("/metrics").body())
        .contains("keystone_proxy_refusals_total{cause=\"queue_wait\"} 0");
    await(() -> total(all, "keystone_storage_copies{tier=\"resident\"}") == 3 * 16);
    assertThat(total(all, "keystone_build{version=\"" + Build.VERSION + "\"}"))
        .isEqualTo(all.size());
    await(() -> total(all, "keystone_partitions_serving") == 16);
    await(() -> total(all, "keystone_directory_leader") == 1);
    assertThat(monitors("blob").getFirst().get("/metrics").body())
        .contains("keystone_blob_requests_total{method=\"GET\"}", "process_cpu_seconds_total");
  }

  @Test
  void withoutTheDirectoryProcessesAreHealthyButNotReady() throws InterruptedException {
    List<Http> all = monitors("");
    List<Http> dependent = monitors("storage|proxy|directory-0");
    await(() -> all.stream().allMatch(port -> port.get("/ready").status() == 200));
    for (JsonNode member : processes("directory-[12]").toList()) {
      ProcessHandle process = ProcessHandle.of(member.path("pid").asLong()).orElseThrow();
      process.destroyForcibly();
      process.onExit().join();
    }

    for (Http port : dependent) {
      await(() -> port.get("/ready").status() == 503);
      await(() -> port.get("/health").status() == 200);
    }
    cluster.run("up").succeeded();
    await(() -> all.stream().allMatch(port -> port.get("/ready").status() == 200));
  }

  @Test
  void badRequestsAreRefusedAndHarmNothing() throws InterruptedException {
    for (Http port : monitors("directory-0|storage-0|proxy|blob")) {
      assertThat(port.named("other.test").get("/metrics").status()).isEqualTo(421);
      assertThat(port.get("/other").status()).isEqualTo(404);
      assertThat(port.send("POST", "/metrics", "").status()).isEqualTo(405);
      assertThat(port.exchange("\0\1 nonsense\r\n\r\n").status()).isEqualTo(400);
      await(() -> port.named("localhost").get("/health").status() == 200);
    }
  }

  @Test
  void noRoleOpensItBeyondLoopbackUnprotected(@TempDir Path folder) {
    String own = "127.0.0.1:" + TestCluster.freePort();
    for (String command :
        List.of(
            "blob --dir=" + folder,
            "directory --dir=" + folder + " --members=" + own,
            "storage --name=s --dir="
                + folder
                + " --blob-endpoint=http://"
                + own
                + " --directory="
                + own,
            "proxy --directory=" + own)) {
      String exposed = "0.0.0.0:" + TestCluster.freePort();
      String words = command + " --listen=" + own + " --monitor=" + exposed;
      assertThat(Keystone.run((Object[]) words.split(" ", -1)).err())
          .contains("refusing to listen on " + exposed);
    }
  }

  @Test
  void aLogLineIsOneObjectWhateverAClientSays() throws IOException {
    String name = "a\"}\n{\"level\":\"FORGED\\\\";
    cluster.query("CREATE INDEX `" + name + "` FOR (n:Odd) ON (n.x)");

    List<JsonNode> lines =
        new ObjectMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(cluster.folder().resolve("logs/proxy-0.log").toFile())
            .readAll();
    assertThat(lines)
        .hasSameSizeAs(Files.readAllLines(cluster.folder().resolve("logs/proxy-0.log")))
        .allSatisfy(line -> {
          assertThat(Instant.parse(line.path("time").asText())).isAfter(Instant.EPOCH);
          assertThat(line.path("role").asText()).isEqualTo("proxy");
          assertThat(line.path("level").asText()).isIn("INFO", "WARN", "ERROR");
        })
        .anySatisfy(line -> {
          assertThat(line.path("logger").asText()).isEqualTo("Audit");
          assertThat(line.path("user").asText()).isEqualTo("anonymous");
          assertThat(line.path("message").asText()).contains("FORGED");
        });
  }

  private static Stream<JsonNode> processes(String namePrefixes) {
    return cluster
        .status()
        .path("processes")
        .valueStream()
        .filter(process -> process.path("name").asText().matches("(" + namePrefixes + ").*"));
  }

  private static List<Http> monitors(String namePrefixes) {
    return processes(namePrefixes)
        .map(process -> new Http(Address.parse(process.path("monitor").asText()).port()))
        .toList();
  }

  /** The sum of one series over the processes, asking again any that is too busy to answer. */
  private static double total(List<Http> ports, String series) {
    return ports.stream()
        .map(port ->
            Stream.generate(() -> port.get("/metrics"))
                .limit(20)
                .filter(response -> response.status() == 200)
                .findFirst()
                .orElseThrow())
        .flatMap(response -> response.body().lines())
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .sum();
  }
}
