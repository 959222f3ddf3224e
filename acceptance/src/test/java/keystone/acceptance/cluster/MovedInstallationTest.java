package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MovedInstallationTest {
  @Test
  void serversStartFromAFolderThatWasMovedWithItsStartUpCache(@TempDir Path scratch)
      throws IOException {
    String archive = Keystone.run("release", scratch).succeeded().out().strip();
    Path first = Files.createDirectory(scratch.resolve("first"));
    Keystone.runProgram("tar", "", "-xzf", archive, "-C", first, "--strip-components=1")
        .succeeded();
    Keystone.runProgram(first.resolve("keystone"), "", "build").succeeded();
    assertThat(first.resolve("lib/cli/start-up.aot")).exists();
    Path launcher = Files.move(first, scratch.resolve("moved here")).resolve("keystone");
    String cluster = "--dir=" + scratch.resolve("cluster");

    try {
      Keystone.runProgram(
              launcher, "", "up", cluster, "--partitions=8", "--port", TestCluster.freePort())
          .succeeded();
      assertThat(Keystone.runProgram(launcher, "", "query", cluster, "RETURN 6 * 7").out())
          .contains("42");
    } finally {
      Keystone.runProgram(launcher, "", "down", cluster);
    }
  }
}
