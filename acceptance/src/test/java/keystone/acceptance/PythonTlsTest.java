package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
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
    assertThat(nextStatementAfter("SIGTERM", "auto-commit")).isEqualTo("ok");
  }

  /** The driver may blame the healthy proxy's connection, and then retries. */
  @Test
  void norDoesACrashInAManagedTransaction() {
    assertThat(nextStatementAfter("SIGKILL", "managed")).isEqualTo("ok");
  }

  private String nextStatementAfter(String ending, String transaction) {
    return Drivers.python(
            "acceptance/src/test/drivers/tls_stop.py",
            "neo4j+s://127.0.0.1:" + cluster.port(),
            cluster.folder().resolve("tls/authority.pem"),
            cluster.processes("proxy-1"::equals).getFirst().pid(),
            ending,
            transaction)
        .strip();
  }
}
