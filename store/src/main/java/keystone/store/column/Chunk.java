package keystone.store.column;

import java.util.Arrays;
import java.util.Objects;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.model.io.ByteReader;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * A movable view of packed rows, read in place.
 *
 * <p>The columns of its {@link Shape} follow each other with no padding, each holding one value for
 * each row, least significant bit first. The heap of encoded values starts at the next whole byte.
 * A <em>framed</em> chunk describes itself: row count (varint), shape, heap size (varint), columns,
 * heap.
 *
 * <p>Methods that work on many rows take a <em>selection</em>: row numbers at the start of an
 * array, and how many there are.
 */
public final class Chunk {
  /** No chunk has more rows. */
  public static final int MAX_ROWS = 512;

  /** Where an edge row's pseudo-properties are. */
  public static final int FAR_LABEL_COLUMN = 0;

  public static final int FAR_KEY_COLUMN = 1;
  public static final int ID_COLUMN = 2;

  private static final Shape NO_SHAPE = new Shape();
  private static final byte[] NO_DATA = {};

  private @Nullable Shape framedShape;
  private Shape shape = NO_SHAPE;
  private byte[] data = NO_DATA;
  private int start;
  private int rows;

  public Chunk wrap(Shape newShape, int newRows, byte[] newData, int newStart) {
    shape = newShape;
    data = newData;
    rows = newRows;
    start = newStart;
    return this;
  }

  /** Moves to the framed chunk at the reader's position, and moves the reader past it. */
  public Chunk wrapFramed(ByteReader in) {
    int count = in.readVarInt();
    if (framedShape == null) {
      framedShape = new Shape();
    }
    framedShape.read(0, in);
    int heapBytes = in.readVarInt();
    return wrap(
        framedShape, count, in.array(), in.skip(framedShape.packedBytes(count) + heapBytes));
  }

  public Shape shape() {
    return shape;
  }

  public int rows() {
    return rows;
  }

  /** Selects every row. */
  public int selectAll(int[] selection) {
    int count = rows;
    for (int row = 0; row < count; row++) {
      selection[row] = row;
    }
    return count;
  }

  /** The stored number, whose meaning depends on the column's kind. */
  public long bits(int column, int row) {
    int width = shape.width(column);
    int bit = rows * shape.bitsBefore(column) + row * width;
    return shape.min(column) + Bits.unpack(data, start, bit, Bits.mask(width));
  }

  /**
   * The first row at which the running sum of the first column reaches a value, or the last row.
   * The array has the sum to start from, and gets that before this row.
   */
  public int rowReaching(long least, long[] sum) {
    int width = shape.width(0);
    long mask = Bits.mask(width);
    long min = shape.min(0);
    long reached = sum[0];
    int row = 0;
    for (; row < rows - 1; row++) {
      long next = reached + min + Bits.unpack(data, start, row * width, mask);
      if (next >= least) {
        break;
      }
      reached = next;
    }
    sum[0] = reached;
    return row;
  }

  public @Nullable Object value(int column, int row) {
    long bits = bits(column, row);
    return switch (shape.kind(column)) {
      case Shape.LONG -> (Object) bits;
      case Shape.DOUBLE -> (Object) Double.longBitsToDouble(bits);
      case Shape.BOOLEAN -> (Object) (bits != 0);
      default -> bits == 0 ? null : ValueCodec.readPacked(heapAt(bits));
    };
  }

  /** A row's value for a token, or null. */
  public @Nullable Object valueOf(int token, int row) {
    int column = shape.find(token);
    return column < 0 ? null : value(column, row);
  }

  /**
   * A reader at a row's value in a column of the kind {@link Shape#VALUE}, or null if it has none.
   */
  public @Nullable ByteReader encoded(int column, int row) {
    long bits = bits(column, row);
    return bits == 0 ? null : heapAt(bits);
  }

  /** What a row's value takes of the heap. */
  public int heapBytes(int column, int row) {
    ByteReader value = shape.kind(column) == Shape.VALUE ? encoded(column, row) : null;
    if (value == null) {
      return 0;
    }
    int from = value.position();
    ValueCodec.skip(value);
    return value.position() - from;
  }

