package keystone.cli.shell;

import java.io.Console;
import keystone.cli.CommandFailure;
import keystone.cli.Decoded;
import org.jspecify.annotations.Nullable;

/**
 * Passwords come from the environment or the terminal, never from a flag that others could list.
 */
final class Secrets {
  private Secrets() {}

  /** The terminal, if both input and output are one. */
  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
  static @Nullable Console terminal() {
    Console console = System.console();
    return console != null && console.isTerminal() ? console : null;
  }

  static String password(String variable, String prompt) {
    String given = System.getenv(variable);
    if (given != null) {
      return Decoded.require(given, variable);
    }
    Console console = terminal();
    char[] typed = console == null ? null : console.readPassword("%s: ", prompt);
    if (typed == null) {
      throw new CommandFailure("there is no terminal to ask for a password; set " + variable);
    }
    return Decoded.require(new String(typed), "the password");
  }
}
