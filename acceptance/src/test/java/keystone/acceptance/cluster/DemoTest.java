package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import keystone.acceptance.Keystone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The README's first command, which is also the main job at a small size, from a release archive.
 */
class DemoTest {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^:#)]+)[#)]");

  @Test
  void findsFraudAndGetsEveryAnswerRight(@TempDir Path scratch) throws IOException {
    String archive = Keystone.run("release", scratch).succeeded().out().strip();
    Path elsewhere = Files.createDirectory(scratch.resolve("another folder"));
    Keystone.runProgram("tar", "", "-xzf", archive, "-C", elsewhere, "--strip-components=1")
        .succeeded();
    String readme = Files.readString(elsewhere.resolve("README.md"));
    assertThat(RELATIVE_LINK.matcher(readme).results().map(link -> link.group(1)))
        .isNotEmpty()
        .allSatisfy(target -> assertThat(elsewhere.resolve(target)).exists());
    Path launcher = elsewhere.resolve("keystone");
    assertThat(Keystone.runProgram(launcher, "", "test").err()).contains("needs a checkout");

    // With the variable unset, a launcher that took this for a checkout would try to build.
    Object[] demo = {"-u", "KEYSTONE_NO_BUILD", launcher, "demo", "--rate", 50, "--seconds", 3};
    assertThat(Keystone.runProgram("env", "", demo).succeeded().out())
        .containsPattern("(?s)( paid \\$.*){3}")
        .containsPattern("of which [1-9]\\d* flagged")
        .containsPattern("[1-9]\\d* traversals a second: p50 .* p99 ")
        .containsPattern("[1-9]\\d* answers checked .*: 0 wrong, 0 errors")
        .contains("Stopped the cluster");
  }
}
