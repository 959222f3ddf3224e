package keystone.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs statements and prints their rows. It stops at the first that fails. */
@Command(name = "query", description = "Runs Cypher statements, each as its own transaction.")
public final class QueryCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClientOptions client;

  @Parameters(
      arity = "0..1",
      paramLabel = "CYPHER",
      description = "Statements, with semicolons between them (default: standard input).")
  private @Nullable String statements;

  @Option(names = "--file", description = "A UTF-8 file of statements.")
  private @Nullable Path file;

  @Override
  public Integer call() throws IOException {
    runScript(client, spec.commandLine(), script());
    return 0;
  }

  static void runScript(ClientOptions client, CommandLine command, String script) {
    try (Interpreter interpreter = client.connect(command.getOut(), command.getErr(), false)) {
      interpreter.runScript(script);
    }
  }

  static String readStandardInput() throws IOException {
    return decode(System.in.readAllBytes(), "standard input");
  }

  private String script() throws IOException {
    if (file == null) {
      return statements == null ? readStandardInput() : statements;
    }
    if (statements != null) {
      throw new BadFlags("give either statements or --file, not both");
    }
    try {
      return decode(Files.readAllBytes(file), file.toString());
    } catch (NoSuchFileException e) {
      throw new CommandFailure("there is no file " + file, e);
    }
  }

  private static String decode(byte[] bytes, String source) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new CommandFailure(source + " is not UTF-8 text", e);
    }
  }
}
