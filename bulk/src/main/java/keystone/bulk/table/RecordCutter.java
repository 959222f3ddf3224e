package keystone.bulk.table;

import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import keystone.bulk.BulkException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts CSV text into pieces that hold whole records, so that they can be parsed side by side. This
 * is the one part of reading a file that is serial, so it looks only at quotes and line ends.
 */
final class RecordCutter {
  /** Whole records, the first of which starts on the given line of the file. */
  record Piece(char[] chars, int length, long firstLine, boolean hasRowOfSeveralLines) {}

  private final String file;
  private final Reader reader;
  private final CsvTable.Format format;
  private final ReadOptions options;
  private final Preambles preambles;
  private char[] buffer = new char[Table.CHUNK_CHARS];
  private int length;
  private long line;
  private boolean ended;

  // What the latest scan found. Lines count from the buffer's start.
  private int cut;
  private int linesBeforeCut;
  private int lines;
  private int openQuoteLine;
  private boolean hasRowOfSeveralLines;

  RecordCutter(
      String file, Reader reader, CsvTable.Format format, long firstLine, ReadOptions options) {
    this.options = options;
    this.file = file;
    this.reader = reader;
    this.format = format;
    this.line = firstLine;
    this.preambles = new Preambles(file, format, options);
  }

  @Nullable Piece next() throws IOException {
    fill();
    scan();
    while (cut == 0 && !ended) {
      if (buffer.length >= options.maxRowChars()) {
        throw openQuoteLine >= 0
            ? unclosedQuote()
            : failure(0, "the row is longer than " + options.maxRowChars() + " characters");
      }
      buffer = Arrays.copyOf(buffer, buffer.length * 2);
      fill();
      scan();
    }
    if (ended && openQuoteLine >= 0) {
      throw unclosedQuote();
    }
    if (ended) {
      endRecord(length, lines > linesBeforeCut);
      preambles.finish();
    }
    int pieceLength = ended ? length : cut;
    Piece piece =
        new Piece(buffer, preambles.removeFrom(buffer, pieceLength), line, hasRowOfSeveralLines);
    length -= pieceLength;
    line += linesBeforeCut;
    buffer = new char[ended ? 0 : Math.max(Table.CHUNK_CHARS, length)];
    System.arraycopy(piece.chars, pieceLength, buffer, 0, length);
    return pieceLength == 0 ? null : piece;
  }

  static BulkException wrongEncoding(String file, long line) {
    return new BulkException(
        file
            + ", line "
            + line
            + " or later: the text is in another encoding. Name it with --encoding, such as"
            + " windows-1252 or UTF-16.");
  }

  private void fill() throws IOException {
    try {
      while (!ended && length < buffer.length) {
        int read = reader.read(buffer, length, buffer.length - length);
        ended = read < 0;
        length += Math.max(0, read);
      }
    } catch (CharacterCodingException e) {
      scan();
      throw wrongEncoding(file, line + lines);
    }
  }

  private void scan() {
    char[] chars = buffer;
    char quote = options.quote();
    int closingQuote = -2;
    cut = 0;
    linesBeforeCut = 0;
    lines = 0;
    openQuoteLine = -1;
    hasRowOfSeveralLines = false;
    preambles.clear();
    for (int at = 0, end = length; at < end; at++) {
      char c = chars[at];
      if (c > '"') {
        continue;
      }
      if (c == '\n' || (c == '\r' && at + 1 < end && chars[at + 1] != '\n')) {
        lines++;
        if (openQuoteLine < 0) {
          endRecord(at, lines > linesBeforeCut + 1);
          cut = at + 1;
          linesBeforeCut = lines;
        }
      } else if (c == quote && openQuoteLine >= 0) {
        openQuoteLine = -1;
        closingQuote = at;
      } else if (c == quote && (startsField(at) || closingQuote == at - 1)) {
        // A quote is special only at the start of a field, or doubled inside a quoted one.
        openQuoteLine = lines;
      }
    }
  }

  /** For the record from the cut to here. */
  private void endRecord(int end, boolean hasSeveralLines) {
    preambles.lookAt(buffer, cut, end, line + linesBeforeCut);
    if (hasSeveralLines) {
      hasRowOfSeveralLines = true;
      DoubtfulRecord.requireOneRow(
          CharBuffer.wrap(buffer, cut, end - cut), format, options, file, line + linesBeforeCut);
    }
  }

  private boolean startsField(int at) {
    int start = at;
    while (format.padded()
        && start > cut
        && buffer[start - 1] <= ' '
        && buffer[start - 1] != format.delimiter()) {
      start--;
    }
    int marks = start;
    while (marks > cut && buffer[marks - 1] == Preambles.MARK && !options.exported()) {
      marks--;
    }
    return marks == cut || buffer[start - 1] == format.delimiter();
  }

  private BulkException unclosedQuote() {
    return failure(
        openQuoteLine,
        "a quote is opened and never closed. If quotes are text, pass --no-quotes"
            + (BackslashEscapes.mayBeIn(buffer, length, options)
                ? ". " + BackslashEscapes.ADVICE
                : ""));
  }

  private BulkException failure(int lineInBuffer, String message) {
    return new BulkException(file + ", line " + (line + lineInBuffer) + ": " + message);
  }
}
