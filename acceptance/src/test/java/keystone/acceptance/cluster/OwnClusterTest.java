package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;

/** {@code --dir} names a folder's own processes, and not whoever holds the ports that it saved. */
final class OwnClusterTest {
  @AutoClose private static final TestCluster RUNNING = TestCluster.start(2);

  @TempDir private Path scratch;
  private Path stopped;

  @BeforeEach
  void copyTheSettings() throws IOException {
    stopped = Files.createDirectories(scratch.resolve("stopped/run")).resolveSibling("");
    Files.copy(RUNNING.folder().resolve("cluster.json"), stopped.resolve("cluster.json"));
    Files.copy(RUNNING.folder().resolve("run/proxy-0.pid"), stopped.resolve("run/proxy-0.pid"));
  }

  @Test
  void aStatementForAStoppedClusterRunsNowhere() {
    Keystone.Outcome outcome = Keystone.run("query", "--dir", stopped, "CREATE (:Stray)");

    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.err()).contains("no proxy of the cluster");
    assertThat(RUNNING.query("MATCH (s:Stray) RETURN s")).isEmpty();
    RUNNING.run("query", "RETURN 1").succeeded();
  }

  @Test
  void theDirectoryAndTheBucketOfAnotherClusterAreNotUsed() {
    assertThat(Keystone.run("status", "--dir", stopped).out()).startsWith("Not serving");
    assertThat(Keystone.run("admin", "drain", "storage-0", "--timeout=1s", "--dir", stopped).err())
        .contains("directory-0", "another process holds its port");
    assertThat(Keystone.run("backup", "--to", scratch.resolve("backups"), "--dir", stopped).err())
        .contains("blob-0", "another process holds its port");
  }

  /** As when a shell connects again, or its own proxy is starting and will not get the port. */
  @Test
  void aProxyRefusesAConnectionThatNamesAnother() {
    Config forAnother = Config.builder().withUserAgent("keystone-cli for proxy-0@other").build();
    try (Driver driver =
        GraphDatabase.driver("bolt://127.0.0.1:" + RUNNING.port(), AuthTokens.none(), forAnother)) {
      assertThatThrownBy(driver::verifyConnectivity).hasMessageContaining("another cluster");
    }
  }
}
