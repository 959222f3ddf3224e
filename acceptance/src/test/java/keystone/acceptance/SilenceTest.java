package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.ServiceUnavailableException;

/** Each official driver waits for a slow statement, and gives up on a paused proxy. */
@Timeout(300)
final class SilenceTest {
  private static final String ENDLESS =
      "UNWIND range(1, 1000000) AS a UNWIND range(1, 1000000) AS b RETURN sum(a % b)";

  @AutoClose private final TestCluster cluster = TestCluster.start(8);

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @TempDir private Path scratch;

  @Test
  void driversTellASlowStatementFromAPausedProxy() throws Exception {
    String address = "127.0.0.1:" + TestCluster.freePort();
    String uri = "bolt://" + address;
    List<Path> ready =
        List.of(scratch.resolve("java"), scratch.resolve("python"), scratch.resolve("js"));
    Process proxy = startProxy(address);
    try {
      while (Keystone.run("query", "--address", address, "MATCH (n) RETURN n").exitCode() != 0) {
        assertThat(proxy.isAlive()).isTrue();
      }
      List<Future<String>> clients =
          List.of(
              threads.submit(() -> java(uri, ready.get(0))),
              threads.submit(() ->
                  Drivers.python("acceptance/src/test/drivers/silence.py", uri, ready.get(1))),
              threads.submit(() ->
                  Drivers.javaScript("acceptance/src/test/drivers/silence.js", uri, ready.get(2))));
      while (!ready.stream().allMatch(Files::exists)) {
        for (Future<String> client : clients) {
          assertThat(client.isDone() ? client.get() : "running").isEqualTo("running");
        }
        Thread.sleep(50);
      }
      Keystone.runProgram("bash", "", "-c", "kill -STOP " + proxy.pid()).succeeded();
      for (Future<String> client : clients) {
        assertThat(client.get()).contains("gave up");
      }
    } finally {
      proxy.destroyForcibly();
    }
  }

  private Process startProxy(String address) throws IOException {
    String directory = cluster.addresses("directory");
    ProcessBuilder builder =
        new ProcessBuilder(
                Keystone.HOME.resolve("keystone").toString(),
                "proxy",
                "--listen=" + address,
                "--directory=" + directory,
                "--threads=1",
                "--silence-timeout=4s")
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("proxy.log").toFile());
    builder.environment().put("KEYSTONE_NO_BUILD", "1");
    builder.environment().put("KEYSTONE_JAVA_OPTIONS", "-Xmx512m");
    return builder.start();
  }

  private static String java(String uri, Path ready) throws IOException {
    try (Driver driver = GraphDatabase.driver(uri)) {
      Transaction idle = driver.session().beginTransaction();
      idle.run("RETURN 1").consume();
      TransactionConfig longer =
          TransactionConfig.builder().withTimeout(Duration.ofSeconds(6)).build();
      assertThatThrownBy(() -> driver.session().run(ENDLESS, longer).single())
          .hasMessageContaining("timeout of 6000 ms");
      idle.run("RETURN 1").consume();

      Files.createFile(ready);
      assertThatThrownBy(
              () -> {
                while (true) {
                  idle.run("RETURN 1").consume();
                  Thread.sleep(50);
                }
              })
          .isInstanceOf(ServiceUnavailableException.class)
          .hasMessageContaining("read timed out");
    }
    return "gave up";
  }
}
