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

/** This build must open whole what an earlier one stored. */
@Timeout(600)
final class StoredClusterTest {
  @Test
  void theClusterOpensWholeAndTakesWrites() throws IOException {
    try (TestCluster cluster = TestCluster.reopen(StoredFiles::unpack);
        StoredGraph graph = new StoredGraph(cluster)) {
      int rounds = StoredFiles.ROUNDS_IN_SEGMENTS + 1;
      graph.assertWhole(rounds);
      assertThatThrownBy(() -> graph.writeSample(rounds))
          .hasMessageContaining("already been applied");
      graph.writeSample(rounds + 1);
      assertThat(
              cluster.run("backup", "--to", cluster.folder().resolve("backups")).succeeded().err())
          .doesNotContain("damaged", "Passing over");
    }
  }

  @Test
  void itsSegmentsAreRewrittenInTheBackground(@TempDir Path backups) throws IOException {
    try (TestCluster cluster = TestCluster.reopen(StoredFiles::unpack);
        StoredGraph graph = new StoredGraph(cluster)) {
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

  @Test
  void itsBackupRestoresWhole(@TempDir Path stored) throws IOException {
    StoredFiles.unpack(stored, 0);
    try (TestCluster cluster = TestCluster.start(StoredFiles.PARTITIONS);
        StoredGraph graph = new StoredGraph(cluster)) {
      cluster.run("restore", "--from", stored.resolve("backups")).succeeded();
      graph.assertWhole(StoredFiles.ROUNDS_IN_SEGMENTS);
      assertThatThrownBy(() -> graph.writeSample(1)).hasMessageContaining("already been applied");
    }
  }
}
