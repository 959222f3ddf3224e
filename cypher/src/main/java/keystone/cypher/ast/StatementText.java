package keystone.cypher.ast;

import java.util.Arrays;
import java.util.HexFormat;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;

/**
 * A statement as it was written, and with its Unicode escapes replaced, which is what the lexer
 * reads. As in Neo4j they are replaced everywhere, so one can spell a quote or a backslash with its
 * usual meaning. Two backslashes start no such escape.
 */
public final class StatementText {
  private static final int DIGITS = 4;
  private static final int EXCERPT_CHARS = 120;
  private static final String HALF_PAIR = "half of a surrogate pair";

  private final String written;
  private final String unescaped;

  // For each code point of the unescaped text, and for its end, the index in the written one.
  private final int[] starts;

  /** Refuses an unfinished escape, and half of a surrogate pair. */
  public StatementText(String written) {
    this.written = written;
    StringBuilder text = new StringBuilder(written.length());
    int[] indexes = new int[written.length() + 1];
    int count = 0;
    boolean afterBackslash = false;
    char previous = 0;
    for (int at = 0; at < written.length(); ) {
      boolean isEscape = !afterBackslash && written.startsWith("\\u", at);
      char next = isEscape ? escapedAt(at) : written.charAt(at);
      if (Character.isHighSurrogate(previous) != Character.isLowSurrogate(next)) {
        throw invalid(HALF_PAIR, at);
      }
      if (!Character.isLowSurrogate(next)) {
        indexes[count++] = at;
      }
      text.append(next);
      afterBackslash = !isEscape && !afterBackslash && next == '\\';
      previous = next;
      at += isEscape ? 2 + DIGITS : 1;
    }
    if (Character.isHighSurrogate(previous)) {
      throw invalid(HALF_PAIR, written.length());
    }
    indexes[count] = written.length();
    this.unescaped = text.toString();
    this.starts = Arrays.copyOf(indexes, count + 1);
  }

  /** What the lexer reads. An offset counts its code points. */
  public String unescaped() {
    return unescaped;
  }

  /** The part between two offsets, as it was written. */
  public String written(int from, int to) {
    return written.substring(starts[from], starts[to]);
  }

  String describe(int offset) {
    return describeIndex(starts[Math.clamp(offset, 0, starts.length - 1)]);
  }

  private char escapedAt(int at) {
    int from = at + 2;
    int to = from + DIGITS;
    if (to > written.length()
        || !written.substring(from, to).chars().allMatch(HexFormat::isHexDigit)) {
      throw invalid("expected four hexadecimal digits in a unicode escape", from);
    }
    return (char) HexFormat.fromHexDigits(written, from, to);
  }

  private KeystoneException invalid(String problem, int at) {
    return new KeystoneException(ErrorCode.SYNTAX, "Invalid input: " + problem + describeIndex(at));
  }

  private String describeIndex(int at) {
    int lineStart = written.lastIndexOf('\n', at - 1) + 1;
    int newline = written.indexOf('\n', at);
    int lineEnd = newline < 0 ? written.length() : newline;
    long line = 1 + written.chars().limit(lineStart).filter(c -> c == '\n').count();
    int from = Strings.boundaryAt(written, Math.max(lineStart, at - EXCERPT_CHARS));
    int to = Strings.boundaryAt(written, Math.min(lineEnd, at + EXCERPT_CHARS));
    String excerpt = written.substring(from, to).stripTrailing();
    return " (line %d, column %d (offset: %d))\n\"%s\"\n%s^"
        .formatted(line, at - lineStart + 1, at, excerpt, " ".repeat(at - from + 1));
  }
}
