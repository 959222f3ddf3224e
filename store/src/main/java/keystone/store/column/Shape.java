package keystone.store.column;

import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Filter;

/**
 * The columns of some rows: each one's token, kind, minimum and maximum. It is both the recipe for
 * unpacking a {@link Chunk} and the statistics by which a read skips one.
 *
 * <p>Columns ascend by token. A value is stored as its distance from the minimum, in as many bits
 * as the maximum needs. Encoded: a count, then for each column its token (signed varint), kind
 * (byte), minimum (signed varint) and range (varint).
 *
 * <p>Scratch shapes are mutable and belong to one thread. Those from {@link Shapes} never change.
 */
public final class Shape {
  /** The pseudo-properties that every edge row has. They sort before all real tokens. */
  public static final int FAR_LABEL = -6;

  public static final int FAR_KEY = -5;
  public static final int EDGE_ID = Filter.EDGE_ID;

  /** Every row has an integer. */
  public static final int LONG = 0;

  /** Every row has a float, stored as its raw bits. */
  public static final int DOUBLE = 1;

  /** Every row has a boolean, stored as 0 or 1. */
  public static final int BOOLEAN = 2;

  /** Any mix: 0 for an absent value, or one more than the value's offset in the chunk's heap. */
  public static final int VALUE = 3;

  private static final int FIRST_DERIVED = 1 << 29;
  private static final int MAX_SUMMARY_COLUMNS = 64;
  private static final int FEW_COLUMNS = 16;
  private static final int STRIDE = 4;

  // One array, so that a shape is a cache line or three. For each column: kind and token; the bits
  // of all earlier columns and its own width; minimum; maximum.
  private long[] spec;
  private int columns;
  private int rowBits;
  private boolean hasHeap;
  private int tag;

  public Shape() {
    spec = new long[6 * STRIDE];
  }

  /**
   * The token under which a segment repeats a time property's datetimes as whole seconds since
   * 1970, so that they are sorted and skipped as integers are. If one row of a list type has it, so
   * do all of that segment that have a datetime there.
   */
  public static int secondsOf(int token) {
    return FIRST_DERIVED + token;
  }

  /** Whether a token is one of {@link #secondsOf}. Those sort after all real ones. */
  public static boolean isDerived(int token) {
    return token >= FIRST_DERIVED;
  }

  /** Empties the shape, and says which of a vertex's lists it is for. */
  public Shape reset(int newTag) {
    tag = newTag;
    columns = 0;
    rowBits = 0;
    hasHeap = false;
    return this;
  }

  /** Appends a column, whose token is higher than any so far. */
  public void add(int token, int kind, long min, long max) {
    int at = columns++ * STRIDE;
    if (at == spec.length) {
      spec = Arrays.copyOf(spec, Math.max(STRIDE, at * 2));
    }
    int width = Bits.width(max - min);
    spec[at] = (long) kind << 32 | Integer.toUnsignedLong(token);
    spec[at + 1] = (long) rowBits << 32 | width;
    spec[at + 2] = min;
    spec[at + 3] = max;
    rowBits += width;
    hasHeap |= kind == VALUE;
  }

  public int tag() {
    return tag;
  }

  public int columns() {
    return columns;
  }

  public int rowBits() {
    return rowBits;
  }

  public boolean hasHeap() {
    return hasHeap;
  }

  /** The size of this many rows' packed columns. */
  public int packedBytes(int rows) {
    return (rows * rowBits + 7) >>> 3;
  }

  public int token(int column) {
    return (int) spec[column * STRIDE];
  }

  public int kind(int column) {
    return (int) (spec[column * STRIDE] >>> 32);
  }

  public int width(int column) {
    return (int) spec[column * STRIDE + 1];
  }

  int bitsBefore(int column) {
    return (int) (spec[column * STRIDE + 1] >>> 32);
  }

  public long min(int column) {
    return spec[column * STRIDE + 2];
  }

