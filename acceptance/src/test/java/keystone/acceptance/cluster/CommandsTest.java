package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.runtime.Build;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code up}, {@code down} and {@code status}, as scripts use them. */
final class CommandsTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(16, "--proxies", 2);

  @TempDir private Path scratch;

  @Test
  void statusListsEachProcessInAStableOrder() {
    List<JsonNode> processes = CLUSTER.status().path("processes").valueStream().toList();

    assertThat(processes)
        .extracting(process -> process.path("name").asText())
        .containsExactly(
            "directory-0",
            "directory-1",
            "directory-2",
            "storage-0",
            "storage-1",
            "storage-2",
            "proxy-0",
            "proxy-1",
            "blob-0");
    for (JsonNode process : processes) {
      assertThat(process.path("name").asText()).startsWith(process.path("role").asText() + "-");
      assertThat(Path.of(process.path("dataDir").asText()))
          .isDirectory()
          .startsWith(CLUSTER.folder());
      assertThat(
              ProcessHandle.of(process.path("pid").asLong())
                  .orElseThrow()
                  .info()
                  .command()
                  .orElseThrow())
          .endsWith("java");
    }
  }

  @Test
  void statusShowsEachNodesBuild() {
    assertThat(Build.VERSION).matches("[0-9]+\\.[0-9]+\\.[0-9]+.*");
    assertThat(CLUSTER.status().findValuesAsText("build")).hasSize(3).containsOnly(Build.VERSION);
    assertThat(CLUSTER.run("status").out()).contains("BUILD", Build.VERSION);
  }

  /** A build only warns when this fails, and goes on without a start-up cache. */
  @Test
  void theRehearsalRunsToItsEnd() {
    assertThat(Keystone.run("rehearse", "--dir", scratch).succeeded().out())
        .contains("\"processes\"");
  }

  @Test
  void downAndUpKeepTheDataAndTheSettings() {
    CLUSTER.query("CREATE (:Note {text: 'kept'})");

    assertThat(CLUSTER.run("down").succeeded().out()).contains("Stopped 9 processes");
    assertThat(CLUSTER.run("status").exitCode()).isEqualTo(1);
    assertThat(CLUSTER.run("up").succeeded().out())
        .contains(CLUSTER.uri(), "16 partitions", "started 9");

    assertThat(CLUSTER.run("query", "MATCH (n:Note) RETURN n.text").succeeded().out())
        .contains("kept");
    assertThat(CLUSTER.run("up").succeeded().out()).contains("started 0");
  }

  @Test
  void aRefusedUpNamesTheCauseAndLeavesNothing() {
    Path folder = scratch.resolve("new");

    assertThat(Keystone.run("up", "--dir", folder, "--port", CLUSTER.port()).err())
        .contains("port " + CLUSTER.port() + " is in use");
    assertThat(Keystone.run("up", "--dir", folder, "--storage", 2).err())
        .contains("--storage must be between 3");
    assertThat(Keystone.run("up", "--dir", folder, "--partitions", "many").err())
        .contains("--partitions", "'many'");
    assertThat(
            Keystone.run(
                    "up", "--dir", folder, "--port", TestCluster.freePort(), "--memory", "lots")
                .err())
        .contains("'lots' is not a size");
    assertThat(Keystone.run("down", "--dir", folder).err()).contains("there is no cluster in");
    assertThat(folder).doesNotExist();
  }

  @Test
  void thePartitionCountCannotChange() {
    Keystone.Outcome outcome = CLUSTER.run("up", "--partitions", 32);

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.err()).contains("made with --partitions 16");
  }
}
