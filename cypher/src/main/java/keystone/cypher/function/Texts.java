package keystone.cypher.function;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import keystone.model.value.ValueLimits;
import org.jspecify.annotations.Nullable;

/** The functions on strings. Lengths and positions count code points. */
final class Texts implements AutoCloseable {
  private static final int CASE_PIECE_CHARS = 256;

  /** A character in a builder that grows by doubling. */
  private static final long CHAR_BYTES = 2;

  private final Environment environment;
  private final Growth growth;
  private final Pace pace;

  /** For one call of a function whose work can grow faster than its text. */
  Texts(Environment environment) {
    this.environment = environment;
    this.growth = new Growth(environment);
    this.pace = new Pace(environment);
  }

  @Override
  public void close() {
    growth.close();
  }

  static long length(String text) {
    return text.codePointCount(0, text.length());
  }

  static String substring(String text, long start, long count) {
    if (start < 0 || count < 0) {
      throw Errors.argument("A position or a length in a string cannot be negative");
    }
    long length = length(text);
    long skipped = Math.min(start, length);
    int from = text.offsetByCodePoints(0, (int) skipped);
    return text.substring(
        from, text.offsetByCodePoints(from, (int) Math.min(count, length - skipped)));
  }

  static String right(String text, long count) {
    return substring(text, Math.max(0, length(text) - Math.max(0, count)), count);
  }

  /** Removes the given characters, or else white space, from either end or both. */
  String trim(String text, @Nullable String characters, boolean left, boolean right) {
    ValueLimits.checkSearch(text.length(), characters == null ? 1 : characters.length());
    int from = 0;
    int to = text.length();
    while (left && from < to && isTrimmed(text.codePointAt(from), characters)) {
      from = text.offsetByCodePoints(from, 1);
    }
    while (right && from < to && isTrimmed(text.codePointBefore(to), characters)) {
      to = text.offsetByCodePoints(to, -1);
    }
    return text.substring(from, to);
  }

  private boolean isTrimmed(int codePoint, @Nullable String characters) {
    pace.spend(characters == null ? 1 : characters.length());
    return characters == null
        ? Character.isWhitespace(codePoint)
        : characters.indexOf(codePoint) >= 0;
  }

  String replace(String text, String search, String replacement) {
    if (search.isEmpty()) {
      long chars = text.length() + (length(text) + 1) * replacement.length();
      ValueLimits.checkString(chars);
      growth.add(CHAR_BYTES * chars);
      return text.isEmpty()
          ? replacement
          : replacement + String.join(replacement, split(text, List.of(""))) + replacement;
    }
    StringBuilder result = new StringBuilder();
    int from = 0;
    for (int at = indexOf(text, search, 0); at >= 0; at = indexOf(text, search, from)) {
      ValueLimits.checkString((long) result.length() + at - from + replacement.length());
      growth.add(CHAR_BYTES * (at - from + replacement.length()));
      result.append(text, from, at).append(replacement);
      from = at + search.length();
    }
    ValueLimits.checkString((long) result.length() + text.length() - from);
    return from == 0 ? text : result.append(text, from, text.length()).toString();
  }

  /** Splits at any of the delimiters. An empty one splits between all characters. */
  List<String> split(String text, List<?> delimiters) {
    ValueLimits.checkSearch(
        text.length(),
        delimiters.stream().mapToLong(d -> d instanceof String s ? s.length() + 1 : 1).sum());
    List<String> parts = new ArrayList<>();
    int start = 0;
    int at = 0;
    while (at < text.length()) {
      String delimiter = delimiterAt(text, at, delimiters);
      if (delimiter == null || (delimiter.isEmpty() && at == start)) {
        at = text.offsetByCodePoints(at, 1);
      } else {
        ValueLimits.listSize(parts.size() + 2L);
        growth.add(Growth.ENTRY_BYTES + (long) at - start);
        parts.add(text.substring(start, at));
        at += delimiter.length();
        start = at;
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  private @Nullable String delimiterAt(String text, int at, List<?> delimiters) {
    for (Object candidate : delimiters) {
      if (!(candidate instanceof String delimiter)) {
        throw Errors.argumentType("split()", "String", candidate);
      }
      pace.spend(1L + delimiter.length());
      if (text.startsWith(delimiter, at)) {
        return delimiter;
      }
    }
    return null;
  }

  /** Like {@link String#indexOf(String, int)}, a stretch of the text at a time. */
  int indexOf(String text, String part, int from) {
    ValueLimits.checkSearch(text.length(), part.length());
    int starts = 1 + Pace.STEPS_PER_CHECKPOINT / (1 + part.length());
    for (int at = from; at + part.length() <= text.length(); at += starts) {
      int found = text.indexOf(part, at, Math.min(text.length(), at + starts - 1 + part.length()));
      pace.spend((found < 0 ? starts : found - at + 1L) * part.length());
      if (found >= 0) {
        return found;
      }
    }
    return -1;
  }

  /**
   * Converts a piece at a time, since Java's conversions take quadratic time in letters that change
   * their length. Only the form of a final sigma depends on its neighbours, so pieces end at spaces
   * where they can.
   */
  String changeCase(String text, Function<String, String> conversion) {
    if (text.length() <= 2 * CASE_PIECE_CHARS) {
      return conversion.apply(text);
    }
    growth.add(CHAR_BYTES * text.length());
    StringBuilder result = new StringBuilder(text.length());
    for (int from = 0, to; from < text.length(); from = to) {
      to = Math.min(text.length(), from + CASE_PIECE_CHARS);
      while (to < text.length() && !canCut(text, to, to - from)) {
        to++;
      }
      result.append(conversion.apply(text.substring(from, to)));
      ValueLimits.checkString(result.length());
      environment.checkpoint();
    }
    return result.toString();
  }

  private static boolean canCut(String text, int at, int pieceChars) {
    return Character.isWhitespace(text.charAt(at))
        || (pieceChars >= 2 * CASE_PIECE_CHARS
            && !Character.isSurrogatePair(text.charAt(at - 1), text.charAt(at)));
  }
}
