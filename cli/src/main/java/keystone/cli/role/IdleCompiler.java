package keystone.cli.role;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the optimizing compiler only the time that the server leaves over. After a start, or the
 * first fault of some kind, it has seconds of work, and would take cores from the loops just when
 * they are behind. The quick compiler keeps its priority, so hot code never stays interpreted. See
 * journal/stalls.md.
 */
final class IdleCompiler {
  private static final Logger LOG = LoggerFactory.getLogger(IdleCompiler.class);
  private static final Path THREADS = Path.of("/proc/self/task");

  private IdleCompiler() {}

  /** Covers the threads that exist, which is all of them under the servers' JVM options. */
  static void apply() throws IOException {
    if (Files.isDirectory(THREADS) && !threadIds().stream().allMatch(Libc::runWhenIdle)) {
      LOG.info("The compiler will compete with requests, since its priority cannot be lowered");
    }
  }

  /** A process ends only once each of its threads has run, however busy the machine is. */
  static void undo() throws IOException {
    if (Files.isDirectory(THREADS) && !threadIds().stream().allMatch(Libc::runAsUsual)) {
      LOG.debug("The compiler's priority cannot be raised again, so the process may end slowly");
    }
  }

  private static List<Integer> threadIds() throws IOException {
    try (Stream<Path> threads = Files.list(THREADS)) {
      return threads
          .filter(IdleCompiler::optimizes)
          .map(thread -> Integer.valueOf(thread.getFileName().toString()))
          .toList();
    }
  }

  private static boolean optimizes(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException ended) {
      return false;
    }
  }
}
