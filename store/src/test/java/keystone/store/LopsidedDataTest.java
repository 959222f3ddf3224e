package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each {@link LopsidedHistory} in a JVM whose heap is smaller than any node's, and than the
 * data. {@code -Dlopsided.seeds=N} runs more.
 */
class LopsidedDataTest {
  private static final String HEAP = "-Xmx320m";

  static LongStream seeds() {
    // A higher -Dlopsided.seeds finds rarer bugs, by how much was not measured. It is low to keep
    // the suite short; raise it after a change to segments. See journal/segment-format.md.
    return LongStream.range(0, Long.getLong("lopsided.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Timeout(600)
  void isStoredAndReadBackInASmallHeap(long seed, @TempDir Path folder)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            HEAP,
            "-XX:+UseG1GC",
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            LopsidedHistory.class.getName(),
            Long.toString(seed),
            folder.toString()));
    Path log = folder.resolve("output");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      int exitCode = process.waitFor();

      assertThat(exitCode).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }
}
