package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(900)
final class IdlePythonDriverTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(2, "--proxies", 2);

  /**
   * Both are tried, since the driver does notice the restart of the one that it asks for routes. A
   * killed proxy is back so soon that even a driver in use may fetch no table meanwhile.
   */
  @ParameterizedTest
  @ValueSource(strings = {"SIGTERM", "SIGKILL"})
  void aDriverThatIsIdleDuringARestartGetsNoError(String ending) {
    for (ProcessHandle proxy : cluster.processes(name -> name.startsWith("proxy")).reversed()) {
      assertThat(afterRestartOf(proxy, cluster.uri(), ending, "kept")).isEqualTo("ok");
    }
  }

  /** Expected to fail: it is reported as skipped for as long as the issue shows. */
  @Test
  @Tag("known-issue")
  void norDoesOneThatIsIdleUntilItKnowsOnlyItsUri() {
    ProcessHandle inUri = cluster.processes("proxy-0"::equals).getFirst();
    String outcome = afterRestartOf(inUri, cluster.uri(), "SIGKILL", "forgotten");
    assertThat(outcome).matches("ok|Unable to retrieve routing information");
    assumeTrue(outcome.equals("ok"), "Known issue: an idle Python driver uses a dead connection");
  }

  /** Also expected to fail, unless each driver happens to ask the restarted proxy for routes. */
  @Test
  @Tag("known-issue")
  void norDoesOneWhoseUriNamesNeitherOfTwoProxiesAsTheyAdvertise() {
    for (ProcessHandle proxy : cluster.processes(name -> name.startsWith("proxy"))) {
      String uri = "neo4j://localhost:" + cluster.port();
      String outcome = afterRestartOf(proxy, uri, "SIGKILL", "kept");
      assertThat(outcome).matches("ok|Failed to (read from defunct|write data to) connection .*");
      assumeTrue(outcome.equals("ok"), "Known issue: an idle Python driver uses a dead connection");
    }
  }

  private String afterRestartOf(ProcessHandle proxy, String uri, String ending, String table) {
    return Drivers.python(
            "acceptance/src/test/drivers/idle.py",
            uri,
            proxy.pid(),
            Keystone.HOME.resolve("keystone"),
            cluster.folder(),
            ending,
            table)
        .strip();
  }
}
