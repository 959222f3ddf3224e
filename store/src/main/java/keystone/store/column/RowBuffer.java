package keystone.store.column;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * Rows on their way into chunks. A row is only the <em>cells</em> that it has, ascending by token,
 * and a value that is no number or boolean stays encoded. So {@link #memoryBytes} is exact,
 * whatever the rows are like. It is reused from list to list, by one thread.
 */
public final class RowBuffer {
  public static final long NO_TIME = Long.MIN_VALUE;

  /** What {@link #find} gives for a token that a row lacks. */
  static final int NO_CELL = -1;

  private static final int CELL_BYTES = Integer.BYTES + 1 + Long.BYTES;

  // Row r's cells start at starts[r], and end where the next row's start.
  private int[] starts = new int[8];
  private int[] tokens = new int[16];
  private byte[] kinds = new byte[16];
  // For the kind VALUE, its offset in the heap above its length.
  private long[] bits = new long[16];
  private final ByteWriter heap = new ByteWriter();
  private long[] gathered = LongArrays.EMPTY_ARRAY;
  private int rows;

  public int rows() {
    return rows;
  }

  public void clear() {
    rows = 0;
    heap.clear();
  }

  public long memoryBytes() {
    return (long) rows * Integer.BYTES + (long) starts[rows] * CELL_BYTES + heap.size();
  }

  /** Starts a row with no values. The {@code put} methods then set its properties, in any order. */
  public void addRow() {
    starts = IntArrays.grow(starts, rows + 2);
    starts[rows + 1] = starts[rows];
    rows++;
  }

  /** Starts a row with a vertex in the place of a far end. */
  public void addVertex(int label, long key, @Nullable String text) {
    addRow();
    putLong(Shape.FAR_LABEL, label);
    if (text == null) {
      putLong(Shape.FAR_KEY, key);
    } else {
      put(Shape.FAR_KEY, text);
    }
  }

  public void addEdge(int farLabel, long farKey, @Nullable String farText, long edgeId) {
    addVertex(farLabel, farKey, farText);
    putLong(Shape.EDGE_ID, edgeId);
  }

  /** Appends a row of a chunk, without what its writer derived from it. */
  public void addFrom(Chunk chunk, int row) {
    addRow();
    Shape shape = chunk.shape();
    for (int column = 0;
        column < shape.columns() && !Shape.isDerived(shape.token(column));
        column++) {
      putFrom(chunk, column, row);
    }
  }

  /** Appends a row of another buffer. */
  public void addFrom(RowBuffer source, int row) {
    addRow();
    int to = starts[rows];
    reserve(to + source.cellCount(row));
    for (int from = source.starts[row], end = source.starts[row + 1]; from < end; from++, to++) {
      tokens[to] = source.tokens[from];
      kinds[to] = source.kinds[from];
      bits[to] = source.bits[from];
      if (kinds[to] == Shape.VALUE) {
        int start = heap.size();
        source.encode(from, heap);
        bits[to] = heapSince(start);
      }
    }
    starts[rows] = to;
  }

  public void putLong(int token, long value) {
    set(token, Shape.LONG, value);
  }

  public void putDouble(int token, double value) {
    set(token, Shape.DOUBLE, Double.doubleToRawLongBits(value));
  }

  public void putBoolean(int token, boolean value) {
    set(token, Shape.BOOLEAN, value ? 1 : 0);
  }

  /** A null sets nothing. */
  public void put(int token, @Nullable Object value) {
    switch (value) {
      case null -> {}
      case Long number -> putLong(token, number);
      case Double number -> putDouble(token, number);
      case Boolean truth -> putBoolean(token, truth);
      default -> {
        int start = heap.size();
        ValueCodec.write(heap, value);
        set(token, Shape.VALUE, heapSince(start));
      }
    }
  }

  public void putAll(PropertyMap properties) {
    for (int i = 0; i < properties.size(); i++) {
      put(properties.keyAt(i), properties.valueAt(i));
    }
  }

  /** Copies one cell of another buffer to the last row. */
  public void putFrom(RowBuffer source, int cell) {
    int start = heap.size();
    if (source.kinds[cell] == Shape.VALUE) {
      source.encode(cell, heap);
    }
    set(
        source.tokens[cell],
        source.kinds[cell],
        source.kinds[cell] == Shape.VALUE ? heapSince(start) : source.bits[cell]);
  }

  /** Copies one value of a chunk to the last row. */
  public void putFrom(Chunk chunk, int column, int row) {
    Shape shape = chunk.shape();
    int token = shape.token(column);
    if (shape.kind(column) != Shape.VALUE) {
      set(token, shape.kind(column), chunk.bits(column, row));
      return;
    }
    ByteReader value = chunk.encoded(column, row);
    if (value == null || ValueCodec.isPrimitive(value)) {
      put(token, value == null ? null : ValueCodec.read(value));
      return;
    }
    int from = value.position();
    int start = heap.size();
    ValueCodec.skip(value);
    heap.writeRaw(value.array(), from, value.position() - from);
    set(token, Shape.VALUE, heapSince(start));
  }

  /** If the last row has a datetime under a token, gives it {@link Shape#secondsOf} that too. */
  public void deriveSeconds(int token) {
    int cell = find(rows - 1, token);
    if (cell != NO_CELL && kinds[cell] == Shape.VALUE) {
      ValueCodec.epochSecond(reader(cell))
          .ifPresent(seconds -> putLong(Shape.secondsOf(token), seconds));
    }
  }

  /** A row's integer under a token, or its datetime there in seconds, or else {@link #NO_TIME}. */
  public long time(int row, int token) {
    int cell = find(row, token);
    return switch (cell == NO_CELL ? Shape.BOOLEAN : kinds[cell]) {
      case Shape.LONG -> bits[cell];
      case Shape.VALUE -> ValueCodec.epochSecond(reader(cell)).orElse(NO_TIME);
      default -> NO_TIME;
    };
  }

  public boolean isInteger(int row, int token) {
    int cell = find(row, token);
    return cell != NO_CELL && kinds[cell] == Shape.LONG;
  }

  /** A row's cell for a token, or {@link #NO_CELL}. */
  private int find(int row, int token) {
    return Math.max(NO_CELL, Arrays.binarySearch(tokens, starts[row], starts[row + 1], token));
  }

  /** A row's value for a token, with any list left encoded. */
  public @Nullable Object value(int row, int token) {
    int cell = find(row, token);
    return cell == NO_CELL
        ? null
        : switch (kinds[cell]) {
          case Shape.LONG -> (Object) bits[cell];
          case Shape.DOUBLE -> (Object) Double.longBitsToDouble(bits[cell]);
          case Shape.BOOLEAN -> (Object) (bits[cell] != 0);
          default -> ValueCodec.readPacked(reader(cell));
        };
  }

  /** The id in a row of edges. */
  public long edgeId(int row) {
    return bits[starts[row] + Chunk.ID_COLUMN];
  }

  /**
   * A token's values in a range of rows, from the start of an array that is valid until the next
   * call; or null unless each has an integer there.
   */
  public long @Nullable [] longs(int token, int from, int to) {
    gathered = LongArrays.grow(gathered, to - from, 0);
    for (int row = from, place = 0; row < to; row++) {
      int cell = starts[row] + place;
      if (cell >= starts[row + 1] || tokens[cell] != token) {
        cell = find(row, token);
        place = cell - starts[row];
      }
      if (cell == NO_CELL || kinds[cell] != Shape.LONG) {
        return null;
      }
      gathered[row - from] = bits[cell];
    }
    return gathered;
  }

  /** The hash of the vertex that a row of edges leads to. */
  public long farHash(int row) {
    int key = starts[row] + Chunk.FAR_KEY_COLUMN;
    return VertexHash.of(
        (int) bits[starts[row] + Chunk.FAR_LABEL_COLUMN],
        kinds[key] == Shape.LONG
            ? bits[key]
            : VertexHash.ofText((String) Objects.requireNonNull(ValueCodec.read(reader(key)))));
  }

  /** What a row's values take that are neither numbers nor booleans. */
  public long heapBytes(int row) {
    long bytes = 0;
    for (int cell = starts[row]; heap.size() > 0 && cell < starts[row + 1]; cell++) {
      bytes += kinds[cell] == Shape.VALUE ? (int) bits[cell] : 0;
    }
    return bytes;
  }

  public int cellCount(int row) {
    return starts[row + 1] - starts[row];
  }

  /** A row's first cell. Its last is just before the next row's first. */
  int start(int row) {
    return starts[row];
  }

  boolean haveSameTokens(int row, int other) {
    return Arrays.equals(
        tokens, starts[row], starts[row + 1], tokens, starts[other], starts[other + 1]);
  }

  /** The first row's cells are numbered from 0. */
  public int token(int cell) {
    return tokens[cell];
  }

  /** One of {@link Shape}'s kinds. */
  int kind(int cell) {
    return kinds[cell];
  }

  long bits(int cell) {
    return bits[cell];
  }

  /** The size of a cell of the kind {@link Shape#VALUE}, or 0. */
  public int valueBytes(int cell) {
    return kinds[cell] == Shape.VALUE ? (int) bits[cell] : 0;
  }

  /** Writes a cell as {@link ValueCodec} does. */
  void encode(int cell, ByteWriter out) {
    switch (kinds[cell]) {
      case Shape.LONG -> ValueCodec.write(out, bits[cell]);
      case Shape.DOUBLE -> ValueCodec.write(out, Double.longBitsToDouble(bits[cell]));
      case Shape.BOOLEAN -> ValueCodec.write(out, bits[cell] != 0);
      default -> out.writeRaw(heap.array(), (int) (bits[cell] >>> 32), (int) bits[cell]);
    }
  }

  private ByteReader reader(int cell) {
    return new ByteReader(heap.array(), (int) (bits[cell] >>> 32), (int) bits[cell]);
  }

  private long heapSince(int start) {
    return (long) start << 32 | heap.size() - start;
  }

  void set(int token, int kind, long value) {
    int end = starts[rows];
    int cell = end;
    while (cell > starts[rows - 1] && tokens[cell - 1] >= token) {
      cell--;
    }
    if (cell == end || tokens[cell] != token) {
      reserve(end + 1);
      for (int moved = end; moved > cell; moved--) {
        tokens[moved] = tokens[moved - 1];
        kinds[moved] = kinds[moved - 1];
        bits[moved] = bits[moved - 1];
      }
      starts[rows] = end + 1;
    }
    tokens[cell] = token;
    kinds[cell] = (byte) kind;
    bits[cell] = value;
  }

  private void reserve(int cells) {
    if (cells > tokens.length) {
      int capacity = cells + cells / 2;
      tokens = Arrays.copyOf(tokens, capacity);
      kinds = Arrays.copyOf(kinds, capacity);
      bits = Arrays.copyOf(bits, capacity);
    }
  }
}
