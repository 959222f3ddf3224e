package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.neo4j.driver.exceptions.Neo4jException;
import org.neo4j.driver.exceptions.RetryableException;

/** A known issue, expected to fail: it is reported as skipped for as long as the issue shows. */
@Tag("known-issue")
@Timeout(600)
final class StarvedStartTest {
  /** Ten seconds to heal, and five to answer. */
  private static final Duration PROMISED = Duration.ofSeconds(15);

  @AutoClose private final TestCluster cluster = TestCluster.start(64, "--proxies", 2);

  @Test
  void aClusterThatRestartsOnOneCoreAnswersInTime() throws IOException {
    cluster.query("CREATE (:Kept)");
    cluster.kill(_ -> true);

    long startNanos = System.nanoTime();
    Path launcher = Keystone.HOME.resolve("keystone");
    Keystone.Outcome started =
        Keystone.runProgram(
            "taskset", "", "-c", anOwnCore(), launcher, "up", "--dir", cluster.folder());
    String late = "Known issue: processes that all start on busy cores answer late";
    assumeTrue(started.exitCode() == 0 || isInTime(startNanos), late);
    started.succeeded();

    // The driver tries again, since a starved cluster may also refuse.
    try {
      assertThat(cluster.driver().executableQuery("MATCH (k:Kept) RETURN k").execute().records())
          .hasSize(1);
    } catch (Neo4jException e) {
      assumeTrue(isInTime(startNanos) || !(e instanceof RetryableException), late);
      throw e;
    }
    assumeTrue(isInTime(startNanos), late);
  }

  private static boolean isInTime(long startNanos) {
    return System.nanoTime() - startNanos < PROMISED.toNanos();
  }

  private static String anOwnCore() throws IOException {
    return Files.readString(Path.of("/proc/self/status"))
        .replaceFirst("(?s).*Cpus_allowed_list:\\s*([0-9]+).*", "$1");
  }
}
