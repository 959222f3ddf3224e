package keystone.store.column;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import keystone.model.io.ByteWriter;

/**
 * Packs rows as a {@link Chunk} reads them. {@link #measure} takes the rows in; then they can be
 * written with their own exact shape, or with any wider one, until their buffer changes.
 */
public final class ChunkEncoder {
  private static final int NO_TOKEN = Integer.MAX_VALUE;

  private final Shape exact = new Shape();
  private final ByteWriter scratch = new ByteWriter(16);
  private final IntArrayList heapCells = new IntArrayList();
  private RowBuffer source = new RowBuffer();
  private int heapBytes;
  private long[] numbers = new long[64];
  // For each row, the next cell to take, and the one that the column in hand has.
  private int[] nextCells = new int[1];
  private int[] cells = new int[1];
  private int rows;

  /**
   * Takes in the rows that {@code order} names from one position to another, and returns their
   * exact shape, which is valid until the next call.
   */
  public Shape measure(int tag, RowBuffer buffer, int[] order, int from, int to) {
    rows = to - from;
    exact.reset(tag);
    source = buffer;
    heapCells.clear();
    heapBytes = 0;
    nextCells = IntArrays.grow(nextCells, rows, 0);
    cells = IntArrays.grow(cells, rows, 0);
    int token = NO_TOKEN;
    for (int i = 0; i < rows; i++) {
      int row = order[from + i];
      nextCells[i] = buffer.start(row);
      token = buffer.cellCount(row) == 0 ? token : Math.min(token, buffer.token(nextCells[i]));
    }
    while (token != NO_TOKEN) {
      token = addColumn(token, buffer, order, from);
    }
    return exact;
  }

  /** The same for rows that are held by column. */
  public Shape measure(int tag, ColumnBuffer buffer, int[] order, int from, int to) {
    Shape layout = buffer.layout();
    rows = to - from;
    exact.reset(tag);
    heapCells.clear();
    heapBytes = 0;
    numbers = LongArrays.grow(numbers, layout.columns() * rows, 0);
    for (int column = 0; column < layout.columns(); column++) {
      long[] values = buffer.values(column);
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int i = 0, at = column * rows; i < rows; i++) {
        long number = values[order[from + i]];
        numbers[at + i] = number;
        min = Math.min(min, number);
        max = Math.max(max, number);
      }
      exact.add(layout.token(column), layout.kind(column), min, max);
    }
    return exact;
  }

  public int heapBytes() {
    return heapBytes;
  }

  /** Writes the columns and the heap, packed with a shape that covers the exact one. */
  public void write(Shape shape, ByteWriter out) {
    long word = 0;
    int used = 0;
    for (int column = 0; column < shape.columns(); column++) {
      int width = shape.width(column);
      long min = shape.min(column);
      for (int at = column * rows, end = at + rows; width > 0 && at < end; at++) {
        long value = numbers[at] - min;
        word |= value << used;
        used += width;
        if (used >= Long.SIZE) {
          out.writeLong(word);
          used -= Long.SIZE;
          word = used == 0 ? 0 : value >>> (width - used);
        }
      }
    }
    out.writeLong(word);
    out.truncate(out.size() - Long.BYTES + ((used + 7) >>> 3));
    for (int i = 0; i < heapCells.size(); i++) {
      source.encode(heapCells.getInt(i), out);
    }
  }

  public void writeFramed(ByteWriter out) {
    out.writeVarInt(rows);
    exact.write(out);
    out.writeVarInt(heapBytes);
    write(exact, out);
  }

  /** Takes in each row's cell for a token, and returns the next token that any row has. */
  private int addColumn(int token, RowBuffer buffer, int[] order, int from) {
    int nextToken = NO_TOKEN;
    int kind = 0;
    for (int i = 0; i < rows; i++) {
      int end = buffer.start(order[from + i] + 1);
      int cell = nextCells[i];
      boolean present = cell < end && buffer.token(cell) == token;
      int own = present ? buffer.kind(cell) : Shape.VALUE;
      kind = i == 0 || own == kind ? own : Shape.VALUE;
      cells[i] = present ? cell++ : RowBuffer.NO_CELL;
      nextCells[i] = cell;
      nextToken = cell < end ? Math.min(nextToken, buffer.token(cell)) : nextToken;
    }
    int at = exact.columns() * rows;
    numbers = LongArrays.grow(numbers, at + rows);
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = 0; i < rows; i++) {
      long number = kind == Shape.VALUE ? addToHeap(buffer, cells[i]) : buffer.bits(cells[i]);
      numbers[at + i] = number;
      min = Math.min(min, number);
      max = Math.max(max, number);
    }
    exact.add(token, kind, min, max);
    return nextToken;
  }

  private long addToHeap(RowBuffer buffer, int cell) {
    if (cell == RowBuffer.NO_CELL) {
      return 0;
    }
    int offset = heapBytes;
    heapCells.add(cell);
    if (buffer.kind(cell) == Shape.VALUE) {
      heapBytes += buffer.valueBytes(cell);
    } else {
      scratch.truncate(0);
      buffer.encode(cell, scratch);
      heapBytes += scratch.size();
    }
    return offset + 1L;
  }
}
