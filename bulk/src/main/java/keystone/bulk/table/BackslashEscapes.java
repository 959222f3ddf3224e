package keystone.bulk.table;

import java.io.IOException;
import java.io.Reader;

/**
 * Turns rows as Spark writes them into those of RFC 4180. Within quotes, a backslash before a quote
 * or another backslash makes that one text.
 */
final class BackslashEscapes extends Reader {
  static final String ADVICE =
      "If a backslash escapes quotes, as in Spark, pass --backslash-escapes";

  private enum Place {
    CELL_START,
    UNQUOTED,
    QUOTED,
    AFTER_BACKSLASH
  }

  private final Reader text;
  private final char delimiter;
  private final boolean padded;
  private final char[] input = new char[8 << 10];
  private final StringBuilder output = new StringBuilder();
  private int handedOut;
  private Place place = Place.CELL_START;

  BackslashEscapes(Reader text, char delimiter, boolean padded) {
    this.text = text;
    this.delimiter = delimiter;
    this.padded = padded;
  }

  /** The same for a file's first record, which is read before its format is known. */
  static String resolve(String record, char delimiter) {
    BackslashEscapes escapes = new BackslashEscapes(Reader.nullReader(), delimiter, true);
    record.chars().forEach(c -> escapes.place = escapes.take((char) c));
    return escapes.output.toString();
  }

  /** Whether the text has a backslash before a quote, which no flag explains. */
  static boolean mayBeIn(char[] chars, int length, ReadOptions options) {
    return !options.choices().backslashEscapes() && new String(chars, 0, length).contains("\\\"");
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    while (handedOut == output.length()) {
      int count = text.read(input);
      if (count < 0) {
        return -1;
      }
      output.setLength(0);
      handedOut = 0;
      for (int at = 0; at < count; at++) {
        place = take(input[at]);
      }
    }
    int count = Math.min(length, output.length() - handedOut);
    output.getChars(handedOut, handedOut + count, buffer, offset);
    handedOut += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private Place take(char c) {
    if (place == Place.QUOTED && c == '\\') {
      return Place.AFTER_BACKSLASH;
    }
    if (place == Place.AFTER_BACKSLASH && c != '\\') {
      output.append(c == '"' ? '"' : '\\');
    }
    output.append(c);
    boolean endsCell = c == delimiter || c == '\n' || c == '\r';
    return switch (place) {
      case AFTER_BACKSLASH -> Place.QUOTED;
      // A doubled quote closes the cell and opens it again.
      case QUOTED -> c == '"' ? Place.CELL_START : Place.QUOTED;
      case UNQUOTED -> endsCell ? Place.CELL_START : Place.UNQUOTED;
      case CELL_START -> {
        boolean stays = endsCell || c == Preambles.MARK || (padded && c <= ' ');
        yield c == '"' ? Place.QUOTED : stays ? Place.CELL_START : Place.UNQUOTED;
      }
    };
  }
}
