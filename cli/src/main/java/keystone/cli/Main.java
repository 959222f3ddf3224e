package keystone.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletionException;
import keystone.blob.BlobException;
import keystone.cli.admin.AdminCommands;
import keystone.cli.bulk.BackupCommand;
import keystone.cli.bulk.ExportCommand;
import keystone.cli.bulk.FollowCommand;
import keystone.cli.bulk.ImportCommand;
import keystone.cli.bulk.RestoreCommand;
import keystone.cli.local.DownCommand;
import keystone.cli.local.RehearseCommand;
import keystone.cli.local.StatusCommand;
import keystone.cli.local.UpCommand;
import keystone.cli.role.BlobCommand;
import keystone.cli.role.DirectoryCommand;
import keystone.cli.role.ProxyCommand;
import keystone.cli.role.StorageCommand;
import keystone.cli.security.CertificatesCommand;
import keystone.cli.security.SecurityOptions;
import keystone.cli.shell.QueryCommand;
import keystone.cli.shell.ShellCommand;
import keystone.cli.shell.TeamCommands;
import keystone.cli.shell.UserCommands;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.runtime.ActiveLevel;
import keystone.runtime.Build;
import keystone.wire.netty.HostNames;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code keystone} command. It exits with 1 when the work fails, and 2 for bad flags. */
@Command(
    name = "keystone",
    description = "A sharded graph store behind a Bolt and Cypher proxy.",
    versionProvider = Main.Version.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          UpCommand.class,
          DownCommand.class,
          StatusCommand.class,
          RehearseCommand.class,
          AdminCommands.class,
          QueryCommand.class,
          ShellCommand.class,
          UserCommands.class,
          TeamCommands.class,
          ProxyCommand.class,
          BlobCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          BackupCommand.class,
          FollowCommand.class,
          RestoreCommand.class,
          DirectoryCommand.class,
          StorageCommand.class,
          CertificatesCommand.class);

  @CommandLine.Mixin private SecurityOptions security = new SecurityOptions();

  Main() {}

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Keystone " + Build.VERSION};
    }
  }

  public static void main(String[] args) {
    ActiveLevel.OF_THIS_PROCESS.onRefusal(Main::endAsRefused);
    HostNames.shortenCaching();
    Main main = new Main();
    CommandLine commandLine = main.parserFor(List.of(args));
    commandLine
        .getCommandSpec()
        .usageMessage()
        .footer(
            "%nThere are also demo, bench and build, and in a checkout test, verify, simulate, release and fixture.");
    System.exit(
        commandLine
            .setOut(StandardOutput.over(new FileOutputStream(FileDescriptor.out)))
            .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionStrategy(main::execute)
            .setParameterExceptionHandler((failure, _) -> reportBadFlags(failure))
            .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command))
            .execute(args));
  }

  /**
   * A parser of only the command that the words begin with, or else of all. Building them all would
   * be the largest part of a server's start. See journal/start-up.md.
   */
  public CommandLine parserFor(List<String> words) {
    String first = words.isEmpty() ? "" : words.getFirst();
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(first))
            .toList();
    CommandLine parser = new CommandLine(this);
    (named.isEmpty() ? COMMANDS : named).forEach(parser::addSubcommand);
    return parser;
  }

  private int execute(CommandLine.ParseResult parsed) {
    try {
      parsed.expandedArgs().forEach(argument -> Decoded.require(argument, "an argument"));
      security.apply();
    } catch (BadFlags | IllegalArgumentException | UncheckedIOException e) {
      return reportFailure(e, parsed.commandSpec().commandLine());
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** A server must not act for a moment longer, and has nothing that it could hand over. */
  private static void endAsRefused(String reason) {
    System.err.println("keystone: " + reason);
    Runtime.getRuntime().halt(CommandLine.ExitCode.SOFTWARE);
  }

  private static int reportBadFlags(CommandLine.ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println("keystone: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Throwable failure, CommandLine command) {
    Throwable cause = failure.getCause();
    if (failure instanceof CompletionException && cause != null) {
      return reportFailure(cause, command);
    }
    if (failure instanceof BadFlags) {
      return reportBadFlags(new CommandLine.ParameterException(command, failure.getMessage()));
    }
    switch (failure) {
      case CommandFailure _,
          KeystoneException _,
          FormatException _,
          UncheckedIOException _,
          IllegalArgumentException _ ->
          command.getErr().println("keystone: " + failure.getMessage());
      case BlobException _ ->
          command.getErr().println("keystone: the blob store failed: " + failure.getMessage());
      case IOException _ -> command.getErr().println("keystone: " + failure);
      default -> failure.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }
}
