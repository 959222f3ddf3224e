package keystone.acceptance.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.CountDownLatch;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.async.AsyncSession;

@Timeout(300)
final class PausedRouterTest {
  private static final int TABLE_EXPIRY_SECONDS = 6;
  private static final int PROMISED_SECONDS = 25;

  @AutoClose private final TestCluster cluster = TestCluster.start(2, "--proxies", 2);

  @Test
  void aDriverGoesOnWhicheverProxyIsPaused() throws IOException, InterruptedException {
    assumeFalse(lacksTheFilter(), "This system does not let this account attach a socket filter");
    for (ProcessHandle proxy : cluster.processes(name -> name.startsWith("proxy"))) {
      assertThat(goesOnWithout(proxy)).isTrue();
    }
  }

  @Test
  void aProxyThatCanHaveNoSocketFilterSaysSoAndServes() throws IOException {
    cluster.kill(name -> name.startsWith("proxy"));
    Keystone.runProgram(
            "env",
            "",
            "KEYSTONE_JAVA_OPTIONS=-Dio.netty.transport.noNative=true",
            Keystone.HOME.resolve("keystone"),
            "up",
            "--dir",
            cluster.folder())
        .succeeded();
    assertThat(lacksTheFilter()).isTrue();
    assertThat(cluster.query("RETURN 1")).hasSize(1);
  }

  private boolean lacksTheFilter() throws IOException {
    return Files.readString(cluster.folder().resolve("logs/proxy-0.log")).contains("socket filter");
  }

  /** Either way, the driver must work before the pause and after it. */
  private boolean goesOnWithout(ProcessHandle proxy) throws InterruptedException {
    // It has no idle connection, as when its statements have taken them all and hang on them.
    Config dialling = Config.builder().withMaxConnectionLifetime(1, MILLISECONDS).build();
    Driver driver = GraphDatabase.driver("neo4j://127.0.0.1:" + cluster.port(), dialling);
    try {
      assertThat(answersWithin(driver, PROMISED_SECONDS)).as("before the pause").isTrue();
      signal("-STOP", proxy);
      SECONDS.sleep(TABLE_EXPIRY_SECONDS);
      boolean wentOn = answersWithin(driver, PROMISED_SECONDS);
      signal("-CONT", proxy);
      assertThat(answersWithin(driver, 2 * PROMISED_SECONDS)).as("after the pause").isTrue();
      return wentOn;
    } finally {
      var _ = driver.closeAsync();
    }
  }

  private static boolean answersWithin(Driver driver, int seconds) throws InterruptedException {
    CountDownLatch answered = new CountDownLatch(1);
    for (int second = 0; second < seconds; second++) {
      var _ =
          driver
              .session(AsyncSession.class, SessionConfig.forDatabase("neo4j"))
              .runAsync("RETURN 1")
              .thenRun(answered::countDown);
      if (answered.await(1, SECONDS)) {
        return true;
      }
    }
    return false;
  }

  private static void signal(String name, ProcessHandle process) {
    Keystone.runProgram("bash", "", "-c", "kill " + name + " " + process.pid()).succeeded();
  }
}
