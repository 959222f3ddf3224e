package keystone.bulk.table;

import keystone.bulk.cell.CellParser;
import keystone.model.column.ValueColumn;

/**
 * Parsed rows, by column.
 *
 * @param lines where in its file each row starts
 * @param usable false if a column did not fit the type that was guessed for it
 */
public record Batch(
    ValueColumn[] columns, long[] lines, int size, boolean usable, SpanningCells spanning) {
  /** Ends a chunk, once the parsers have filled the columns. */
  static Batch finish(
      CellParser[] parsers, ValueColumn[] columns, long[] lines, int size, SpanningCells spanning) {
    boolean usable = true;
    for (CellParser parser : parsers) {
      usable &= parser.finish();
    }
    return new Batch(columns, lines, size, usable, spanning);
  }
}
