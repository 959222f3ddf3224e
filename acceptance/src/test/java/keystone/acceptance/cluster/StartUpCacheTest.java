package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Pattern;
import keystone.acceptance.Keystone;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A JVM silently ignores a cache that does not suit its flags, and is then only slower. */
final class StartUpCacheTest {
  private static final int UNPROFILED = 2;
  private static final int PROFILED = 3;

  private static Path launcher;

  /** The checkout's own build may have no cache. */
  @BeforeAll
  static void install(@TempDir Path scratch) {
    String archive = Keystone.run("release", scratch).succeeded().out().strip();
    Keystone.runProgram("tar", "", "-xzf", archive, "-C", scratch, "--strip-components=1")
        .succeeded();
    launcher = scratch.resolve("keystone");
    Keystone.runProgram(launcher, "", "build").succeeded();
  }

  @ParameterizedTest
  @ValueSource(strings = {"directory", "storage", "blob"})
  void aServersFirstCodeIsNotProfiled(String role) {
    String compiled = runWithCache(role);

    assertThat(count(compiled, UNPROFILED)).isGreaterThan(3 * count(compiled, PROFILED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy", "up", "import"})
  void otherCommandsLoadTheSameCache(String command) {
    assertThat(runWithCache(command)).contains("--help");
  }

  /** It waits for the compilers, so their choices do not depend on timing. */
  private static String runWithCache(String command) {
    String options = "KEYSTONE_JAVA_OPTIONS=-Xmx1g -XX:AOTMode=on -Xbatch -XX:+PrintCompilation";
    return Keystone.runProgram("env", "", options, launcher, command, "--help").succeeded().out();
  }

  /** Of the JDK's methods, since the cache cannot hold the parser of flags. */
  private static long count(String compiled, int tier) {
    return Pattern.compile(" " + tier + " +java\\.").matcher(compiled).results().count();
  }
}
