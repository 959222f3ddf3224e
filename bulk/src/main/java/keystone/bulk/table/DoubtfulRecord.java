package keystone.bulk.table;

import java.util.List;
import java.util.regex.Pattern;
import keystone.bulk.BulkException;

/**
 * A record of several lines that reads as several rows if quotes are text. Two stray quotes in a
 * file that does not quote its cells would swallow the rows between them.
 */
final class DoubtfulRecord {
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  private DoubtfulRecord() {}

  /** Refuses such a row, unless the user has said what quotes mean. */
  static void requireOneRow(
      CharSequence record, CsvTable.Format format, ReadOptions options, String file, long line) {
    if (options.quoting() == null && mayBeRows(record, format, false)) {
      throw refusal(file, line);
    }
  }

  /** The same for a header: its quote may be a slip of whoever typed it. */
  static void requireOneHeader(
      CharSequence record, CsvTable.Format format, ReadOptions options, String file, long line) {
    if (options.quoting() == null && mayBeRows(record, format, true)) {
      throw refusal(file, line);
    }
  }

  private static BulkException refusal(String file, long line) {
    return new BulkException(
        "%s, line %d: cannot tell whether quotes join this line and those after it into one row, since they look like rows. Pass --quotes if they do, or --no-quotes if they are text"
            .formatted(file, line));
  }

  private static boolean mayBeRows(CharSequence record, CsvTable.Format format, boolean isHeader) {
    // A bad row between the two says nothing about their quotes.
    List<String> lines = record.toString().lines().toList();
    long first = delimitersIn(lines.getFirst(), format);
    long last = delimitersIn(lines.getLast(), format);
    int whole = format.header().size() - 1;
    return Math.min(first, last) >= whole
        // The quotes' own rows may be short.
        || lines.stream()
            .skip(1)
            .limit(Math.max(0, lines.size() - 2))
            .anyMatch(line -> delimitersIn(line, format) >= whole)
        || startAlike(lines.getFirst(), lines.getLast(), format)
        // A stray quote in a header can make it wider than its first line, and so than the rows.
        || (isHeader && first > 0 && first == last);
  }

  /** Whether the first cells differ only in their numbers, as two rows' ids do. */
  private static boolean startAlike(String one, String other, CsvTable.Format format) {
    String shape = shapeOfFirstCell(one, format);
    return shape.contains("0") && shape.equals(shapeOfFirstCell(other, format));
  }

  private static String shapeOfFirstCell(String line, CsvTable.Format format) {
    String cell = line.substring(0, Math.max(0, line.indexOf(format.delimiter())));
    return NUMBER.matcher(cell.replace("\"", "").strip()).replaceAll("0");
  }

  private static long delimitersIn(String line, CsvTable.Format format) {
    return line.chars().filter(c -> c == format.delimiter()).count();
  }
}
