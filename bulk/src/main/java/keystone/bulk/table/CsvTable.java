package keystone.bulk.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.Cell;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** A delimited text file, plain or gzipped. Its first record that is not blank is the header. */
final class CsvTable implements Table {
  /**
   * What the header line says. A file without one takes it from the first file of its list.
   *
   * @param padded a space follows each delimiter, so spaces around a field are not part of it
   * @param alone the file has nothing after its header
   * @param named a line before the header names the delimiter
   */
  record Format(List<String> header, char delimiter, boolean padded, boolean alone, boolean named) {
    boolean isPlainlyHeader(List<String> row) {
      return hasSameNames(row) || hasField(row, ID_COLUMN);
    }

    boolean isRepeatedIn(String record, ReadOptions options) {
      try {
        return hasSameNames(headingsIn(record, delimiter, options));
      } catch (CsvParseException _) {
        return false;
      }
    }

    /** In any order and letter case. */
    boolean hasSameNames(List<String> row) {
      return names(row).equals(names(header));
    }

    /**
     * Whether a later file's first row is a header. Refuses one that could be either.
     *
     * @param titled files have titles, which may look like anything
     */
    boolean isHeader(List<String> row, String file, boolean titled) {
      if (isPlainlyHeader(row)) {
        return true;
      }
      boolean mayBeData = (alone || hasField(row, NUMBER)) && !sharesAName(row);
      if (row.isEmpty() || (!titled && (mayBeData || hasField(header, ID_COLUMN)))) {
        return false;
      }
      throw new BulkException(
          "%s: cannot tell whether its first line, %s, is a header or data. Start it with the header of the list's first file, %s, or give it a flag of its own"
              .formatted(file, row, header));
    }

    /** As id,2024 does with id,2023. */
    private boolean sharesAName(List<String> row) {
      return IntStream.range(0, Math.min(row.size(), header.size()))
          .filter(at -> header.get(at).length() > 1 && !header.get(at).matches(NUMBER))
          .anyMatch(at -> header.get(at).equalsIgnoreCase(row.get(at)));
    }

    private static boolean hasField(List<String> row, String pattern) {
      return row.stream().anyMatch(field -> field.matches(pattern));
    }

    private static Set<String> names(List<String> row) {
      return row.stream()
          .filter(name -> !name.isBlank())
          .map(name -> name.strip().toLowerCase(Locale.ROOT))
          .collect(Collectors.toSet());
    }
  }

  private static final String ID_COLUMN = "(?is).*:(START_)?ID([({].*)?";
  private static final String NUMBER = "\\s*-?[0-9]+([.,][0-9]+)?\\s*";

  /** The line by which Excel is told the delimiter. */
  private static final String NAMES_DELIMITER = "sep=[^\"]|\"sep=[^\"]\"";

  private static final String NO_HEADER = "[\\s,;|\"]*|" + NAMES_DELIMITER;

  private static final int BUFFER_BYTES = 64 << 10;

  private final String name;
  private final ReadOptions options;
  private final FileChannel file;
  private final Format format;
  private final RecordCutter cutter;
  private long line = 1;
  private @Nullable Character namedDelimiter;
  private long lineOfNamedDelimiter;

  CsvTable(Path path, boolean gzipped, ReadOptions options, @Nullable Format earlier)
      throws IOException {
    this.name = path.toString();
    this.options = options;
    this.file = FileChannel.open(path);
    try {
      BufferedReader text = openText(gzipped);
      String first = firstRecord(text, options.skippedLines(), earlier);
      if (earlier != null && options.skippedLines() > 0 && !isPlainlyHeader(first, earlier)) {
        // Titles come before a header, so what was skipped in a file without one may be rows.
        line = 1;
        file.position(0);
        text = openText(gzipped);
        first = firstRecord(text, 0, earlier);
      }
      List<Character> likely = delimitersOf(first, earlier);
      char found = likely.getFirst();
      List<String> names = split(first, found);
      if (earlier == null || earlier.isHeader(names, name, options.skippedLines() > 0)) {
        if (likely.size() > 1) {
          throw new BulkException(
              "%s, line %d: cannot tell which of %s is the delimiter. Name it with --delimiter"
                  .formatted(name, line, likely.stream().map(mark -> "'" + mark + "'").toList()));
        }
        long headerLine = line;
        skipLine(text, first.length());
        line += first.lines().skip(1).count();
        text.mark(1);
        format =
            new Format(
                names,
                found,
                !options.exported() && isPadded(first, found),
                text.read() < 0,
                namedDelimiter != null);
        text.reset();
        if (line > headerLine + 1) {
          DoubtfulRecord.requireOneHeader(first, format, options, name, headerLine);
        }
      } else if (namedDelimiter != null) {
        throw Preambles.noHeaderAfter(name, lineOfNamedDelimiter);
      } else {
        format = earlier;
      }
      if (format.header.isEmpty()) {
        throw new BulkException(name + " is empty: it needs at least a header line");
      }
      Reader rows =
          options.hasBackslashEscapes()
              ? new BackslashEscapes(text, format.delimiter, format.padded)
              : text;
      cutter = new RecordCutter(name, rows, format, line, options);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw explain(e);
    }
  }

  @Override
  public List<String> header() {
    return format.header;
  }

