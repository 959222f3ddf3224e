package keystone.bulk.table;

import java.util.List;
import java.util.stream.Stream;
import keystone.bulk.BulkException;

/**
 * A record of several lines that reads as several rows if quotes are text. Databases write files
 * with tabs, bars or one column that way, whereas those with commas or semicolons are CSV, which
 * always quotes.
 */
final class DoubtfulRecord {
  private DoubtfulRecord() {}

  /** Refuses such a row, unless the user has said what quotes mean. */
  static void requireOneRow(
      CharSequence record, CsvTable.Format format, ReadOptions options, String file, long line) {
    if (format.header().size() == 1 || (format.delimiter() != ',' && format.delimiter() != ';')) {
      requireOne(record, format, options, file, line);
    }
  }

  /** The same whatever the delimiter, for a header: its quote may be a slip of whoever typed it. */
  static void requireOne(
      CharSequence record, CsvTable.Format format, ReadOptions options, String file, long line) {
    if (options.quoting() == null && mayBeRows(record, format)) {
      throw new BulkException(
          "%s, line %d: cannot tell whether quotes join this line and those after it into one row, since they have the header's width. Pass --quotes if they do, or --no-quotes if they are text"
              .formatted(file, line));
    }
  }

  private static boolean mayBeRows(CharSequence record, CsvTable.Format format) {
    char delimiter = format.delimiter();
    int perRow = format.header().size() - 1;
    // A bad row between the two says nothing about their quotes.
    List<String> lines = record.toString().lines().toList();
    return Stream.of(lines.getFirst(), lines.getLast())
        .allMatch(line -> line.chars().filter(c -> c == delimiter).count() >= perRow);
  }
}
