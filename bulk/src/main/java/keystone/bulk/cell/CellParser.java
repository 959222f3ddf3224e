package keystone.bulk.cell;

import java.math.BigDecimal;
import java.util.List;
import keystone.model.column.ValueColumn;

/** Turns a column's cells into values, for one chunk of a file, on one thread. */
public interface CellParser {
  /** Takes a column that is not imported. */
  CellParser IGNORING =
      new CellParser() {
        @Override
        public void parse(Cell cell, long line, ValueColumn column) {
          column.addNull();
        }

        @Override
        public void take(Object value, long line, ValueColumn column) {
          column.addNull();
        }
      };

  /** Appends exactly one value, or throws {@link BadCell}. */
  void parse(Cell cell, long line, ValueColumn column);

  /** The same for a value from a file that has types of its own. It is read as it prints. */
  default void take(Object value, long line, ValueColumn column) {
    String text =
        switch (value) {
          case BadCell unsupported -> throw unsupported;
          case BigDecimal number -> number.toPlainString();
          case byte[] _, List<?> _ ->
              throw new BadCell("bytes and lists cannot be read as another type");
          default -> value.toString();
        };
    parse(new Cell(NumberStyle.PLAIN).set(text), line, column);
  }

  /** Ends the chunk, and says whether its values can be used: see {@link InferredType}. */
  default boolean finish() {
    return true;
  }
}
