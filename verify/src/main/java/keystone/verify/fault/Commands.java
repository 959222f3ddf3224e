package keystone.verify.fault;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the keystone command against one cluster. Any thread may call. */
public final class Commands {
  static final Duration LIMIT = Duration.ofMinutes(5);

  /** Whether a command succeeded, and what it printed. */
  record Result(boolean ok, String output) {}

  private volatile Path launcher;
  private final Path scratch;
  private final List<String> target;

  /**
   * @param target the flags that name the cluster
   */
  public Commands(Path home, Path scratch, List<String> target) {
    this.launcher = home.resolve("keystone");
    this.scratch = scratch;
    this.target = target;
  }

  /** Runs another build from now on. */
  void switchTo(Path home) {
    launcher = home.resolve("keystone");
  }

  /** Builds the command if a source has changed. Nothing else here does. */
  public static void build(Path home) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(home.resolve("keystone").toString(), "--version");
    builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT);
    if (builder.start().waitFor() != 0) {
      throw new IOException("the keystone command does not run");
    }
  }

  /** A command's words, with the flags that name the cluster. */
  List<String> aimed(String... arguments) {
    List<String> words = new ArrayList<>(List.of(arguments));
    words.addAll(target);
    return words;
  }

  /** Starts a command that the caller ends. */
  Process start(Path log, List<String> words) throws IOException {
    return builder(words)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .start();
  }

  private ProcessBuilder builder(List<String> words) {
    ProcessBuilder builder = new ProcessBuilder(launcher.toString());
    builder.command().addAll(words);
    // A rebuild would change the programs under the running cluster.
    builder.environment().put("KEYSTONE_NO_BUILD", "1");
    return builder;
  }

  /** Kills a command that outlasts the limit. */
  Result run(Duration limit, boolean withErrors, String... arguments)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile(scratch, "command", ".txt");
    try {
      ProcessBuilder builder = builder(aimed(arguments)).redirectOutput(output.toFile());
      builder.redirectErrorStream(withErrors).redirectError(Redirect.DISCARD);
      Process process = builder.start();
      if (!process.waitFor(limit)) {
        process.destroyForcibly().waitFor();
      }
      return new Result(process.exitValue() == 0, Files.readString(output).strip());
    } finally {
      Files.delete(output);
    }
  }
}
