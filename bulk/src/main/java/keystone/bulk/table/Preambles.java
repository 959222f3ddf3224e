package keystone.bulk.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.regex.Pattern;
import keystone.bulk.BulkException;

/**
 * What programs put before a file's text: a byte-order mark, or Excel's line that names the
 * delimiter. Where files were joined, any record may start with them. Such a line could be a row
 * too, so a header must follow it.
 */
final class Preambles {
  static final char MARK = '\uFEFF';

  private static final byte[] MARK_OF_UTF_8 = String.valueOf(MARK).getBytes(UTF_8);

  private final String file;
  private final CsvTable.Format format;
  private final ReadOptions options;
  private final char[] markOfUtf8AsRead;
  private final Pattern delimiterLine;

  /** The start and the end of each, in order. */
  private final IntArrayList found = new IntArrayList();

  /** The line that names the delimiter and has yet to be followed by a header, or 0. */
  private long lineAwaitingHeader;

  /** That line has a row's width, and nothing shows that this file's writer puts such lines. */
  private boolean mayBeARow;

  Preambles(String file, CsvTable.Format format, ReadOptions options) {
    this.format = format;
    this.file = file;
    this.options = options;
    markOfUtf8AsRead = new String(MARK_OF_UTF_8, options.encoding()).toCharArray();
    delimiterLine =
        Pattern.compile(
            "(\"?)(?i:sep)=%1$s\\1(?:%1$s)*+"
                .formatted(Pattern.quote(String.valueOf(format.delimiter()))));
  }

  /** Refuses bytes that say that they are UTF-8, if they are to be read as something else. */
  static void requireNoOtherMark(InputStream bytes, String file, Charset encoding)
      throws IOException {
    bytes.mark(MARK_OF_UTF_8.length);
    if (Arrays.equals(bytes.readNBytes(MARK_OF_UTF_8.length), MARK_OF_UTF_8)
        && !encoding.equals(UTF_8)) {
      throw otherMark(file, 1, encoding);
    }
    bytes.reset();
  }

  void clear() {
    found.clear();
  }

  /** Takes the next record, which may end in the first half of a CRLF. */
  void lookAt(char[] chars, int start, int end, long line) {
    if (options.exported() || start == end) {
      return;
    }
    int from = start;
    while (from < end && chars[from] == MARK) {
      from++;
    }
    if (startsWith(chars, from, end, markOfUtf8AsRead)) {
      throw otherMark(file, line, options.encoding());
    }
    int to = chars[end - 1] == '\r' ? end - 1 : end;
    boolean mayNameIt = to - from > 4 && (chars[from + 3] == '=' || chars[from + 4] == '=');
    if (mayNameIt && delimiterLine.matcher(CharBuffer.wrap(chars, from, to - from)).matches()) {
      finish();
      lineAwaitingHeader = line;
      mayBeARow =
          !format.named()
              && from == start
              && chars[from] != '"'
              && to - from - "sep=".length() >= format.header().size() - 1;
      from = to;
    } else if (lineAwaitingHeader > 0) {
      expectHeader(new String(chars, from, Math.max(0, to - from)));
    }
    if (from > start) {
      found.add(start);
      found.add(from);
    }
  }

  /** Call it after the last record. */
  void finish() {
    if (lineAwaitingHeader > 0) {
      throw noHeaderAfter(file, lineAwaitingHeader);
    }
  }

  static BulkException noHeaderAfter(String file, long line) {
    return doubt(file, line, "no header follows it");
  }

  private static BulkException doubt(String file, long line, String reason) {
    return new BulkException(
        "%s, line %d: cannot tell whether this line names the delimiter or is a row, since %s. Remove it, or if it is a row, put its first cell in quotes"
            .formatted(file, line, reason));
  }

  private void expectHeader(String record) {
    if (record.chars().allMatch(c -> c <= ' ' || c == format.delimiter())) {
      return;
    }
    if (!format.isRepeatedIn(record, options)) {
      finish();
    }
    if (mayBeARow) {
      throw doubt(file, lineAwaitingHeader, "it has the header's width");
    }
    lineAwaitingHeader = 0;
  }

  /** Closes up the text over those that it has found, and returns the new length. */
  int removeFrom(char[] chars, int length) {
    int kept = found.isEmpty() ? length : found.getInt(0);
    for (int at = 1; at < found.size(); at += 2) {
      int from = found.getInt(at);
      int to = at + 1 < found.size() ? found.getInt(at + 1) : length;
      System.arraycopy(chars, from, chars, kept, to - from);
      kept += to - from;
    }
    return kept;
  }

  private static boolean startsWith(char[] chars, int from, int end, char[] prefix) {
    return end - from >= prefix.length
        && Arrays.equals(chars, from, from + prefix.length, prefix, 0, prefix.length);
  }

  private static BulkException otherMark(String file, long line, Charset encoding) {
    return new BulkException(
        "%s, line %d: a byte-order mark says that the text is UTF-8, but --encoding names %s. Save all files in one encoding"
            .formatted(file, line, encoding));
  }
}
