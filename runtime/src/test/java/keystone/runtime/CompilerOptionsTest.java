package keystone.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The options of every Keystone JVM avoid a fault in the JDK's compiler. */
final class CompilerOptionsTest {
  @Test
  void anObjectSurvivesTheEndOfCompiledCodeThatChoseAnother() throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../jvm/common.options",
                // It waits for the compiler, so the outcome does not depend on timing.
                "-Xbatch",
                "-cp",
                System.getProperty("java.class.path"),
                Choice.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(java.getInputStream().readAllBytes(), UTF_8);

    assertThat(output).contains("sizes: 6");
    assertThat(java.waitFor()).isZero();
  }

  /** Chooses between two objects that are never allocated, and then takes a new branch. */
  static final class Choice {
    private static int surprises;

    private record Block(int size) {}

    public static void main(String[] arguments) {
      for (int i = 0; i < 200_000; i++) {
        var _ = sizes(i, i % 2 == 0, false);
      }
      System.out.println("sizes: " + sizes(2, true, true) + ", surprises: " + surprises);
    }

    private static int sizes(int size, boolean more, boolean surprise) {
      Block block = new Block(size);
      return sizeAfter(block, more, surprise) + block.size;
    }

    private static int sizeAfter(Block block, boolean more, boolean surprise) {
      Block next = more ? new Block(2 * block.size) : block;
      if (surprise) {
        surprises++;
      }
      return next.size;
    }

    private Choice() {}
  }
}
