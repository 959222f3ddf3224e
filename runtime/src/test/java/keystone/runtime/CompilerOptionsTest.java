package keystone.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The options of every Keystone JVM avoid faults in the JDK's compiler. */
final class CompilerOptionsTest {
  @Test
  void anObjectSurvivesTheEndOfCompiledCodeThatChoseAnother() throws Exception {
    assertThat(outputOf(Choice.class)).contains("sizes: 6");
  }

  @Test
  void aCopyOfACopyKeepsItsFirstBytes() throws Exception {
    assertThat(outputOf(Copies.class)).contains("wrong copies: 0");
  }

  @Test
  void theStartUpCacheHoldsNoMachineCode(@TempDir Path folder) throws Exception {
    Path cache = folder.resolve("cache");
    var _ = java("-XX:AOTCacheOutput=" + cache, "-version");

    assertThat(
            java(
                "-XX:AOTCache=" + cache,
                "-XX:+AOTAdapterCaching",
                "-Xlog:aot+codecache+init",
                "-version"))
        .contains("AOT Code Cache is empty");
  }

  /** It waits for the compiler, so the outcome does not depend on timing. */
  private static String outputOf(Class<?> program) throws Exception {
    return java("-Xbatch", "-cp", System.getProperty("java.class.path"), program.getName());
  }

  private static String java(String... arguments) throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@../jvm/common.options");
    command.command().addAll(List.of(arguments));
    Process java = command.redirectErrorStream(true).start();

    String output = new String(java.getInputStream().readAllBytes(), UTF_8);

    assertThat(java.waitFor()).as(output).isZero();
    return output;
  }

  /** Copies an array that is itself a fresh copy. */
  static final class Copies {
    private static final String TEXT = "keystone, a graph in many partitions";

    public static void main(String[] arguments) {
      int wrong = 0;
      for (int i = 0; i < 200_000; i++) {
        wrong += start()[0] == 'k' ? 0 : 1;
      }
      System.out.println("wrong copies: " + wrong);
    }

    private static byte[] start() {
      return Arrays.copyOf(TEXT.getBytes(UTF_8), 20);
    }

    private Copies() {}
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
