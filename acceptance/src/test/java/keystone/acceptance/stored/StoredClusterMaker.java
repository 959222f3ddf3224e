package keystone.acceptance.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the archive of the newest version in {@link StoredFiles}, which must not exist yet. It is
 * no part of the suite: {@code keystone fixture} runs it.
 */
@Timeout(300)
final class StoredClusterMaker {
  @Test
  void make(@TempDir Path scratch) throws IOException, InterruptedException {
    StoredFiles version = List.of(StoredFiles.values()).getLast();
    assertThat(version.archive()).as("a released archive never changes").doesNotExist();
    try (TestCluster cluster =
            TestCluster.start(StoredFiles.PARTITIONS, "--memory", "64m", "--disk-cache", 0);
        StoredGraph graph = new StoredGraph(cluster, version)) {
      Path folder = cluster.folder();
      StoredSearches.importCustomers(cluster, scratch);
      graph.writeSchema();
      StoredFeatures features = new StoredFeatures(graph, version);
      features.write();
      StoredSearches searches = new StoredSearches(graph);
      searches.write();
      new StoredReleases(graph).write();
      StoredHistory history = new StoredHistory(graph);
      history.turnFeedOn();
      for (int round = 1; round <= StoredFiles.ROUNDS_IN_SEGMENTS; round++) {
        graph.writeRound(round);
        // A backup flushes every partition.
        cluster.run("backup", "--to", folder.resolve("backups"), "--keep", 1).succeeded();
      }
      searches.indexKeys();
      history.takeCheckpoint();
      cluster.run("backup", "--to", folder.resolve("backups"), "--keep", 1).succeeded();
      while (files(folder).stream().filter(name -> name.endsWith("/state")).count() < 3) {
        Thread.sleep(100);
      }
      String cursor = history.cursor();
      graph.writeRound(StoredFiles.ROUNDS_IN_SEGMENTS + 1);
      history.assertFeedHasSample(cursor, StoredFiles.ROUNDS_IN_SEGMENTS + 1);
      graph.assertWhole(StoredFiles.ROUNDS_IN_SEGMENTS + 1);
      List<ProcessHandle> processes = cluster.processes(_ -> true);
      TestCluster.kill(processes);

      assertThat(String.join(" ", files(folder))).contains(".seg", ".idx", "/wal-", "/log-");
      Keystone.runProgram(
              "tar",
              "",
              "-czf",
              version.archive(),
              "--owner=0",
              "--group=0",
              "--numeric-owner",
              "--exclude=./logs",
              "--exclude=./run",
              "-C",
              folder,
              ".")
          .succeeded();
    }
  }

  private static List<String> files(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.map(Path::toString).toList();
    }
  }
}
