package keystone.model.value;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.EncodedList;
import org.jspecify.annotations.Nullable;

/** Property values as messages, logs and segments carry them: a tag byte, then the value. */
public final class ValueCodec {
  private static final int NULL = 0;
  private static final int FALSE = 1;
  private static final int TRUE = 2;
  private static final int INTEGER = 3;
  private static final int FLOAT = 4;
  private static final int STRING = 5;
  private static final int BYTES = 6;
  private static final int LIST = 7;

  /** The tags in between are those of {@link TemporalCodec}. */
  private static final int POINT = 14;

  /**
   * A message is decoded before anything is charged for it, and a decoded list can take twenty
   * times its bytes. So a longer list stays encoded, as does any but in the last bytes of a large
   * message.
   */
  private static final int MAX_DECODED_ITEMS = 4096;

  private static final int MAX_DECODED_BYTES = 4 << 20;

  private ValueCodec() {}

  public static void write(ByteWriter out, @Nullable Object value) {
    switch (value) {
      case null -> out.writeByte(NULL);
      case Boolean truth -> out.writeByte(truth ? TRUE : FALSE);
      case Long number -> {
        out.writeByte(INTEGER);
        out.writeSignedVarLong(number);
      }
      case Double number -> {
        out.writeByte(FLOAT);
        out.writeDouble(number);
      }
      case String text -> {
        out.writeByte(STRING);
        out.writeString(text);
      }
      case byte[] bytes -> {
        out.writeByte(BYTES);
        out.writeBytes(bytes);
      }
      case EncodedList<?> list -> {
        out.writeByte(LIST);
        out.writeVarInt(list.size());
        list.writeItems(out);
      }
      case List<?> list -> {
        out.writeByte(LIST);
        out.writeVarInt(list.size());
        list.forEach(item -> write(out, item));
      }
      case Point point -> {
        out.writeByte(POINT);
        point.write(out);
      }
      default -> TemporalCodec.write(out, value);
    }
  }

  public static @Nullable Object read(ByteReader in) {
    int tag = in.readByte();
    return switch (tag) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case INTEGER -> (Object) in.readSignedVarLong();
      case FLOAT -> (Object) in.readDouble();
      case STRING -> in.readString();
      case BYTES -> in.readBytes();
      case LIST -> readList(in);
      case POINT -> Point.read(in);
      default -> TemporalCodec.read(in, tag);
    };
  }

  /** As {@link #read}, but a list stays encoded, so no value takes much over twice its bytes. */
  public static @Nullable Object readPacked(ByteReader in) {
    if (peek(in) != LIST) {
      return read(in);
    }
    in.skip(1);
    return packed(in, in.readCount());
  }

  /** Moves past a value. */
  public static void skip(ByteReader in) {
    int tag = in.readByte();
    switch (tag) {
      case NULL, FALSE, TRUE -> {}
      case INTEGER -> in.readVarLong();
      case FLOAT -> in.skip(Double.BYTES);
      case POINT -> Point.read(in);
      case STRING, BYTES -> in.skip(in.readVarInt());
      case LIST -> {
        for (int left = in.readCount(); left > 0; left--) {
          skip(in);
        }
      }
      default -> TemporalCodec.read(in, tag);
    }
  }

  /** Whether the next value is null, a boolean or a number. */
  public static boolean isPrimitive(ByteReader in) {
    return peek(in) <= FLOAT;
  }

  /** The next value's whole seconds since 1970, if it is a datetime. The input is used up. */
  public static OptionalLong epochSecond(ByteReader in) {
    return in.readByte() == TemporalCodec.DATE_TIME
        ? OptionalLong.of(in.readSignedVarLong())
        : OptionalLong.empty();
  }

  private static int peek(ByteReader in) {
    return in.remaining() == 0 ? NULL : in.array()[in.position()];
  }

  private static List<@Nullable Object> packed(ByteReader in, int size) {
    return new EncodedList<@Nullable Object>(in, size, ValueCodec::skip, ValueCodec::read);
  }

  private static List<@Nullable Object> readList(ByteReader in) {
    int size = in.readCount();
    if (size > MAX_DECODED_ITEMS || in.remaining() > MAX_DECODED_BYTES) {
      return packed(in, size);
    }
    List<@Nullable Object> list = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      list.add(read(in));
    }
    return list;
  }
}
