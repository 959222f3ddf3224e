package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.acceptance.Keystone;
import keystone.acceptance.Scratch;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Release 0.2.0 wrote 4,050 vertices to this cluster, and 250 more after a restart, which began a
 * second log file on each node. It was stopped once each directory member had made a snapshot.
 */
@Timeout(600)
final class LostLogFilesTest {
  private static final Path ARCHIVE =
      Keystone.HOME.resolve("acceptance/restarted-cluster-2.tar.gz");

  @Test
  void itOpensWhole() {
    try (TestCluster cluster = TestCluster.reopen(LostLogFilesTest::unpack)) {
      assertThat(cluster.query("MATCH (n) RETURN count(n)").getFirst().get(0).asLong())
          .isEqualTo(4_300);
    }
  }

  @Test
  void withoutItsNewestFilesItStaysDownEvenAfterARestart()
      throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch()) {
      Path folder = scratch.path().resolve("cluster");
      unpack(folder, TestCluster.freePort());
      for (int node = 0; node < 3; node++) {
        Files.delete(folder.resolve("storage-" + node + "/wal-000000000002"));
      }
      assertStaysDown(folder);
      Scratch.delete(folder.resolve("logs"));
      assertStaysDown(folder);
    }
  }

  private static void assertStaysDown(Path folder) throws IOException, InterruptedException {
    Process up = Keystone.start("up", "--dir", folder);
    try {
      while (up.isAlive() && !reportsTheLoss(folder)) {
        Thread.sleep(100);
      }
      assertThat(reportsTheLoss(folder)).isTrue();
      assertThat(Keystone.run("status", "--dir", folder).out())
          .contains("4 partitions: 0 take writes");
    } finally {
      up.destroyForcibly().waitFor();
      Keystone.run("down", "--dir", folder).succeeded();
    }
  }

  private static boolean reportsTheLoss(Path folder) throws IOException {
    for (int member = 0; member < 3; member++) {
      Path log = folder.resolve("logs/directory-" + member + ".log");
      if (Files.exists(log) && Files.readString(log).contains("no node's log has the write")) {
        return true;
      }
    }
    return false;
  }

  private static void unpack(Path folder, int boltPort) throws IOException {
    StoredFiles.unpack(ARCHIVE, folder, boltPort);
  }
}
