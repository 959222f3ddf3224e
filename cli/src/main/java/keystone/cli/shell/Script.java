package keystone.cli.shell;

import java.util.ArrayList;
import java.util.List;

/**
 * Text cut into statements, which end at a semicolon, and commands, which begin with a colon and
 * end with their line. Semicolons in strings, quoted names and comments don't count.
 *
 * @param complete whether the last statement had its semicolon
 */
record Script(List<String> entries, boolean complete) {
  private static final int NONE = -1;

  static Script of(String text) {
    List<String> entries = new ArrayList<>();
    int start = NONE;
    int at = text.startsWith("\uFEFF") ? 1 : 0;
    while (at < text.length()) {
      char next = text.charAt(at);
      if (text.startsWith("//", at)) {
        at = endOfLine(text, at);
      } else if (text.startsWith("/*", at)) {
        start = start == NONE && text.indexOf("*/", at + 2) < 0 ? at : start;
        at = after(text, "*/", at + 2);
      } else if (next == ':' && start == NONE) {
        int end = endOfLine(text, at);
        entries.add(text.substring(at, end).strip().replaceFirst(";$", ""));
        at = end;
      } else if (next == ';') {
        if (start != NONE) {
          entries.add(text.substring(start, at).strip());
        }
        start = NONE;
        at++;
      } else {
        start = start == NONE && !Character.isWhitespace(next) ? at : start;
        at = next == '\'' || next == '"' || next == '`' ? afterQuoted(text, at) : at + 1;
      }
    }
    if (start != NONE) {
      entries.add(text.substring(start).strip());
    }
    return new Script(entries, start == NONE);
  }

  /** The proxy too ends a comment at either character. */
  private static int endOfLine(String text, int from) {
    int at = from;
    while (at < text.length() && text.charAt(at) != '\n' && text.charAt(at) != '\r') {
      at++;
    }
    return at;
  }

  private static int after(String text, String end, int from) {
    int at = text.indexOf(end, from);
    return at < 0 ? text.length() : at + end.length();
  }

  private static int afterQuoted(String text, int start) {
    char quote = text.charAt(start);
    int at = start + 1;
    while (at < text.length() && text.charAt(at) != quote) {
      at += text.charAt(at) == '\\' && quote != '`' ? 2 : 1;
    }
    return at + 1;
  }
}
