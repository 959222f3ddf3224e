package keystone.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of Bolt's value encoding that the load generator needs. It shares no code with the
 * proxy's, so that one mistake cannot hide in both.
 */
final class PackStream {
  static final int STRUCTURE = 0xB0;
  static final int MAP = 0xA0;
  private static final int STRING = 0x80;
  static final int LIST = 0x90;
  private static final int INT_8 = 0xC8;
  private static final int INT_16 = 0xC9;
  private static final int INT_32 = 0xCA;
  private static final int INT_64 = 0xCB;

  private PackStream() {}

  static void putInteger(ByteBuffer out, long value) {
    if (value == (int) value) {
      out.put((byte) INT_32).putInt((int) value);
    } else {
      out.put((byte) INT_64).putLong(value);
    }
  }

  static byte[] string(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length < 16) {
      return ByteBuffer.allocate(1 + bytes.length)
          .put((byte) (STRING + bytes.length))
          .put(bytes)
          .array();
    }
    ByteBuffer out = ByteBuffer.allocate(3 + bytes.length);
    return out.put((byte) 0xD1).putShort((short) bytes.length).put(bytes).array();
  }

  /** Writes a map of fewer than 16 strings. */
  static void putMap(ByteBuffer out, Map<String, String> map) {
    out.put((byte) (MAP + map.size()));
    map.forEach((key, value) -> out.put(string(key)).put(string(value)));
  }

  /** Reads a record's list of values into the reply. */
  static void getRow(ByteBuffer in, Reply reply) throws IOException {
    int columns = getSize(in, Byte.toUnsignedInt(in.get()));
    for (int column = 0; column < columns; column++) {
      int marker = Byte.toUnsignedInt(in.get(in.position()));
      if (isInteger(marker)) {
        reply.values.add(getInteger(in, Byte.toUnsignedInt(in.get())));
      } else {
        get(in);
        reply.values.add(Reply.NOT_AN_INTEGER);
      }
    }
  }

  /** Reads any value but a structure or bytes. Null and booleans come back as their names. */
  static Object get(ByteBuffer in) throws IOException {
    int marker = Byte.toUnsignedInt(in.get());
    if (isInteger(marker)) {
      return getInteger(in, marker);
    }
    return switch (marker < 0xC0 ? marker & 0xF0 : marker) {
      case 0xC0 -> "null";
      case 0xC1 -> in.getDouble();
      case 0xC2 -> "false";
      case 0xC3 -> "true";
      case STRING, 0xD0, 0xD1, 0xD2 -> {
        byte[] bytes = new byte[getSize(in, marker)];
        in.get(bytes);
        yield new String(bytes, UTF_8);
      }
      case LIST, 0xD4, 0xD5, 0xD6 -> {
        List<Object> list = new ArrayList<>();
        for (int left = getSize(in, marker); left > 0; left--) {
          list.add(get(in));
        }
        yield list;
      }
      case MAP, 0xD8, 0xD9, 0xDA -> {
        Map<Object, Object> map = new HashMap<>();
        for (int left = getSize(in, marker); left > 0; left--) {
          map.put(get(in), get(in));
        }
        yield map;
      }
      default -> throw new IOException("unexpected Bolt value 0x" + Integer.toHexString(marker));
    };
  }

  private static boolean isInteger(int marker) {
    return marker < 0x80 || marker >= 0xF0 || (marker >= INT_8 && marker <= INT_64);
  }

  private static long getInteger(ByteBuffer in, int marker) {
    return switch (marker) {
      case INT_8 -> in.get();
      case INT_16 -> in.getShort();
      case INT_32 -> in.getInt();
      case INT_64 -> in.getLong();
      default -> (byte) marker;
    };
  }

  private static int getSize(ByteBuffer in, int marker) {
    if (marker < 0xC0) {
      return marker & 0x0F;
    }
    return switch (marker & 3) {
      case 0 -> Byte.toUnsignedInt(in.get());
      case 1 -> Short.toUnsignedInt(in.getShort());
      default -> in.getInt();
    };
  }
}