  public long max(int column) {
    return spec[column * STRIDE + 3];
  }

  /** The column of a token, or -1. */
  public int find(int token) {
    int column = 0;
    // Halving pays only in wide rows.
    for (int end = columns; end - column > FEW_COLUMNS; ) {
      int middle = (column + end) >>> 1;
      if (token(middle) <= token) {
        column = middle;
      } else {
        end = middle;
      }
    }
    for (int end = Math.min(columns, column + FEW_COLUMNS); column < end; column++) {
      if (token(column) == token) {
        return column;
      }
    }
    return -1;
  }

  /** The column of a token if it holds nothing but integers, or -1. */
  public int findLongs(int token) {
    int column = find(token);
    return column >= 0 && kind(column) == LONG ? column : -1;
  }

  /** Whether both have the same tokens and kinds. */
  public boolean sameLayout(Shape other) {
    boolean same = columns == other.columns;
    for (int at = 0; same && at < columns * STRIDE; at += STRIDE) {
      same = spec[at] == other.spec[at];
    }
    return same;
  }

  /** Whether rows of the other shape, which has the same layout, can be packed with this one. */
  public boolean covers(Shape other) {
    for (int column = 0; column < columns; column++) {
      if (other.min(column) < min(column) || other.max(column) > max(column)) {
        return false;
      }
    }
    return true;
  }

  /**
   * A summary of the rows of both shapes. A column of kind {@link #LONG} bounds every value that
   * its token has, though some rows may lack it; any other column, or none, says nothing.
   */
  public Shape union(Shape other) {
    if (sameLayout(other) && covers(other)) {
      return this;
    }
    Shape both = new Shape().reset(tag);
    int mine = 0;
    int theirs = 0;
    // Only the highest tokens are ever dropped, so a dropped one cannot return with false bounds.
    while ((mine < columns || theirs < other.columns) && both.columns < MAX_SUMMARY_COLUMNS) {
      if (theirs == other.columns || (mine < columns && token(mine) < other.token(theirs))) {
        both.add(token(mine), kind(mine), min(mine), max(mine));
        mine++;
      } else if (mine == columns || other.token(theirs) < token(mine)) {
        both.add(other.token(theirs), other.kind(theirs), other.min(theirs), other.max(theirs));
        theirs++;
      } else {
        both.add(
            token(mine),
            kind(mine) == other.kind(theirs) ? kind(mine) : VALUE,
            Math.min(min(mine), other.min(theirs)),
            Math.max(max(mine), other.max(theirs)));
        mine++;
        theirs++;
      }
    }
    return both;
  }

  public Shape copy() {
    Shape copy = new Shape().reset(tag);
    copy.spec = Arrays.copyOf(spec, columns * STRIDE);
    copy.columns = columns;
    copy.rowBits = rowBits;
    copy.hasHeap = hasHeap;
    return copy;
  }

  /** Replaces the columns with encoded ones. */
  public Shape read(int newTag, ByteReader in) {
    reset(newTag);
    for (int left = in.readCount(); left > 0; left--) {
      int token = (int) in.readSignedVarLong();
      int kind = in.readByte();
      long min = in.readSignedVarLong();
      add(token, kind, min, min + in.readVarLong());
    }
    return this;
  }

  public void write(ByteWriter out) {
    out.writeVarInt(columns);
    for (int column = 0; column < columns; column++) {
      out.writeSignedVarLong(token(column));
      out.writeByte(kind(column));
      out.writeSignedVarLong(min(column));
      out.writeVarLong(max(column) - min(column));
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Shape shape
        && tag == shape.tag
        && Arrays.equals(spec, 0, columns * STRIDE, shape.spec, 0, shape.columns * STRIDE);
  }

  @Override
  public int hashCode() {
    long hash = tag;
    for (int at = 0; at < columns * STRIDE; at++) {
      hash = (hash + spec[at]) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    return (int) hash;
  }
}
