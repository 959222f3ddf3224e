package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Under TLS, Python's driver goes on with one proxy when the other has ended. */
@Timeout(600)
final class PythonTlsTest {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.reopen(
          (folder, _) ->
              Keystone.run(
                      "certificates", "--out", folder.resolve("tls"), "--proxy-hosts", "127.0.0.1")
                  .succeeded(),
          "--partitions",
          2,
          "--proxies",
          2);

  @Test
  void aStopCausesNoError() {
    assertThat(nextStatementAfter("SIGTERM")).isEqualTo("ok");
  }

  /** Expected to fail: it is reported as skipped for as long as the issue shows. */
  @Test
  @Tag("known-issue")
  void norDoesACrash() {
    String outcome = nextStatementAfter("SIGKILL");
    assertThat(outcome)
        .matches("ok|Unable to retrieve routing information|Failed to read from defunct .*");
    assumeTrue(
        outcome.equals("ok"), "Known issue: Python reports an error on the wrong connection");
  }

  private String nextStatementAfter(String ending) {
    return Drivers.python(
            "acceptance/src/test/drivers/tls_stop.py",
            "neo4j+s://127.0.0.1:" + cluster.port(),
            cluster.folder().resolve("tls/authority.pem"),
            cluster.processes("proxy-1"::equals).getFirst().pid(),
            ending)
        .strip();
  }
}
