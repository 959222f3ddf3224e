package keystone.acceptance.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.acceptance.monitor.Patience;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Prometheus runs the supplied rules over made-up metrics. */
final class AlertsTest {
  private static final String TROUBLED_LEADER =
      """
      keystone_directory_leader 1
      keystone_troubles 2
      keystone_partitions 16
      keystone_partitions_serving 15
      keystone_partitions_under_replicated 1
      keystone_directory_absent_members 1
      keystone_nodes{state="dead"} 1
      keystone_nodes_in_maintenance 1
      keystone_follower_lag_seconds 134
      keystone_follower_unpruned_seconds 4000
      keystone_stalled_jobs 1
      keystone_format_level 3
      keystone_format_level_offered 4
      """;
  private static final String SOUND_LEADER =
      TROUBLED_LEADER.replaceAll(" \\d+", " 0").replace("leader 0", "leader 1");
  private static final String FOLLOWER = "keystone_directory_leader 0\n";
  private static final String NODE_WITH_A_FULL_BUCKET =
      """
      keystone_storage_bucket_proven 1
      keystone_storage_bucket_trouble 1
      keystone_storage_jobs_set_aside 1
      """;
  private static final Set<String> ALERTS =
      Set.of(
          "KeystoneNotServing",
          "KeystoneWritesWait",
          "KeystoneRepairStuck",
          "KeystoneMemberAbsent",
          "KeystoneNodeDead",
          "KeystoneMaintenanceNotEnded",
          "KeystoneFollowerBehind",
          "KeystoneFollowerNotPruned",
          "KeystoneJobsStalled",
          "KeystoneUpgradeNotFinalized",
          "KeystoneBucketUnusable",
          "KeystoneJobsSetAside");

  private final Map<String, String> pages = new ConcurrentHashMap<>();
  private String prometheus = "";

  @Test
  void eachTroubleRaisesAnAlertThatOutlastsAnElectionAndEndsWithIt(@TempDir Path folder)
      throws Exception {
    Path program = Chart.program("prometheus");
    pages.putAll(
        Map.of("/first", TROUBLED_LEADER, "/second", FOLLOWER, "/node", NODE_WITH_A_FULL_BUCKET));
    HttpServer scraped = servePages();
    Process process = start(program, folder, scraped.getAddress().getPort());
    try {
      Patience.await(() -> alertsSince().keySet().equals(ALERTS));
      Map<String, String> before = alertsSince();

      pages.put("/first", FOLLOWER);
      Patience.await(() -> alertsSince().containsKey("KeystoneNoLeader"));
      pages.put("/second", TROUBLED_LEADER);
      Patience.await(() -> !alertsSince().containsKey("KeystoneNoLeader"));
      assertThat(alertsSince()).containsAllEntriesOf(before);

      pages.putAll(Map.of("/second", SOUND_LEADER, "/node", ""));
      Patience.await(() -> alertsSince().isEmpty());
    } finally {
      process.destroyForcibly().waitFor();
      scraped.stop(0);
    }
  }

  private HttpServer servePages() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange
                .getResponseBody()
                .write(pages.getOrDefault(exchange.getRequestURI().getPath(), "").getBytes(UTF_8));
          }
        });
    server.start();
    return server;
  }

  private Process start(Path program, Path folder, int scrapedPort) throws IOException {
    Path settings =
        Files.writeString(
            folder.resolve("prometheus.yml"),
            """
            global: {scrape_interval: 1s, evaluation_interval: 200ms}
            rule_files: [%s]
            scrape_configs:
              - {job_name: first, metrics_path: /first, static_configs: [{targets: ['%2$s']}]}
              - {job_name: second, metrics_path: /second, static_configs: [{targets: ['%2$s']}]}
              - {job_name: node, metrics_path: /node, static_configs: [{targets: ['%2$s']}]}
            """
                .formatted(
                    Keystone.HOME.resolve("deploy/prometheus/alerts.yml"),
                    "127.0.0.1:" + scrapedPort));
    prometheus = "127.0.0.1:" + TestCluster.freePort();
    return new ProcessBuilder(
            program.toString(), "--config.file=" + settings, "--web.listen-address=" + prometheus)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("log").toFile())
        .start();
  }

  /** When each pending or firing alert became active. There is none until Prometheus listens. */
  private Map<String, String> alertsSince() {
    JsonNode answer;
    try (var in = URI.create("http://" + prometheus + "/api/v1/alerts").toURL().openStream()) {
      answer = new ObjectMapper().readTree(in);
    } catch (IOException _) {
      return Map.of("unanswered", "");
    }
    return answer
        .at("/data/alerts")
        .valueStream()
        .collect(
            Collectors.toMap(
                alert -> alert.at("/labels/alertname").asText(),
                alert -> alert.path("activeAt").asText()));
  }
}
