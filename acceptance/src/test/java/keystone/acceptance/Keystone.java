package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs the {@code keystone} command as a user would. {@code keystone build} must have run first.
 */
public final class Keystone {
  public static final Path HOME = Path.of(System.getProperty("keystone.home"));

  private static final int LIMIT_MINUTES = 15;

  private Keystone() {}

  /** What a command printed, and its exit code. */
  public record Outcome(int exitCode, String out, String err) {
    /** Asserts that the command succeeded. */
    public Outcome succeeded() {
      assertThat(exitCode).as("the exit code, after printing:%n%s%s", out, err).isZero();
      return this;
    }
  }

  /** Runs the command with each argument's text. */
  public static Outcome run(Object... arguments) {
    return runProgram(HOME.resolve("keystone"), "", arguments);
  }

  /** Starts a server, whose output is dropped. The caller ends it. */
  public static Process start(Object... arguments) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(HOME.resolve("keystone").toString());
    Stream.of(arguments).forEach(argument -> builder.command().add(argument.toString()));
    builder.environment().put("KEYSTONE_NO_BUILD", "1");
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Runs any program to its end, with this text as its input. */
  public static Outcome runProgram(Object program, String input, Object... arguments) {
    List<String> command = new ArrayList<>(List.of(program.toString()));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    try (Scratch scratch = new Scratch()) {
      Path out = scratch.path().resolve("out");
      Path err = scratch.path().resolve("err");
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .redirectInput(Files.writeString(scratch.path().resolve("in"), input).toFile())
              .redirectOutput(out.toFile())
              .redirectError(err.toFile());
      builder.environment().put("KEYSTONE_NO_BUILD", "1");
      Process process = builder.start();
      if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
        process.destroyForcibly();
        throw new AssertionError(
            command
                + " did not end; it printed:\n"
                + Files.readString(out)
                + Files.readString(err));
      }
      return new Outcome(process.exitValue(), Files.readString(out), Files.readString(err));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  /** A data set under {@code $KEYSTONE_TEST_DATA}. Without that variable, the test is skipped. */
  public static Path dataSet(String name) {
    // KEYSTONE_TEST_DATA adds the comparisons with Neo4j on public data. It is off because the
    // repository does not hold that data. Set it wherever the data is at hand, as .ci/run does. See
    // journal/cypher-front-end.md.
    String folder = System.getenv().getOrDefault("KEYSTONE_TEST_DATA", "");
    assumeTrue(!folder.isEmpty(), "KEYSTONE_TEST_DATA is not set");
    return Path.of(folder, name);
  }
}
