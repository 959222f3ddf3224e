package keystone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the checkout ships beside its code. */
final class ShippedSettingsTest {
  private static final Path HOME = Path.of("..");

  @ParameterizedTest
  @ValueSource(strings = {"proxy", "storage"})
  void aMistypedFlagIsRefused(String role) throws IOException, InterruptedException {
    assertThat(startsWith(role, "-XX:+ExitOnOutOfMemoryError")).isTrue();
    assertThat(startsWith(role, "-XX:+ExitOnOutOfMemory")).isFalse();
  }

  private static boolean startsWith(String role, String flag)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String options = "@" + HOME.resolve("jvm/" + role + ".options");
    return new ProcessBuilder(java, options, flag, "-version")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
