package keystone.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Stops and continues a process in a steady rhythm, until closed. */
final class Stalls implements Closeable {
  private static final Duration PERIOD = Duration.ofMillis(80);
  private static final Duration STALL = Duration.ofMillis(60);

  /** One shell sends every signal. It wakes the process when its input ends, however that comes. */
  private static final String SCRIPT =
      "trap '' INT; while read -r signal; do kill -$signal $0; done; kill -CONT $0";

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final Process shell;
  private final Writer signals;

  Stalls(ProcessHandle process) throws IOException {
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(process.pid()))
            .redirectError(Redirect.DISCARD)
            .start();
    signals = shell.outputWriter(UTF_8);
    repeat(process, "STOP", Duration.ZERO);
    repeat(process, "CONT", STALL);
  }

  private void repeat(ProcessHandle process, String signal, Duration offset) {
    timer.scheduleAtFixedRate(
        () -> {
          // Once it has ended, its id may be given to another.
          if (process.isAlive()) {
            send(signal);
          }
        },
        offset.toNanos(),
        PERIOD.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  private void send(String signal) {
    try {
      signals.append(signal).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    timer.close();
    signals.close();
    shell.onExit().join();
  }
}
