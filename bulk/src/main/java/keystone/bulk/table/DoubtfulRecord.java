package keystone.bulk.table;

/**
 * A record of several lines that reads as several rows if quotes are text. Databases write files
 * with tabs or bars that way, whereas those with commas or semicolons are CSV, which always quotes.
 */
final class DoubtfulRecord {
  private DoubtfulRecord() {}

  static boolean mayBeRows(CharSequence record, CsvTable.Format format) {
    char delimiter = format.delimiter();
    int perRow = format.header().size() - 1;
    return delimiter != ','
        && delimiter != ';'
        && record
            .toString()
            .lines()
            .filter(line -> !line.isEmpty())
            .allMatch(line -> line.chars().filter(c -> c == delimiter).count() == perRow);
  }
}