  /** Narrows a selection to the rows whose stored number is in a range that is not empty. */
  public int keepBetween(int column, long low, long high, int[] selection, int count) {
    byte[] bytes = data;
    int from = start;
    int width = shape.width(column);
    int firstBit = rows * shape.bitsBefore(column);
    long mask = Bits.mask(width);
    // One unsigned comparison tests both ends, and adding its outcome leaves no branch to guess.
    long shift = shape.min(column) - low + Long.MIN_VALUE;
    long span = high - low + Long.MIN_VALUE;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      long distance = Bits.unpack(bytes, from, firstBit + row * width, mask) + shift;
      selection[kept] = row;
      kept += lessOrEqual(distance, span);
    }
    return kept;
  }

  /** Copies the selected rows' stored numbers into an array. */
  public void gather(int column, int[] selection, int count, long[] target, int targetStart) {
    byte[] bytes = data;
    int from = start;
    int width = shape.width(column);
    int firstBit = rows * shape.bitsBefore(column);
    long mask = Bits.mask(width);
    long min = shape.min(column);
    for (int i = 0; i < count; i++) {
      target[targetStart + i] =
          min + Bits.unpack(bytes, from, firstBit + selection[i] * width, mask);
    }
  }

  /** Appends the selected rows' values of a column, or nulls if the column is -1. */
  public void appendValues(int column, int[] selection, int count, ValueColumn target) {
    int kind = column < 0 ? Shape.VALUE : shape.kind(column);
    if (kind == Shape.LONG) {
      int first = target.extend(count);
      gather(column, selection, count, target.bits(), first);
      return;
    }
    for (int i = 0; i < count; i++) {
      switch (kind) {
        case Shape.DOUBLE -> target.addDouble(Double.longBitsToDouble(bits(column, selection[i])));
        case Shape.BOOLEAN -> target.addBoolean(bits(column, selection[i]) != 0);
        default -> target.add(column < 0 ? null : value(column, selection[i]));
      }
    }
  }

  /** Appends the selected edges' far ends. */
  public void appendFarEnds(int[] selection, int count, VertexColumn target) {
    if (shape.width(FAR_LABEL_COLUMN) == 0 && shape.kind(FAR_KEY_COLUMN) == Shape.LONG) {
      int first = target.extend((int) shape.min(FAR_LABEL_COLUMN), count);
      gather(FAR_KEY_COLUMN, selection, count, target.keys(), first);
      return;
    }
    for (int i = 0; i < count; i++) {
      int row = selection[i];
      String text = farText(row);
      target.add(farLabel(row), text == null ? farInteger(row) : VertexHash.ofText(text), text);
    }
  }

  public int farLabel(int row) {
    return (int) bits(FAR_LABEL_COLUMN, row);
  }

  /** An edge's far key if it is a string, or null. */
  public @Nullable String farText(int row) {
    return shape.kind(FAR_KEY_COLUMN) != Shape.LONG
            && value(FAR_KEY_COLUMN, row) instanceof String text
        ? text
        : null;
  }

  /** An edge's far key, which must be an integer. */
  public long farInteger(int row) {
    return shape.kind(FAR_KEY_COLUMN) == Shape.LONG
        ? bits(FAR_KEY_COLUMN, row)
        : (Long) Objects.requireNonNull(value(FAR_KEY_COLUMN, row));
  }

  /** A row's real properties. */
  public PropertyMap properties(int row) {
    int[] tokens = new int[shape.columns()];
    @Nullable Object[] values = new Object[tokens.length];
    int size = 0;
    for (int column = 0; column < tokens.length; column++) {
      Object value =
          shape.token(column) < 0 || Shape.isDerived(shape.token(column))
              ? null
              : value(column, row);
      if (value != null) {
        tokens[size] = shape.token(column);
        values[size++] = value;
      }
    }
    return size == 0
        ? PropertyMap.EMPTY
        : new PropertyMap(Arrays.copyOf(tokens, size), Arrays.copyOf(values, size));
  }

  private ByteReader heapAt(long bits) {
    int at = start + shape.packedBytes(rows) + (int) bits - 1;
    return new ByteReader(data, at, data.length - at);
  }

  /** 1 if a <= b, otherwise 0, by arithmetic alone. */
  private static int lessOrEqual(long a, long b) {
    long difference = b - a;
    return (int) (~(difference ^ ((b ^ a) & (difference ^ b))) >>> 63);
  }
}
