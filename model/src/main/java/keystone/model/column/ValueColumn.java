package keystone.model.column;

import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * A growing column of Cypher values of any mix of types. Numbers and booleans are held unboxed in
 * {@link #bits()}, and a column of nothing but integers is only that array.
 */
public final class ValueColumn implements Column {
  public static final byte LONG = 0;
  public static final byte NULL = 1;
  public static final byte DOUBLE = 2;
  public static final byte BOOLEAN = 3;
  public static final byte OBJECT = 4;

  private long[] bits;
  private byte @Nullable [] kinds;
  private @Nullable Object @Nullable [] objects;
  private int size;

  public ValueColumn(int capacity) {
    bits = new long[capacity];
  }

  /** A column of integers over the start of an array, which it takes ownership of. */
  public ValueColumn(long[] integers, int size) {
    this.bits = integers;
    this.size = size;
  }

  @Override
  public int size() {
    return size;
  }

  /** Whether every row is an integer, so that {@link #bits()} can be read with no other check. */
  public boolean allLongs() {
    return kinds == null;
  }

  /**
   * Integers, doubles' raw bits, and booleans as 0 or 1. The array changes when the column grows.
   */
  public long[] bits() {
    return bits;
  }

  /** False only if no row is an {@link #OBJECT}. */
  public boolean hasObjects() {
    return objects != null;
  }

  public byte kind(int row) {
    return kinds == null ? LONG : kinds[row];
  }

  @Override
  public @Nullable Object value(int row) {
    return get(row);
  }

  @Override
  public boolean isNull(int row) {
    return kind(row) == NULL;
  }

  public long getLong(int row) {
    return bits[row];
  }

  public double getDouble(int row) {
    return Double.longBitsToDouble(bits[row]);
  }

  public @Nullable Object get(int row) {
    return kind(row) == OBJECT ? objects()[row] : box(kind(row), bits[row]);
  }

  /** The value of any kind but {@link #OBJECT}. */
  public static @Nullable Object box(byte kind, long bits) {
    return switch (kind) {
      case LONG -> (Object) bits;
      case DOUBLE -> (Object) Double.longBitsToDouble(bits);
      case BOOLEAN -> (Object) (bits != 0);
      default -> null;
    };
  }

  /** Adds a value as {@link #kind} and {@link #bits} give it. An object's place is left empty. */
  public void addUnboxed(byte kind, long value) {
    if (kind == LONG) {
      addLong(value);
    } else {
      addBits(kind, value);
    }
  }

  public void addLong(long value) {
    int row = extend(1);
    bits[row] = value;
  }

  public void addDouble(double value) {
    addBits(DOUBLE, Double.doubleToRawLongBits(value));
  }

  public void addBoolean(boolean value) {
    addBits(BOOLEAN, value ? 1 : 0);
  }

  public void addNull() {
    addBits(NULL, 0);
  }

  public void add(@Nullable Object value) {
    switch (value) {
      case null -> addNull();
      case Long number -> addLong(number);
      case Double number -> addDouble(number);
      case Boolean truth -> addBoolean(truth);
      default -> {
        addBits(OBJECT, 0);
        objects()[size - 1] = value;
      }
    }
  }

  /** Adds one value so many times. */
  public void addCopies(@Nullable Object value, int count) {
    if (count == 0) {
      return;
    }
    int first = size;
    add(value);
    extend(count - 1);
    Arrays.fill(bits, first, size, bits[first]);
    if (kinds != null) {
      Arrays.fill(kinds, first, size, kinds[first]);
    }
    if (objects != null) {
      Arrays.fill(objects, first, size, objects[first]);
    }
  }

  public void addFrom(ValueColumn source, int row) {
    byte kind = source.kind(row);
    addUnboxed(kind, source.bits[row]);
    if (kind == OBJECT) {
      objects()[size - 1] = source.objects()[row];
    }
  }

  /** Adds integer rows for the caller to fill in {@link #bits()}, and returns the first one. */
  public int extend(int count) {
    int first = size;
    size += count;
    if (size > bits.length) {
      grow();
    }
    return first;
  }

  /** Drops the rows from a position on. */
  public void truncate(int newSize) {
    if (newSize == 0) {
      kinds = null;
      objects = null;
    }
    if (kinds != null) {
      Arrays.fill(kinds, newSize, size, LONG);
    }
    if (objects != null) {
      Arrays.fill(objects, newSize, size, null);
    }
    size = newSize;
  }

  /** Adds the source's rows from {@code from} up to {@code to}. */
  public void addRange(ValueColumn source, int from, int to) {
    if (source.allLongs()) {
      int first = extend(to - from);
      System.arraycopy(source.bits, from, bits, first, to - from);
    } else if (source.kinds != null
        && source.objects == null
        && from < to
        && source.kinds[from] != LONG) {
      int first = extend(to - from);
      kinds = kinds == null ? new byte[bits.length] : kinds;
      System.arraycopy(source.bits, from, bits, first, to - from);
      System.arraycopy(source.kinds, from, kinds, first, to - from);
    } else {
      for (int row = from; row < to; row++) {
        addFrom(source, row);
      }
    }
  }

  @Override
  public ValueColumn gather(int[] rows, int count) {
    ValueColumn result = new ValueColumn(count);
    if (allLongs()) {
      for (int i = 0; i < count; i++) {
        result.bits[i] = bits[rows[i]];
      }
      result.size = count;
    } else if (kinds != null && objects == null) {
      byte[] gathered = new byte[count];
      for (int i = 0; i < count; i++) {
        result.bits[i] = bits[rows[i]];
        gathered[i] = kinds[rows[i]];
      }
      result.size = count;
      result.kinds = hasOnlyLongs(gathered) ? null : gathered;
    } else {
      for (int i = 0; i < count; i++) {
        result.addFrom(this, rows[i]);
      }
    }
    return result;
  }

  public void write(ByteWriter out) {
    out.writeVarInt(size);
    out.writePackedLongs(bits, size);
    out.writeBoolean(kinds != null);
    if (kinds != null) {
      out.writeRaw(kinds, 0, size);
      for (int row = 0; objects != null && row < size; row++) {
        if (kinds[row] == OBJECT) {
          ValueCodec.write(out, objects[row]);
        }
      }
    }
  }

  public static ValueColumn read(ByteReader in) {
    int size = in.readVarInt();
    ValueColumn column = new ValueColumn(new long[size], size);
    in.readPackedLongs(column.bits, size);
    if (in.readBoolean()) {
      byte[] kinds = in.readRaw(size);
      column.kinds = kinds;
      for (int row = 0; row < size; row++) {
        if (kinds[row] == OBJECT) {
          column.objects()[row] = ValueCodec.read(in);
        }
      }
    }
    return column;
  }

  private static boolean hasOnlyLongs(byte[] kinds) {
    for (byte kind : kinds) {
      if (kind != LONG) {
        return false;
      }
    }
    return true;
  }

  private void addBits(byte kind, long value) {
    int row = extend(1);
    if (kinds == null) {
      kinds = new byte[bits.length];
    }
    kinds[row] = kind;
    bits[row] = value;
  }

  private @Nullable Object[] objects() {
    if (objects == null) {
      objects = new Object[bits.length];
    }
    return objects;
  }

  private void grow() {
    int capacity = Math.max(size, Math.max(8, bits.length * 2));
    bits = Arrays.copyOf(bits, capacity);
    if (kinds != null) {
      kinds = Arrays.copyOf(kinds, capacity);
    }
    if (objects != null) {
      objects = Arrays.copyOf(objects, capacity);
    }
  }
}
