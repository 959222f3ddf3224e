package keystone.bulk.table;

/**
 * Counts cells whose quotes enclose a line break. Two stray quotes make such a cell of the rows
 * between them, and only the user can tell that.
 *
 * @param line where the row of the first one starts, in that file
 */
public record SpanningCells(long count, String file, long line) {
  public static final SpanningCells NONE = new SpanningCells(0, "", 0);

  public SpanningCells plus(SpanningCells other) {
    if (count == 0 || other.count == 0) {
      return count == 0 ? other : this;
    }
    int order =
        file.equals(other.file) ? Long.compare(line, other.line) : file.compareTo(other.file);
    SpanningCells first = order <= 0 ? this : other;
    return new SpanningCells(count + other.count, first.file, first.line);
  }

  public String describe() {
    return "Quoted cells that span lines: %d, as in %s, line %d".formatted(count, file, line);
  }
}
