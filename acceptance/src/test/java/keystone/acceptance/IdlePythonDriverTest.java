package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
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
      assertThat(afterRestartOf(proxy, cluster.uri(), ending, "plain")).isEqualTo("ok");
    }
  }

  /** Its URI does not spell the proxy's address, and it has forgotten its routing table. */
  @Test
  void aLivenessCheckCoversADriverThatNoProxyCanWarn() {
    ProcessHandle inUri = cluster.processes("proxy-0"::equals).getFirst();
    String uri = "neo4j://localhost:" + cluster.port();
    assertThat(afterRestartOf(inUri, uri, "SIGKILL", "checked")).isEqualTo("ok");
  }

  private String afterRestartOf(ProcessHandle proxy, String uri, String ending, String driver) {
    return Drivers.python(
            "acceptance/src/test/drivers/idle.py",
            uri,
            proxy.pid(),
            Keystone.HOME.resolve("keystone"),
            cluster.folder(),
            ending,
            driver)
        .strip();
  }
}
