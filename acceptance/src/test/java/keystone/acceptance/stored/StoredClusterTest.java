package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.acceptance.monitor.Patience;
import keystone.model.io.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** This build must open whole what an earlier one stored. */
@Timeout(600)
final class StoredClusterTest {
  @ParameterizedTest
  @EnumSource
  void theClusterOpensWholeAndTakesWrites(StoredFiles version) throws InterruptedException {
    try (TestCluster cluster = TestCluster.reopen(version::unpack);
        StoredGraph graph = new StoredGraph(cluster, version)) {
      int rounds = StoredFiles.ROUNDS_IN_SEGMENTS + 1;
      graph.assertRepaired();
      graph.assertWhole(rounds);

      assertThatThrownBy(() -> graph.writeSample(rounds))
          .hasMessageContaining("already been applied");
      if (version.isAtLeast(StoredFiles.VERSION_5)) {
        StoredHistory history = new StoredHistory(graph);
        String cursor = history.cursor();
        graph.writeSample(rounds + 1);
        history.assertFeedHasSample(cursor, rounds + 1);
      } else {
        graph.writeSample(rounds + 1);
      }
      assertThat(
              cluster.run("backup", "--to", cluster.folder().resolve("backups")).succeeded().err())
          .doesNotContain("damaged", "Passing over");
    }
  }

  @ParameterizedTest
  @EnumSource
  void itIsStillWholeAtTheNewestLevelAndAfterAKill(StoredFiles version)
      throws InterruptedException {
    try (TestCluster cluster = TestCluster.reopen(version::unpack)) {
      int rounds = StoredFiles.ROUNDS_IN_SEGMENTS + 1;
      try (StoredGraph graph = new StoredGraph(cluster, version)) {
        graph.assertWhole(rounds);
      }
      finalizeUpgrade(cluster);
      cluster.kill(_ -> true);
      cluster.run("up").succeeded();
      try (StoredGraph graph = new StoredGraph(cluster, version)) {
        graph.assertWhole(rounds);
      }
    }
  }

  /** Release 0.3.1 has run the fourth archive, and backed it up, but has not finalized it. */
  @Test
  void soIsOneWhoseUpgradeWasNeverFinalized() throws InterruptedException {
    Path archive = Keystone.HOME.resolve("acceptance/unfinalized-cluster-5.tar.gz");
    int rounds = StoredFiles.ROUNDS_IN_SEGMENTS + 1;
    try (TestCluster cluster =
            TestCluster.reopen((folder, port) -> StoredFiles.unpack(archive, folder, port));
        StoredGraph graph = new StoredGraph(cluster, StoredFiles.VERSION_4)) {
      assertThat(cluster.run("status").out()).contains("Format level " + (Level.NEWEST - 1));
      graph.assertRepaired();
      graph.assertWhole(rounds);
      finalizeUpgrade(cluster);
      graph.writeSample(rounds + 1);
      cluster.run("restore", "--check", "--from", cluster.folder().resolve("backups")).succeeded();
    }
  }

  /** The sessions of the stored processes stand in the way until they have expired. */
  private static void finalizeUpgrade(TestCluster cluster) throws InterruptedException {
    Patience.await(() -> cluster.run("admin finalize").exitCode() == 0);
  }

  /** Only its blob service runs, since its nodes would drop history that old. */
  @ParameterizedTest
  @EnumSource(names = {"VERSION_5", "VERSION_6"})
  void itsBucketAloneRestoresItsLastWrite(StoredFiles version, @TempDir Path stored)
      throws IOException, InterruptedException {
    version.unpack(stored, 0);
    int port = TestCluster.freePort();
    ProcessBuilder command =
        new ProcessBuilder(
                Keystone.HOME.resolve("keystone").toString(),
                "blob",
                "--dir=" + stored.resolve("blob-0"),
                "--listen=127.0.0.1:" + port)
            .redirectErrorStream(true)
            .redirectOutput(stored.resolve("log").toFile());
    command.environment().put("KEYSTONE_NO_BUILD", "1");
    Process bucket = command.start();
    try (TestCluster cluster = TestCluster.start(StoredFiles.PARTITIONS);
        StoredGraph graph = new StoredGraph(cluster, version)) {
      String source = "--source-endpoint=http://127.0.0.1:" + port;
      cluster
          .run("restore", source, "--check", "--to-checkpoint", StoredHistory.CHECKPOINT)
          .succeeded();
      cluster.run("restore", source, "--to-time", "latest").succeeded();
      graph.assertWhole(StoredFiles.ROUNDS_IN_SEGMENTS + 1);
    } finally {
      bucket.destroyForcibly().waitFor();
    }
  }

  @Test
  void segmentsOfVersion1AreRewrittenInTheBackground(@TempDir Path backups)
      throws IOException, InterruptedException {
    try (TestCluster cluster = TestCluster.reopen(StoredFiles.VERSION_1::unpack);
        StoredGraph graph = new StoredGraph(cluster, StoredFiles.VERSION_1)) {
      do {
        cluster.run("backup", "--to", backups, "--keep", 1).succeeded();
      } while (hasReleasedObject(backups));
      graph.assertWhole(StoredFiles.ROUNDS_IN_SEGMENTS + 1);
    }
  }

  /** The names of that release's objects start with the cluster's id, and later ones do not. */
  private static boolean hasReleasedObject(Path backups) throws IOException {
    try (Stream<Path> files = Files.list(backups.resolve("keystone-objects"))) {
      return files.anyMatch(file -> file.getFileName().toString().matches("[0-9a-f]{16}\\+.*"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void itsBackupRestoresWhole(StoredFiles version, @TempDir Path stored)
      throws IOException, InterruptedException {
    version.unpack(stored, 0);
    try (TestCluster cluster = TestCluster.start(StoredFiles.PARTITIONS);
        StoredGraph graph = new StoredGraph(cluster, version)) {
      cluster.run("restore", "--from", stored.resolve("backups")).succeeded();
      graph.assertRepaired();
      graph.assertWhole(StoredFiles.ROUNDS_IN_SEGMENTS);
      assertThatThrownBy(() -> graph.writeSample(1)).hasMessageContaining("already been applied");
    }
  }
}
