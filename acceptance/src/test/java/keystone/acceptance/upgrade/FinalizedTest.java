package keystone.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import keystone.acceptance.Keystone;
import keystone.acceptance.Keystone.Outcome;
import keystone.acceptance.TestCluster;
import keystone.model.io.Level;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of this build and the next, before and after {@code admin finalize}. */
@Timeout(600)
final class FinalizedTest {
  private static final String AT_NEXT =
      "at format level " + (Level.NEWEST + 1) + ", and this build";

  @TempDir private Path scratch;

  @Test
  void thisBuildWorksUntilThenAndIsRefusedByNameAfter() throws IOException {
    Path next = NextBuild.makeIn(scratch).resolve("keystone");
    try (TestCluster cluster = TestCluster.start(4)) {
      String dir = "--dir=" + cluster.folder();
      cluster.query("CREATE (:Note {text: 'before'})");
      cluster.kill(name -> !name.matches("blob-0|storage-0"));
      run(next, "up", dir).succeeded();
      assertThat(run(next, "admin", "finalize", dir).err()).contains("the node storage-0 supports");
      assertThat(cluster.run("status").succeeded().out())
          .contains("Format level " + Level.NEWEST + ", in an upgrade", "the node storage-0");
      run(next, "backup", dir, "--to=" + scratch.resolve("before")).succeeded();
      Keystone.run("restore", "--check", "--from=" + scratch.resolve("before")).succeeded();

      run(next, "admin", "maintain", "storage-0", dir).succeeded();
      assertThat(cluster.status().at("/cluster/nodes/0/primaries").asInt(-1)).isZero();
      cluster.stop("storage-0").onExit().join();
      run(next, "up", dir).succeeded();
      run(next, "admin", "maintain", "--end", dir).succeeded();

      String directory = "--directory=" + cluster.addresses("directory");
      String blob = "--blob-endpoint=http://" + cluster.addresses("blob");
      String members = cluster.addresses("directory");
      String member = cluster.addressesOf("directory").getFirst().toString();
      List<ProcessHandle> last = cluster.processes(name -> name.matches("(storage|directory)-0"));
      run(next, "admin", "finalize", dir).succeeded();
      run(next, "query", dir, "UNWIND range(1, 50) AS i CREATE (:Note {text: 'after'})")
          .succeeded();

      assertRefused("status", dir);
      assertRefused("export", dir, "--to=" + scratch.resolve("export"));
      assertRefused("proxy", directory, "--listen=" + unusedAddress());
      TestCluster.kill(last);
      for (Path parent : List.of(cluster.folder(), scratch)) {
        assertRefused(
            "storage",
            "--dir=" + parent.resolve("storage-0"),
            "--name=storage-0",
            "--listen=" + unusedAddress(),
            "--read-listen=" + unusedAddress(),
            directory,
            blob);
        assertRefused(
            "directory",
            "--dir=" + parent.resolve("directory-0"),
            "--listen=" + member,
            "--members=" + members);
      }

      run(next, "up", dir).succeeded();
      assertThat(run(next, "query", dir, "MATCH (n:Note) RETURN count(n)").out()).contains("51");
      run(next, "backup", dir, "--to=" + scratch.resolve("after")).succeeded();
      assertRefused("restore", "--check", "--from=" + scratch.resolve("after"));
    }
    try (TestCluster earlier = TestCluster.start(4)) {
      assertThat(
              run(
                      next,
                      "restore",
                      "--dir=" + earlier.folder(),
                      "--from=" + scratch.resolve("after"))
                  .err())
          .contains("and the cluster at " + Level.NEWEST);
    }
  }

  private static void assertRefused(Object... command) {
    Outcome outcome = Keystone.run(command);
    assertThat(outcome.err()).as("%s", List.of(command)).contains(AT_NEXT).doesNotContain("\tat ");
    assertThat(outcome.exitCode()).isNotZero();
  }

  private static Outcome run(Path command, Object... arguments) {
    return Keystone.runProgram(command, "", arguments);
  }

  private static String unusedAddress() {
    return "127.0.0.1:" + TestCluster.freePort();
  }
}
