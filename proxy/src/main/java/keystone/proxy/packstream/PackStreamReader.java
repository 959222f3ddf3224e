package keystone.proxy.packstream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Decodes values from one whole message that a client sent.
 *
 * <p>Nothing is trusted: sizes are checked against the bytes that remain, collections grow only as
 * their items arrive, and nesting is bounded. Every fault is a {@link KeystoneException}.
 */
public final class PackStreamReader {
  /** How deep lists and maps may nest. */
  public static final int MAX_DEPTH = 100;

  private static final int MAX_PRESIZED_ITEMS = 1024;

  /** About half a millisecond of decoding. */
  private static final int VALUES_PER_PAUSE = 1 << 14;

  private final ByteBuf in;
  private final Runnable pause;
  private int depth;
  private int values;

  public PackStreamReader(ByteBuf in) {
    this(in, () -> {});
  }

  /** For a long message. The pause is run now and then, and may wait or throw. */
  public PackStreamReader(ByteBuf in, Runnable pause) {
    this.in = in;
    this.pause = pause;
  }

  /**
   * The most that the rest of the message will take once decoded. It builds and consumes nothing.
   */
  public long footprint() {
    int start = in.readerIndex();
    long bytes = 0;
    while (in.isReadable()) {
      bytes += skipMarked(readMarker());
    }
    in.readerIndex(start);
    return bytes;
  }

  /** Reads the head of a structure, and returns its number of fields. Its tag comes next. */
  public int readStructureSize() {
    int marker = readTag();
    if ((marker & 0xF0) != Marker.STRUCTURE) {
      throw malformed("expected a structure");
    }
    return marker & 0x0F;
  }

  public int readTag() {
    return need(1).readUnsignedByte();
  }

  public long readInteger() {
    if (readValue() instanceof Long number) {
      return number;
    }
    throw malformed("expected an integer");
  }

  public String readString() {
    if (readValue() instanceof String text) {
      return text;
    }
    throw malformed("expected a string");
  }

  /** Reads a message's map, which is no level of its values. Some drivers send null for none. */
  public Map<String, @Nullable Object> readMap() {
    depth--;
    Map<String, @Nullable Object> map = mapOrNull();
    depth++;
    return map;
  }

  private Map<String, @Nullable Object> mapOrNull() {
    int marker = readTag();
    if ((marker & 0xF0) == Marker.TINY_MAP) {
      return map(marker & 0x0F);
    }
    if (marker >= Marker.MAP_8 && marker <= Marker.MAP_8 + 2) {
      return map(size(marker - Marker.MAP_8));
    }
    if (marker == Marker.NULL) {
      return map(0);
    }
    throw malformed("expected a map");
  }

  public @Nullable Object readValue() {
    int marker = readMarker();
    if ((byte) marker >= Marker.MIN_TINY_INT) {
      return (long) (byte) marker;
    }
    return switch (marker & 0xF0) {
      case Marker.TINY_STRING -> string(marker & 0x0F);
      case Marker.TINY_LIST -> list(marker & 0x0F);
      case Marker.TINY_MAP -> map(marker & 0x0F);
      case Marker.STRUCTURE -> structure(marker & 0x0F);
      default -> sized(marker);
    };
  }

  /** Fails if the message goes on after its last field. */
  public void expectEnd() {
    if (in.isReadable()) {
      throw malformed(in.readableBytes() + " bytes follow the last field");
    }
  }

  static KeystoneException malformed(String why) {
    return new KeystoneException(ErrorCode.INVALID_REQUEST, "Malformed message: " + why);
  }

  private int readMarker() {
    if (++values % VALUES_PER_PAUSE == 0) {
      pause.run();
    }
    return readTag();
  }

