package keystone.cli.shell;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import keystone.cli.Decoded;
import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.Reference;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.LineReaderImpl;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Terminal;
import picocli.CommandLine.Option;

/** Reads statements from a terminal, with their text exactly as it was typed or pasted. */
final class Prompt extends LineReaderImpl {
  Prompt(Terminal terminal, Path historyFile) throws IOException {
    super(terminal);
    setParser(new UntilSemicolon());
    setOpt(Option.DISABLE_EVENT_EXPANSION);
    Objects.requireNonNull(getKeyMaps().get(MAIN)).bind(new Reference(SELF_INSERT), "\t");
    setVariable(SECONDARY_PROMPT_PATTERN, "%P ");
    setVariable(HISTORY_FILE, historyFile);
    setHistory(new WithoutPasswords());
  }

  Script readScript(String label) {
    return Script.of(Decoded.require(readLine(label), "the statement"));
  }

  /** The library would make two line ends of a CR LF. */
  @Override
  public boolean beginPaste() {
    getBuffer().write(doReadStringUntil(BRACKETED_PASTE_END).replaceAll("\r\n?", "\n"));
    return true;
  }

  private static final class WithoutPasswords extends DefaultHistory {
    @Override
    public void add(Instant time, String line) {
      if (!line.toLowerCase(Locale.ROOT).contains("password")) {
        super.add(time, line);
      }
    }
  }

  /** Makes Enter start another line until the statement has its semicolon. */
  private static final class UntilSemicolon extends DefaultParser {
    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
      if (context == ParseContext.ACCEPT_LINE && !Script.of(line).complete()) {
        throw new EOFError(-1, -1, "the statement has no semicolon yet");
      }
      return super.parse(line, cursor, context);
    }
  }
}
