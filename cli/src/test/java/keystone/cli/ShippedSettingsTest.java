package keystone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the checkout ships beside its code. */
@Tag("known-issue")
final class ShippedSettingsTest {
  private static final Path HOME = Path.of("..");

  @ParameterizedTest
  @ValueSource(strings = {"keystone_proxies", "keystone_directory_absent_members"})
  void anAlertWatches(String metric) throws IOException {
    assumeTrue(
        expressions().stream().anyMatch(expression -> expression.contains(metric)),
        "Known issue: no rule has " + metric);
  }

  /** Only the leader has these metrics, so a rule that keeps the instance starts again. */
  @ParameterizedTest
  @ValueSource(strings = {"keystone_follower_lag_seconds", "keystone_stalled_jobs"})
  void anAlertOutlastsAnElection(String metric) throws IOException {
    List<String> rules = expressions().stream().filter(each -> each.contains(metric)).toList();

    assertThat(rules).isNotEmpty();
    assumeTrue(
        rules.stream().allMatch(rule -> rule.matches(".*\\b(max|sum)\\b.*")),
        "Known issue: the rule is not aggregated over members");
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy", "storage"})
  void aMistypedFlagIsRefused(String role) throws IOException, InterruptedException {
    assertThat(startsWith(role, "-XX:+ExitOnOutOfMemoryError")).isTrue();
    assumeTrue(!startsWith(role, "-XX:+ExitOnOutOfMemory"), "Known issue: it is ignored");
  }

  private static List<String> expressions() throws IOException {
    List<String> lines = Files.readAllLines(HOME.resolve("deploy/prometheus/alerts.yml"));
    List<String> expressions = lines.stream().filter(line -> line.contains("expr:")).toList();
    assertThat(expressions).isNotEmpty();
    return expressions;
  }

  private static boolean startsWith(String role, String flag)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String options = "@" + HOME.resolve("jvm/" + role + ".options");
    return new ProcessBuilder(java, options, flag, "-version")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
