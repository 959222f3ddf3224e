package keystone.bulk.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import keystone.bulk.cell.Cell;

/**
 * Finds the lines of one chunk that repeat the header, as where files were joined. A row's cells
 * are held back for as long as all of them are headings.
 */
final class RepeatedHeaders {
  /** A number, a date or an address. */
  private static final Pattern NO_NAME = Pattern.compile("\\P{L}*|.*@.*");

  private final String file;
  private final CsvTable.Format format;
  private final Problems problems;
  private final List<String> headings;
  private final List<Cell> held = new ArrayList<>();
  private final LongArrayList doubtfulLines = new LongArrayList();
  private final boolean isOneWord;
  private boolean holding;
  private boolean hasWords;
  private boolean hasOthers;

  RepeatedHeaders(String file, CsvTable.Format format, Problems problems) {
    this.file = file;
    this.format = format;
    this.problems = problems;
    headings = format.header().stream().filter(name -> !name.isBlank()).toList();
    isOneWord = headings.size() == 1 && !headings.getFirst().contains(":");
    hasWords = isOneWord && NO_NAME.matcher(headings.getFirst()).matches();
  }

  void beginRow() {
    held.clear();
    holding = true;
  }

  /** Keeps the cell, or else first hands over those that it has kept, with their columns. */
  boolean holds(Cell cell, ObjIntConsumer<Cell> parser) {
    if (!holding) {
      return false;
    }
    if (cell.isBlank() || headingOf(cell) >= 0) {
      held.add(cell.copy());
      return true;
    }
    if (isOneWord && !hasWords) {
      hasWords = !NO_NAME.matcher(cell.trimmed()).matches();
      hasOthers = true;
    }
    release(parser);
    return false;
  }

  /** Whether the row was a header. If not, hands over the cells that it has kept. */
  boolean endRow(long line, ObjIntConsumer<Cell> parser) {
    if (!holding) {
      return false;
    }
    List<String> names =
        held.stream().map(cell -> cell.isBlank() ? "" : headings.get(headingOf(cell))).toList();
    if (headings.isEmpty() || !format.hasSameNames(names)) {
      release(parser);
      return false;
    }
    if (isOneWord) {
      doubtfulLines.add(line);
    }
    for (int column = 0; column < Math.min(held.size(), format.header().size()); column++) {
      String heading = format.header().get(column);
      if (!held.get(column).isHeading(heading)
          || !Cell.asHeading(held.get(column).text()).contains(heading)) {
        problems.add(
            file,
            line,
            Problems.columnName(format.header(), column),
            "this line has the header's names in another order or letter case. If files were joined"
                + " here, name them one by one. If it is a row, give the columns other headings");
        break;
      }
    }
    return true;
  }

  /** One word is a header only among values that are none, such as numbers or addresses. */
  void finish() {
    if (hasWords || !hasOthers) {
      doubtfulLines.forEach(line ->
          problems.add(
              file,
              line,
              headings.getFirst(),
              "cannot tell whether this line repeats the header or is a value. Remove it, or if it"
                  + " is a value, give the column another heading and --rename that"));
    }
  }

  private int headingOf(Cell cell) {
    for (int at = 0; at < headings.size(); at++) {
      if (cell.isHeading(headings.get(at))) {
        return at;
      }
    }
    return -1;
  }

  private void release(ObjIntConsumer<Cell> parser) {
    holding = false;
    for (int column = 0; column < held.size(); column++) {
      parser.accept(held.get(column), column);
    }
  }
}
