package keystone.acceptance.deploy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fabric8.kubernetes.api.model.HTTPGetAction;
import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.Probe;
import io.fabric8.kubernetes.api.model.Quantity;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keystone.acceptance.Keystone;
import keystone.acceptance.Scratch;
import keystone.acceptance.deploy.LocalPods.Pod;
import keystone.acceptance.monitor.Patience;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;

/** Runs the commands that the chart renders, with MinIO over https as the bucket. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class InstalledChartTest {
  private static final String PASSWORD = "a password of $ome length";
  private static final int LOG_LINES_SHOWN = 40;

  @RegisterExtension
  final TestExecutionExceptionHandler explainer =
      (_, failure) -> {
        throw explained(failure);
      };

  private final Map<Path, Process> othersByLog = new LinkedHashMap<>();
  private final Scratch scratch;
  private final LocalPods pods;

  InstalledChartTest() throws IOException {
    scratch = new Scratch();
    pods = new LocalPods(scratch.path());
  }

  @BeforeAll
  void install() throws Throwable {
    try {
      startEverything();
    } catch (AssertionError failure) {
      throw explained(failure);
    }
  }

  private void startEverything() throws Exception {
    String proxies = "graph" + Chart.DOMAIN + ",*.graph-proxy" + Chart.DOMAIN + ",localhost";
    Keystone.run("certificates", "--out", pods.secret("tls"), "--proxy-hosts", proxies).succeeded();
    Keystone.run("certificates", "--out", pods.secret("scrapers")).succeeded();
    Files.writeString(Files.createDirectory(pods.secret("admin")).resolve("password"), PASSWORD);
    List<HasMetadata> objects = Chart.render("javaOptions=" + startBucket());
    String localhost = pods.newAddress("localhost");
    for (HasMetadata object : objects) {
      String name = object.getMetadata().getName();
      if (object instanceof StatefulSet set) {
        for (int i = 0; i < set.getSpec().getReplicas(); i++) {
          String host = name + "-" + i + "." + set.getSpec().getServiceName() + Chart.DOMAIN;
          pods.start(name + "-" + i, pods.newAddress(host), set.getSpec().getTemplate().getSpec());
        }
      } else if (object instanceof Job job) {
        pods.start(name, localhost, job.getSpec().getTemplate().getSpec());
      }
    }
    pods.alias(pod("graph-proxy-0").address(), "graph" + Chart.DOMAIN);
    Pod job = pod("graph-first-user");
    boolean succeeded = job.process().waitFor(5, MINUTES) && job.process().exitValue() == 0;
    assertThat(succeeded).as("whether the first user was made").isTrue();
    pods.byName.values().remove(job);
    for (Pod pod : pods.byName.values()) {
      awaitProbes(pod);
    }
    query("CREATE (:Account {id: 7})");
  }

  @AfterAll
  void uninstall() {
    pods.close();
    othersByLog.values().forEach(process -> process.destroyForcibly().onExit().join());
    scratch.close();
  }

  @Test
  void eachRoleStopsWithinItsGracePeriodAndReturnsWithTheData() throws Exception {
    for (String name : List.of("graph-directory-0", "graph-storage-a-0", "graph-proxy-0")) {
      Pod old = pod(name);
      old.process().destroy();
      assertThat(old.process().waitFor(old.spec().getTerminationGracePeriodSeconds(), SECONDS))
          .as(name)
          .isTrue();
      awaitProbes(pods.start(name, old.address(), old.spec()));
    }
    assertThat(query("MATCH (a:Account) RETURN a.id AS id")).isEqualTo("{\"id\":7}");
  }

  @Test
  void heapsFollowTheLimits() {
    for (Pod pod : pods.byName.values()) {
      double limit =
          Quantity.getAmountInBytes(pod.container().getResources().getLimits().get("memory"))
              .doubleValue();
      String heap =
          metrics(pod).replaceAll("(?s).*\njvm_memory_max_bytes.area=.heap.. (\\S+).*", "$1");
      assertThat(Double.parseDouble(heap)).isCloseTo(0.7 * limit, withinPercentage(3));
    }
  }

  @Test
  void prometheusLoadsTheAlertsAndTheDashboardWhoseMetricsAllExist() throws Exception {
    Path alerts = Keystone.HOME.resolve("deploy/prometheus/alerts.yml");
    ObjectMapper json = new ObjectMapper();
    List<String> panels =
        json.readTree(Keystone.HOME.resolve("deploy/grafana/keystone.json").toFile())
            .findValuesAsText("expr");
    String served = pods.byName.values().stream().map(this::metrics).collect(Collectors.joining());
    assertThat(
            Pattern.compile("keystone_\\w+")
                .matcher(Files.readString(alerts) + panels)
                .results()
                .map(MatchResult::group))
        .isNotEmpty()
        .allMatch(name -> served.contains("\n" + name + " ") || served.contains("\n" + name + "{"));

    Path ofPanels = scratch.path().resolve("panels.yml");
    List<?> rules = panels.stream().map(panel -> Map.of("record", "panel", "expr", panel)).toList();
    json.writeValue(
        ofPanels.toFile(), Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));
    Path settings =
        Files.writeString(
            scratch.path().resolve("prometheus.yml"), "rule_files: " + List.of(alerts, ofPanels));
    String address = pods.newAddress("prometheus") + ":9090";
    start(
        new ProcessBuilder(
            Chart.program("prometheus").toString(),
            "--config.file=" + settings,
            "--web.listen-address=" + address));
    Patience.await(() -> get("http://" + address + "/-/ready").exitCode() == 0);
    assertThat(get("http://" + address + "/api/v1/rules").out())
        .contains("KeystoneNoLeader", "panels");
  }

  /** Returns the Java options that trust it. The first of its name's two addresses is dead. */
  private String startBucket() throws IOException {
    Path keys = pods.secret("minio");
    Keystone.run("certificates", "--out", keys, "--proxy-hosts=*.s3.store.test").succeeded();
    Files.move(keys.resolve("bolt-certificate.pem"), keys.resolve("public.crt"));
    Files.move(keys.resolve("bolt-key.pem"), keys.resolve("private.key"));
    Path trusted = scratch.path().resolve("trusted.p12");
    Keystone.runProgram(
            Path.of(System.getProperty("java.home"), "bin/keytool"),
            "",
            "-importcert",
            "-noprompt",
            "-file",
            keys.resolve("authority.pem"),
            "-keystore",
            trusted,
            "-storepass",
            "trusted")
        .succeeded();
    Files.writeString(
        Files.createDirectory(pods.secret("bucket")).resolve("credentials"),
        "aws_access_key_id=user\naws_secret_access_key=password\n");
    Files.createDirectories(scratch.path().resolve("minio/graph"));
    pods.newAddress("graph.s3.store.test");
    String address = pods.newAddress("graph.s3.store.test") + ":9000";
    ProcessBuilder minio =
        new ProcessBuilder(
            Chart.program("minio").toString(),
            "server",
            "--address=" + address,
            "--certs-dir=" + keys,
            "minio");
    Map<String, String> environment = minio.environment();
    environment.putAll(Map.of("MINIO_ROOT_USER", "user", "MINIO_ROOT_PASSWORD", "password"));
    environment.putAll(Map.of("MINIO_BROWSER", "off", "MINIO_UPDATE", "off"));
    environment.put("MINIO_DOMAIN", "s3.store.test");
    environment.put(
        "MINIO_KMS_SECRET_KEY", "key:" + Base64.getEncoder().encodeToString(new byte[32]));
    start(minio);
    return "-Djavax.net.ssl.trustStorePassword=trusted -Djavax.net.ssl.trustStore=" + trusted;
  }

  private void start(ProcessBuilder program) throws IOException {
    Path log = scratch.path().resolve(Path.of(program.command().getFirst()).getFileName() + ".log");
    othersByLog.put(
        log,
        program
            .directory(scratch.path().toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start());
  }

  /** The logs are deleted with the folder, and nothing here restarts a process that has exited. */
  private Throwable explained(Throwable failure) throws IOException {
    StringBuilder report = new StringBuilder("The processes at the failure:");
    for (Pod pod : pods.byName.values()) {
      report.append(describe(pod.process(), pod.log()));
      if (pod.container().getReadinessProbe() != null) {
        Keystone.Outcome ready = scrape(pod, "/ready", "-m10");
        report.append("\n/ready: ").append(ready.out()).append(ready.err());
      }
    }
    for (Map.Entry<Path, Process> other : othersByLog.entrySet()) {
      report.append(describe(other.getValue(), other.getKey()));
    }
    failure.addSuppressed(new AssertionError(report));
    return failure;
  }

  private static String describe(Process process, Path log) throws IOException {
    List<String> lines = Files.readAllLines(log, ISO_8859_1);
    return "\n== %s, whose process %s\n%s"
        .formatted(
            log.getFileName(),
            process.isAlive() ? "runs" : "exited with " + process.exitValue(),
            String.join(
                "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size())));
  }

  private Pod pod(String name) {
    return requireNonNull(pods.byName.get(name));
  }

  private static void awaitProbes(Pod pod) throws InterruptedException {
    for (Probe probe :
        List.of(
            pod.container().getStartupProbe(),
            pod.container().getLivenessProbe(),
            pod.container().getReadinessProbe())) {
      HTTPGetAction action = probe.getHttpGet();
      String url =
          "%s://%s:%d%s"
              .formatted(
                  action.getScheme(),
                  pod.address(),
                  action.getPort().getIntVal(),
                  action.getPath());
      Patience.await(() -> get(url).exitCode() == 0);
    }
  }

  /** As the kubelet asks: it shows no certificate, and checks none. */
  private static Keystone.Outcome get(String url) {
    return Keystone.runProgram(Chart.program("curl"), "", "-fksS", "--noproxy", "*", url);
  }

  private String metrics(Pod pod) {
    return scrape(pod, "/metrics", "--fail").succeeded().out();
  }

  /** With a certificate, without which a probe's answer gives no reason. */
  private Keystone.Outcome scrape(Pod pod, String path, String option) {
    Path keys = pods.secret("scrapers");
    return Keystone.runProgram(
        Chart.program("curl"),
        "",
        "-ksS",
        option,
        "--noproxy",
        "*",
        "--cert",
        keys.resolve("certificate.pem"),
        "--key",
        keys.resolve("key.pem"),
        "https://" + pod.address() + ":7800" + path);
  }

  private String query(String statement) throws InterruptedException {
    // A proxy's first sign-in hashes the password, and on starved cores is refused as retryable.
    Patience.await(() -> ask("RETURN 1").exitCode() == 0);
    return ask(statement).succeeded().out().strip();
  }

  private Keystone.Outcome ask(String statement) {
    return Keystone.runProgram(
        "env",
        "",
        "KEYSTONE_JAVA_OPTIONS=" + pods.dnsOption(),
        "KEYSTONE_PASSWORD=" + PASSWORD,
        Keystone.HOME.resolve("keystone"),
        "query",
        "--address=graph" + Chart.DOMAIN + ":7687",
        "--user=root",
        "--format=json",
        "--trust=" + pods.secret("tls").resolve("authority.pem"),
        statement);
  }
}
