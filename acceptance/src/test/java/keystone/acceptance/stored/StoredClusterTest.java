package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import keystone.acceptance.TestCluster;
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
      graph.writeSample(rounds + 1);
      assertThat(
              cluster.run("backup", "--to", cluster.folder().resolve("backups")).succeeded().err())
          .doesNotContain("damaged", "Passing over");
    }
  }

  @ParameterizedTest
  @EnumSource
  void itIsStillWholeAfterAKill(StoredFiles version) throws InterruptedException {
    try (TestCluster cluster = TestCluster.reopen(version::unpack)) {
      int rounds = StoredFiles.ROUNDS_IN_SEGMENTS + 1;
      try (StoredGraph graph = new StoredGraph(cluster, version)) {
        graph.assertWhole(rounds);
      }
      cluster.kill(_ -> true);
      cluster.run("up").succeeded();
      try (StoredGraph graph = new StoredGraph(cluster, version)) {
        graph.assertWhole(rounds);
      }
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