  /** Passes over a value, or the head of one that has parts, and returns its own footprint. */
  private long skipMarked(int marker) {
    if ((byte) marker >= Marker.MIN_TINY_INT) {
      return 0;
    }
    // Text takes two bytes a character at most, and each character took at least one here.
    return switch (marker < Marker.NULL ? marker & 0xF0 : marker) {
      case Marker.TINY_STRING -> Footprint.ofText(2L * skip(marker & 0x0F));
      case Marker.TINY_LIST -> Footprint.ofList(marker & 0x0F);
      case Marker.TINY_MAP -> Footprint.ofMap(marker & 0x0F);
      case Marker.STRUCTURE -> {
        skip(1);
        yield Footprint.TEMPORAL_BYTES;
      }
      case Marker.FLOAT, Marker.INT_8, Marker.INT_16, Marker.INT_32, Marker.INT_64 -> {
        skip(marker == Marker.FLOAT ? Double.BYTES : 1 << (marker - Marker.INT_8));
        yield Footprint.NUMBER_BYTES;
      }
      case Marker.BYTES_8, Marker.BYTES_8 + 1, Marker.BYTES_8 + 2 ->
          Footprint.ofText(skip(size(marker - Marker.BYTES_8)));
      case Marker.STRING_8, Marker.STRING_8 + 1, Marker.STRING_8 + 2 ->
          Footprint.ofText(2L * skip(size(marker - Marker.STRING_8)));
      case Marker.LIST_8, Marker.LIST_8 + 1, Marker.LIST_8 + 2 ->
          Footprint.ofList(size(marker - Marker.LIST_8));
      case Marker.MAP_8, Marker.MAP_8 + 1, Marker.MAP_8 + 2 ->
          Footprint.ofMap(size(marker - Marker.MAP_8));
      default -> 0;
    };
  }

  private int skip(int count) {
    need(count).skipBytes(count);
    return count;
  }

  private @Nullable Object sized(int marker) {
    return switch (marker) {
      case Marker.NULL -> null;
      case Marker.FALSE -> (Object) false;
      case Marker.TRUE -> (Object) true;
      case Marker.FLOAT -> (Object) need(8).readDouble();
      case Marker.INT_8 -> (Object) (long) need(1).readByte();
      case Marker.INT_16 -> (Object) (long) need(2).readShort();
      case Marker.INT_32 -> (Object) (long) need(4).readInt();
      case Marker.INT_64 -> (Object) need(8).readLong();
      case Marker.BYTES_8, Marker.BYTES_8 + 1, Marker.BYTES_8 + 2 ->
          bytes(size(marker - Marker.BYTES_8));
      case Marker.STRING_8, Marker.STRING_8 + 1, Marker.STRING_8 + 2 ->
          string(size(marker - Marker.STRING_8));
      case Marker.LIST_8, Marker.LIST_8 + 1, Marker.LIST_8 + 2 ->
          list(size(marker - Marker.LIST_8));
      case Marker.MAP_8, Marker.MAP_8 + 1, Marker.MAP_8 + 2 -> map(size(marker - Marker.MAP_8));
      default -> throw malformed("unknown marker 0x" + Integer.toHexString(marker));
    };
  }

  /** Reads a size of 1, 2 or 4 bytes. Each item takes at least a byte. */
  private int size(int form) {
    int size =
        switch (form) {
          case 0 -> need(1).readUnsignedByte();
          case 1 -> need(2).readUnsignedShort();
          default -> need(4).readInt();
        };
    need(size);
    return size;
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    in.readBytes(bytes);
    return bytes;
  }

  private String string(int length) {
    int start = need(length).readerIndex();
    String text = in.readString(length, UTF_8);
    // Decoding replaces bad bytes without a word, which would merge distinct keys.
    if (text.indexOf('\uFFFD') >= 0 && !ByteBufUtil.isText(in, start, length, UTF_8)) {
      throw malformed("a string is not valid UTF-8");
    }
    return text;
  }

  private List<@Nullable Object> list(int size) {
    descend();
    List<@Nullable Object> list = new ArrayList<>(Math.min(size, MAX_PRESIZED_ITEMS));
    for (int i = 0; i < size; i++) {
      list.add(readValue());
    }
    depth--;
    return list;
  }

  private Map<String, @Nullable Object> map(int size) {
    descend();
    Map<String, @Nullable Object> map =
        LinkedHashMap.newLinkedHashMap(Math.min(size, MAX_PRESIZED_ITEMS));
    for (int i = 0; i < size; i++) {
      map.put(readString(), readValue());
    }
    depth--;
    return map;
  }

  private Object structure(int fields) {
    descend();
    int tag = readTag();
    Object value =
        PointStructures.isPoint(tag)
            ? PointStructures.read(this, tag, fields)
            : TemporalStructures.read(this, tag, fields);
    depth--;
    return value;
  }

  private void descend() {
    if (++depth > MAX_DEPTH) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "A value is nested more than " + MAX_DEPTH + " levels deep");
    }
  }

  private ByteBuf need(int count) {
    if (count < 0 || count > in.readableBytes()) {
      throw malformed("a value runs past the end of the message");
    }
    return in;
  }
}
