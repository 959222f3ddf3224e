package keystone.model.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growing little-endian buffer, which {@link ByteReader} reads back. For one thread. */
public final class ByteWriter {
  private static final int KEPT_BYTES = 4 << 20;

  private byte[] bytes;
  private int size;
  private int level = Level.NONE;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  /** Whether what is being written has the changes that a level brought. */
  public boolean has(Level gate) {
    return gate.isIn(level);
  }

  public int level() {
    return Level.required(level);
  }

  /** Sets the level of what follows, for a caller that stores it in a way of its own. */
  public void setLevel(int number) {
    level = number;
  }

  /** Writes the level of what follows, for {@link ByteReader#readLevel}. */
  public void writeLevel(int number) {
    writeByte(number);
    level = number;
  }

  /** For learning how large something is, at this build's own level. */
  public static ByteWriter forMeasuring() {
    ByteWriter out = new ByteWriter();
    out.level = Level.NEWEST;
    return out;
  }

  public int size() {
    return size;
  }

  /** The backing array, valid up to {@link #size()} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** A view of what has been written, valid until the next write. */
  public ByteBuffer buffer() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  /** Forgets everything after the first bytes. */
  public void truncate(int sizeBytes) {
    size = sizeBytes;
  }

  /** Forgets everything, and gives back the room that something large has taken. */
  public void clear() {
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[0];
    }
  }

  public void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeEnum(Enum<?> value) {
    writeByte(value.ordinal());
  }

  public void writeInt(int value) {
    reserve(4);
    LittleEndian.INT.set(bytes, size, value);
    size += 4;
  }

  /** Fills in an int that was written earlier, such as a length. */
  public void setInt(int position, int value) {
    LittleEndian.INT.set(bytes, position, value);
  }

  /**
   * Writes a length as {@link #writeInt} does, and then the contents that it counts. If they throw
   * or are too large, nothing is left written.
   *
   * @throws IllegalArgumentException if they take more than {@code maxBytes}
   */
  public void writeFrame(int maxBytes, Consumer<ByteWriter> contents) {
    int lengthAt = size();
    try {
      writeInt(0);
      contents.accept(this);
      int length = size() - lengthAt - Integer.BYTES;
      if (length > maxBytes) {
        throw new IllegalArgumentException(
            "a message of " + length + " bytes is too large to send");
      }
      setInt(lengthAt, length);
    } catch (RuntimeException e) {
      truncate(lengthAt);
      throw e;
    }
  }

  public void writeLong(long value) {
    reserve(8);
    LittleEndian.LONG.set(bytes, size, value);
    size += 8;
  }

  public void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  /** Seven bits a byte. Any value fits, but a negative one takes five bytes. */
  public void writeVarInt(int value) {
    writeVarLong(Integer.toUnsignedLong(value));
  }

  /** How many bytes {@link #writeVarInt} takes. */
  public static int varIntBytes(int value) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(value | 1), 7);
  }

  /** Seven bits a byte. Any value fits, but a negative one takes ten bytes. */
  public void writeVarLong(long value) {
    if (value >>> 7 == 0) {
      writeByte((int) value);
    } else {
      writeLongerVarLong(value);
    }
  }

  private void writeLongerVarLong(long value) {
    reserve(10);
    byte[] target = bytes;
    int at = size;
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      target[at++] = (byte) (rest | 0x80);
    }
    target[at] = (byte) rest;
    size = at + 1;
  }

  /** Zigzag, so that small negative values are short too. */
  public void writeSignedVarLong(long value) {
    writeVarLong(value << 1 ^ value >> 63);
  }

  /** Writes bytes with no length before them. */
  public void writeRaw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  public void writeBytes(byte[] value) {
    writeVarInt(value.length);
    writeRaw(value, 0, value.length);
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(UTF_8));
  }

  public void writeIntArray(int[] values) {
    writeVarInt(values.length);
    for (int value : values) {
      writeVarInt(value);
    }
  }

  public <T> void writeList(Collection<T> items, BiConsumer<T, ByteWriter> writer) {
    writeVarInt(items.size());
    for (T item : items) {
      writer.accept(item, this);
    }
  }

  public <T> void writeOptional(@Nullable T item, BiConsumer<T, ByteWriter> writer) {
    writeBoolean(item != null);
    if (item != null) {
      writer.accept(item, this);
    }
  }

  /**
   * Writes the first values, without their count, as a minimum and offsets of 0 to 8 bytes each.
   */
  public void writePackedLongs(long[] values, int count) {
    if (count == 0) {
      return;
    }
    long min = values[0];
    long max = min;
    for (int i = 1; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    int width = (71 - Long.numberOfLeadingZeros(max - min)) >>> 3;
    writeSignedVarLong(min);
    writeByte(width);
    if (width == 0) {
      return;
    }
    // Each store is eight bytes wide, and the next one overwrites its excess.
    reserve(Math.multiplyExact(count, width) + 8);
    byte[] target = bytes;
    int at = size;
    for (int i = 0; i < count; i++, at += width) {
      LittleEndian.LONG.set(target, at, values[i] - min);
    }
    size = at;
  }

  private void reserve(int count) {
    if (bytes.length - size < count) {
      grow(Math.addExact(size, count));
    }
  }

  private void grow(int needed) {
    // A large value is mostly followed by a few more bytes, which must not double the buffer.
    long capacity = needed > KEPT_BYTES ? needed + needed / 4L : Math.max(needed, bytes.length * 2);
    bytes = Arrays.copyOf(bytes, Math.clamp(capacity, needed, Integer.MAX_VALUE));
  }
}
