package keystone.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Runs other programs, and reports their failures with the end of what they printed. */
public final class Programs {
  private static final int TAIL_CHARS = 3_000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(2);

  /** Throws until a server is ready. */
  public interface Probe {
    void run() throws IOException;
  }

  private Programs() {}

  /** The checkout that this program was built in. */
  public static Path home() {
    return Path.of(System.getProperty("keystone.home", ".")).toAbsolutePath();
  }

  /** Its keystone command. */
  public static Path launcher() {
    return home().resolve("keystone");
  }

  public static InetSocketAddress freeLoopbackAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      return new InetSocketAddress(socket.getInetAddress(), socket.getLocalPort());
    }
  }

  public static String run(List<String> command) throws IOException {
    return run(new ProcessBuilder(command));
  }

  /** Returns the standard output. It goes through a file, which a daemon child may keep open. */
  public static String run(ProcessBuilder program) throws IOException {
    Path out = Files.createTempFile("keystone-bench", ".out");
    Path err = Files.createTempFile("keystone-bench", ".err");
    try {
      Process process = program.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      if (process.waitFor() != 0) {
        String command = String.join(" ", program.command());
        throw new IOException(
            "`%.200s` failed:%n%s%s".formatted(command, tail(out), tail(err)).strip());
      }
      return Files.readString(out);
    } catch (InterruptedException e) {
      throw interrupted();
    } finally {
      Files.delete(out);
      Files.delete(err);
    }
  }

  /** Starts a server with its output in a log, and returns once the probe passes. */
  public static Process serve(ProcessBuilder program, Path log, Probe probe) throws IOException {
    Process server = program.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      await(Optional.of(server.toHandle()), log, probe);
      return server;
    } catch (IOException e) {
      server.destroyForcibly();
      throw e;
    }
  }

  /** Returns once the probe passes, and fails with the end of the log if the server has ended. */
  public static void await(Optional<ProcessHandle> server, Path log, Probe probe)
      throws IOException {
    try {
      retry(probe, () -> server.filter(ProcessHandle::isAlive).isPresent());
    } catch (IOException e) {
      throw new IOException("a server did not start: " + e + "\n" + tail(log), e);
    }
  }

  /** Returns once the probe of a server that somebody else starts passes. */
  public static void await(Probe probe) throws IOException {
    retry(probe, () -> true);
  }

  private static void retry(Probe probe, BooleanSupplier mayYetPass) throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        probe.run();
        return;
      } catch (IOException e) {
        if (!mayYetPass.getAsBoolean() || System.nanoTime() > deadlineNanos) {
          throw e;
        }
      }
      try {
        Thread.sleep(100);
      } catch (InterruptedException e) {
        throw interrupted();
      }
    }
  }

  /** Asks a server to stop, and kills it if it takes too long. */
  public static void stop(Process server) throws IOException {
    server.destroy();
    if (!ended(server, STOP_TIMEOUT)) {
      server.destroyForcibly().onExit().join();
    }
  }

  private static boolean ended(Process process, Duration within) throws InterruptedIOException {
    try {
      return process.waitFor(within);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for a program");
  }

  /** The end of what a program wrote to a file. */
  public static String tail(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8);
    return text.substring(Math.max(0, text.length() - TAIL_CHARS));
  }
}
