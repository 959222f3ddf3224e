package keystone.model.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Input that ends early throws {@link FormatException}. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;
  private int level = Level.NONE;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /** Whether what is being read has the changes that a level brought. */
  public boolean has(Level gate) {
    return gate.isIn(level);
  }

  public int level() {
    return Level.required(level);
  }

  /** Sets the level of what follows, for a caller that has read it in a way of its own. */
  public void setLevel(int number) {
    level = number;
  }

  /** Reads the level of what follows, and refuses one that is later than this build's. */
  public int readLevel(String what) {
    level = readByte();
    if (level > Level.NEWEST) {
      throw new FormatException(
          "%s is at format level %d, and this build supports %s"
              .formatted(what, level, Levels.OF_THIS_BUILD));
    }
    return level;
  }

  /** A second reader of what remains, at the same level. This one does not move. */
  public ByteReader rest() {
    return atSameLevel(new ByteReader(bytes, position, remaining()));
  }

  /** The same, over a copy, which outlives the array. */
  public ByteReader copyOfRest() {
    return atSameLevel(new ByteReader(Arrays.copyOfRange(bytes, position, end)));
  }

  /** A reader of bytes that were taken from this one. */
  ByteReader atSameLevel(ByteReader other) {
    other.level = level;
    return other;
  }

  /** The backing array, in which {@link #position()} is an index. */
  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  /** Moves past some bytes, and returns where in the array they start. */
  public int skip(int count) {
    if (count < 0 || count > end - position) {
      throw endedEarly(count);
    }
    int start = position;
    position += count;
    return start;
  }

  /** Returns 0 to 255. */
  public int readByte() {
    if (position >= end) {
      throw endedEarly(1);
    }
    return bytes[position++] & 0xFF;
  }

  /** Reads a stored format's version, and refuses one that is later than this build's. */
  public int readFormat(String what, int newest) {
    int found = readByte();
    if (found < 1 || found > newest) {
      throw new FormatException(
          "%s has format version %d, and this build reads only version %d%s"
              .formatted(what, found, newest, newest > 1 ? " and earlier" : ""));
    }
    return found;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public <E extends Enum<E>> E readEnum(E[] values) {
    int ordinal = readByte();
    if (ordinal >= values.length) {
      throw new FormatException(
          "unknown " + values[0].getDeclaringClass().getSimpleName() + ": " + ordinal);
    }
    return values[ordinal];
  }

  public int readInt() {
    return (int) LittleEndian.INT.get(bytes, skip(4));
  }

  public long readLong() {
    return (long) LittleEndian.LONG.get(bytes, skip(8));
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public int readVarInt() {
    return (int) readVarLong();
  }

  public long readVarLong() {
    return position < end && bytes[position] >= 0 ? bytes[position++] : readLongerVarLong();
  }

  private long readLongerVarLong() {
    long value = 0;
    for (int at = position, shift = 0; shift < 64; at++, shift += 7) {
      if (at >= end) {
        throw endedEarly(remaining() + 1);
      }
      value |= (long) (bytes[at] & 0x7F) << shift;
      if (bytes[at] >= 0) {
        position = at + 1;
        return value;
      }
    }
    throw new FormatException("a number runs past ten bytes");
  }

  public long readSignedVarLong() {
    long zigzag = readVarLong();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  /** Reads a count of items that take at least a byte each, so that it is safe to allocate for. */
  public int readCount() {
    int count = readVarInt();
    if (count < 0 || count > remaining()) {
      throw new FormatException("a count of " + count + " with " + remaining() + " bytes left");
    }
    return count;
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    int length = readVarInt();
    return new String(bytes, skip(length), length, UTF_8);
  }

  public int[] readIntArray() {
    int[] values = new int[readCount()];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarInt();
    }
    return values;
  }

  public <T> List<T> readList(Function<ByteReader, T> reader) {
    int count = readCount();
    if (count == 0) {
      return List.of();
    }
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(reader.apply(this));
    }
    return items;
  }

  public <T> @Nullable T readOptional(Function<ByteReader, T> reader) {
    return readBoolean() ? reader.apply(this) : null;
  }

  /** Reads {@link ByteWriter#writePackedLongs} into the start of an array. */
  public void readPackedLongs(long[] target, int count) {
    if (count == 0) {
      return;
    }
    long min = readSignedVarLong();
    int width = readByte();
    if (width == 0) {
      Arrays.fill(target, 0, count, min);
      return;
    }
    if (width > 8) {
      throw new FormatException("a packed width of " + width + " bytes");
    }
    int at = skip(Math.multiplyExact(count, width));
    long mask = -1L >>> (64 - 8 * width);
    int wide = Math.min(count, Math.max(0, bytes.length - at - 8 + width) / width);
    for (int i = 0; i < wide; i++, at += width) {
      target[i] = min + ((long) LittleEndian.LONG.get(bytes, at) & mask);
    }
    for (int i = wide; i < count; i++) {
      long offset = 0;
      for (int shift = 0; shift < 8 * width; shift += 8) {
        offset |= (bytes[at++] & 0xFFL) << shift;
      }
      target[i] = min + offset;
    }
  }

  private FormatException endedEarly(int count) {
    return new FormatException("needed " + count + " bytes, but " + remaining() + " remain");
  }
}
