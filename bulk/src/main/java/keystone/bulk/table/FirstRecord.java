package keystone.bulk.table;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Finds the end of a record whose delimiter is not known yet. Quotes may hold line breaks. */
final class FirstRecord {
  private FirstRecord() {}

  /** Returns it unconsumed, or null if a quote is still open at a header's greatest length. */
  static @Nullable String peek(
      BufferedReader text, ReadOptions options, Collection<Character> delimiters)
      throws IOException {
    text.mark(Table.MAX_HEADER_CHARS + 1);
    StringBuilder record = new StringBuilder();
    boolean open = false;
    boolean mayOpen = true;
    boolean escaped = false;
    for (int c = text.read();
        c >= 0 && (open || (c != '\n' && c != '\r')) && record.length() < Table.MAX_HEADER_CHARS;
        c = text.read()) {
      record.append((char) c);
      if (escaped || (open && c == '\\' && options.hasBackslashEscapes())) {
        escaped = !escaped;
      } else if (c == options.quote() && (open || mayOpen)) {
        open = !open;
        mayOpen = true;
      } else {
        mayOpen = delimiters.contains((char) c) || (mayOpen && c == ' ');
      }
    }
    text.reset();
    return open || record.length() == Table.MAX_HEADER_CHARS ? null : record.toString();
  }
}
