package keystone.cli.shell;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.Callable;
import keystone.cli.CommandFailure;
import org.jline.reader.EndOfFileException;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** An interactive Cypher prompt. Without a terminal it runs its input as {@code query} does. */
@Command(name = "shell", description = "Opens an interactive Cypher shell.")
public final class ShellCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClientOptions client;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where past statements are kept (default: ~/.keystone_history).")
  private Path history = Path.of(System.getProperty("user.home"), ".keystone_history");

  @Override
  public Integer call() throws IOException {
    if (Secrets.terminal() == null) {
      QueryCommand.runScript(client, spec.commandLine(), QueryCommand.readStandardInput());
      return 0;
    }
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      PrintWriter out = new PrintWriter(terminal.writer(), true);
      try (Interpreter interpreter = client.connect(out, out, true)) {
        out.println(
            "Connected to " + interpreter.connection().address() + ". Type :help for help.");
        converse(terminal, interpreter, out);
      }
    }
    return 0;
  }

  private void converse(Terminal terminal, Interpreter interpreter, PrintWriter out)
      throws IOException {
    createPrivateHistory(out);
    Prompt reader = new Prompt(terminal, history);
    // While a line is being edited, the reader takes Ctrl-C itself.
    Thread main = Thread.currentThread();
    terminal.handle(Terminal.Signal.INT, _ -> main.interrupt());
    while (!interpreter.hasExited()) {
      try {
        Thread.interrupted();
        String prompt = interpreter.connection().inTransaction() ? "keystone# " : "keystone> ";
        reader.readScript(prompt).entries().forEach(interpreter::run);
      } catch (CommandFailure e) {
        out.println(e.getMessage());
      } catch (UserInterruptException _) {
        // The line is abandoned.
      } catch (EndOfFileException _) {
        return;
      }
    }
  }

  /** Past statements hold their literals, so other users of the machine must not read them. */
  private void createPrivateHistory(PrintWriter out) {
    try {
      Files.createDirectories(history.toAbsolutePath().resolveSibling(""));
      Files.createFile(
          history,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (FileAlreadyExistsException _) {
      // Its owner has chosen who may read it.
    } catch (IOException e) {
      out.println("No history is kept: cannot create " + history);
    }
  }
}
