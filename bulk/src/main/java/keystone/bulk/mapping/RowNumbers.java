package keystone.bulk.mapping;

import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.CellParser;
import keystone.model.column.ValueColumn;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out a first column without a heading, in which pandas and R number the rows. It refuses
 * numbers that do not count up by ones, since those may be ids.
 */
final class RowNumbers implements CellParser {
  private static final String REFUSAL =
      "the header gives this column no name, and it holds no row number. Name it with"
          + " --rename 1=NAME, or leave it out with --type 1=ignore";

  private @Nullable Long previous;
  private long previousLine;

  /** The same for a label's or type's first row, after which later files may go on counting. */
  static void requireStart(Header header, String first) {
    if (first.matches("-?[0-9]+") && !isStart(first)) {
      throw header.failure("column 1 starts at %s: %s".formatted(first, REFUSAL));
    }
  }

  @Override
  public void parse(Cell cell, long line, ValueColumn column) {
    if (!cell.isBlank()) {
      Long number = cell.plainInteger();
      // Where files were joined, the count starts again under a header, which is no row.
      boolean counts =
          number != null
              && (previous == null
                  || number == previous + 1
                  || (line > previousLine + 1 && isStart(number.toString())));
      previous = number;
      previousLine = line;
      if (!counts) {
        throw new BadCell(REFUSAL);
      }
    }
    column.addNull();
  }

  private static boolean isStart(String number) {
    return number.equals("0") || number.equals("1");
  }
}
