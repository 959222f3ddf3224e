package keystone.store.column;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Rows that all have the same columns of numbers or booleans, held column by column. It takes a
 * fraction of the work of a {@link RowBuffer}, which holds any rows. For one thread.
 */
public final class ColumnBuffer {
  private final Shape layout = new Shape();
  private long[][] values = {};
  private int rows;

  public int rows() {
    return rows;
  }

  /** Its tokens and kinds. The bounds mean nothing. */
  public Shape layout() {
    return layout;
  }

  /** A column's stored numbers, in an array that may be longer than {@link #rows}. */
  public long[] values(int column) {
    return values[column];
  }

  public long memoryBytes() {
    return (long) rows * layout.columns() * Long.BYTES;
  }

  /** Removes the rows, and keeps the columns. */
  public void clear() {
    rows = 0;
  }

  /** Adds a column, whose token is higher than any so far, while there are no rows. */
  public void addColumn(int token, int kind) {
    layout.add(token, kind, 0, 0);
    if (values.length < layout.columns()) {
      values = Arrays.copyOf(values, layout.columns());
      values[values.length - 1] = LongArrays.EMPTY_ARRAY;
    }
  }

  /** Adds rows whose values the caller then sets, and returns the first of them. */
  public int addRows(int count) {
    rows += count;
    for (int column = 0; column < layout.columns(); column++) {
      if (values[column].length < rows) {
        values[column] = LongArrays.grow(values[column], rows);
      }
    }
    return rows - count;
  }

  /**
   * Appends a chunk, whose columns an empty buffer takes as its own. Returns false, and adds
   * nothing, if the chunk has other columns or a heap.
   */
  public boolean append(Chunk chunk, int[] scratch) {
    Shape shape = chunk.shape();
    if (shape.hasHeap() || (rows > 0 && !layout.sameLayout(shape))) {
      return false;
    }
    if (rows == 0) {
      layout.reset(0);
      for (int column = 0; column < shape.columns(); column++) {
        addColumn(shape.token(column), shape.kind(column));
      }
    }
    int count = chunk.selectAll(scratch);
    int first = addRows(count);
    for (int column = 0; column < shape.columns(); column++) {
      chunk.gather(column, scratch, count, values[column], first);
    }
    return true;
  }

  /** Appends one of its rows to a buffer of any rows. */
  public void copyRow(int row, RowBuffer target) {
    target.addRow();
    for (int column = 0; column < layout.columns(); column++) {
      target.set(layout.token(column), layout.kind(column), values[column][row]);
    }
  }
}