  Format format() {
    return format;
  }

  @Override
  public @Nullable Chunk next() {
    try {
      RecordCutter.Piece piece = cutter.next();
      return piece == null ? null : new CsvChunk(name, format, options, piece);
    } catch (IOException | RuntimeException e) {
      throw explain(e);
    }
  }

  @Override
  public double fractionRead() {
    try {
      return (double) file.position() / Math.max(1, file.size());
    } catch (IOException e) {
      throw explain(e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private BufferedReader openText(boolean gzipped) throws IOException {
    InputStream bytes = new BufferedInputStream(Channels.newInputStream(file), BUFFER_BYTES);
    if (gzipped) {
      bytes =
          new BufferedInputStream(
              GzipCompressorInputStream.builder()
                  .setInputStream(bytes)
                  .setDecompressConcatenated(true)
                  .get());
    }
    Preambles.requireNoOtherMark(bytes, name, options.encoding());
    return new BufferedReader(new InputStreamReader(bytes, options.encoding().newDecoder()));
  }

  /**
   * Moves past the titles to the first record that has more than delimiters in it, and returns it
   * unconsumed. A later file may have fewer titles than the first.
   */
  private String firstRecord(BufferedReader text, int skippedLines, @Nullable Format earlier)
      throws IOException {
    while (true) {
      do {
        text.mark(1);
      } while (text.read() == Preambles.MARK);
      text.reset();
      text.mark(MAX_HEADER_CHARS + 1);
      StringBuilder first = new StringBuilder();
      int c = text.read();
      for (; c >= 0 && c != '\n' && c != '\r'; c = text.read()) {
        if (c == 0) {
          throw RecordCutter.wrongEncoding(name, line);
        }
        if (first.append((char) c).length() == MAX_HEADER_CHARS) {
          throw new BulkException(name + ", line " + line + ": the first line is too long");
        }
      }
      text.reset();
      if (first.toString().matches(NAMES_DELIMITER)) {
        namedDelimiter = first.charAt(first.indexOf("=") + 1);
        lineOfNamedDelimiter = line;
      }
      String record =
          Objects.requireNonNullElse(
              FirstRecord.peek(text, options, possibleDelimiters()), first.toString());
      boolean title =
          line <= skippedLines && (earlier == null || !isPlainlyHeader(record, earlier));
      boolean blank = title || record.matches(NO_HEADER);
      if (!blank || c < 0) {
        return blank ? "" : record;
      }
      skipLine(text, first.length());
    }
  }

  private boolean isPlainlyHeader(String text, Format earlier) {
    try {
      return earlier.isPlainlyHeader(split(text, delimitersOf(text, earlier).getFirst()));
    } catch (BulkException _) {
      // A title need not be CSV.
      return false;
    }
  }

  /** Unlike readLine, leaves no half of a CRLF pending, which a later mark would lose track of. */
  private void skipLine(BufferedReader text, int chars) throws IOException {
    if (text.skip(chars) == chars && text.read() == '\r') {
      text.mark(1);
      if (text.read() != '\n') {
        text.reset();
      }
    }
    line++;
  }

  private List<Character> possibleDelimiters() {
    Character named = options.delimiter() != null ? options.delimiter() : namedDelimiter;
    return named != null ? List.of(named) : List.of(',', '\t', ';', '|');
  }

  /** The one that is named, or else those that a header has most of. */
  private List<Character> delimitersOf(String headerLine, @Nullable Format earlier) {
    List<Character> possible = possibleDelimiters();
    if (possible.size() == 1) {
      return possible;
    }
    String bare = headerLine.replaceAll("\"[^\"]*\"|\\{[^{}]*}", "");
    TreeMap<Long, List<Character>> byCount =
        possible.stream()
            .collect(
                Collectors.groupingBy(
                    mark -> bare.chars().filter(c -> c == mark).count(),
                    TreeMap::new,
                    Collectors.toList()));
    List<Character> most = byCount.lastEntry().getValue();
    if (earlier != null && most.contains(earlier.delimiter)) {
      return List.of(earlier.delimiter);
    }
    return byCount.lastKey() == 0 ? List.of(',') : most;
  }

  private static boolean isPadded(String headerLine, char separator) {
    return headerLine.indexOf(separator) >= 0
        && headerLine.replace(separator + " ", "").indexOf(separator) < 0;
  }

  private List<String> split(String headerLine, char separator) {
    if (headerLine.isEmpty()) {
      return List.of();
    }
    try {
      return headingsIn(
          options.hasBackslashEscapes()
              ? BackslashEscapes.resolve(headerLine, separator)
              : headerLine,
          separator,
          options);
    } catch (CsvParseException e) {
      throw new BulkException(name + ", line " + line + ": " + CsvChunk.causeOf(e), e);
    }
  }

  private static List<String> headingsIn(String record, char separator, ReadOptions options) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .quoteCharacter(options.quote())
        .trimWhitespacesAroundQuotes(true)
        .ofSingleCsvRecord(record)
        .getFields()
        .stream()
        .map(Cell::asHeading)
        .toList();
  }

  private BulkException explain(Exception failure) {
    return failure instanceof CharacterCodingException
        ? RecordCutter.wrongEncoding(name, line)
        : InputFile.unreadable(name, failure);
  }
}
