package keystone.proxy.packstream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import keystone.model.value.Point;
import keystone.query.result.ResultNode;
import keystone.query.result.ResultPath;
import keystone.query.result.ResultRelationship;
import org.jspecify.annotations.Nullable;

/** Encodes Cypher values onto the end of a buffer, each in its shortest form. */
public final class PackStreamWriter {
  private final ByteBuf out;
  private Dialect dialect = Dialect.BOLT_5;

  /** A map's key that is written often, and so is encoded once. */
  public static final class MapKey {
    private final byte[] bytes;

    public MapKey(String name) {
      ByteBuf encoded = Unpooled.buffer();
      new PackStreamWriter(encoded).writeString(name);
      bytes = ByteBufUtil.getBytes(encoded);
    }
  }

  public PackStreamWriter(ByteBuf out) {
    this.out = out;
  }

  public void speak(Dialect other) {
    dialect = other;
  }

  Dialect dialect() {
    return dialect;
  }

  public void writeValue(@Nullable Object value) {
    switch (value) {
      case null -> out.writeByte(Marker.NULL);
      case Long number -> writeInteger(number);
      case String text -> writeString(text);
      case Boolean truth -> out.writeByte(truth ? Marker.TRUE : Marker.FALSE);
      case Double number -> out.writeByte(Marker.FLOAT).writeDouble(number);
      case List<?> list -> writeList(list);
      case Map<?, ?> map -> writeMap(map);
      case byte[] bytes -> {
        writeSize(Marker.BYTES_8, bytes.length);
        out.writeBytes(bytes);
      }
      case ResultNode node -> GraphStructures.write(this, node);
      case ResultRelationship relationship -> GraphStructures.write(this, relationship);
      case ResultPath path -> GraphStructures.write(this, path);
      case Point point -> PointStructures.write(this, point);
      default -> TemporalStructures.write(this, value);
    }
  }

  public void writeInteger(long value) {
    if (value >= Marker.MIN_TINY_INT && value <= Byte.MAX_VALUE) {
      out.writeByte((int) value);
    } else if (value == (byte) value) {
      out.writeByte(Marker.INT_8).writeByte((int) value);
    } else if (value == (short) value) {
      out.writeByte(Marker.INT_16).writeShort((int) value);
    } else if (value == (int) value) {
      out.writeByte(Marker.INT_32).writeInt((int) value);
    } else {
      out.writeByte(Marker.INT_64).writeLong(value);
    }
  }

  public void writeString(String text) {
    int length = ByteBufUtil.utf8Bytes(text);
    writeHeader(Marker.TINY_STRING, Marker.STRING_8, length);
    ByteBufUtil.reserveAndWriteUtf8(out, text, length);
  }

  public void writeListHeader(int size) {
    writeHeader(Marker.TINY_LIST, Marker.LIST_8, size);
  }

  public void writeMapHeader(int size) {
    writeHeader(Marker.TINY_MAP, Marker.MAP_8, size);
  }

  public void writeStructureHeader(int tag, int fields) {
    out.writeByte(Marker.STRUCTURE | fields).writeByte(tag);
  }

  /** Writes one entry of a map whose header has been written. */
  public void writeEntry(String key, @Nullable Object value) {
    writeString(key);
    writeValue(value);
  }

  /** Starts an entry, whose value the caller writes next. */
  public PackStreamWriter writeKey(MapKey key) {
    out.writeBytes(key.bytes);
    return this;
  }

  private void writeList(List<?> list) {
    writeListHeader(list.size());
    for (Object item : list) {
      writeValue(item);
    }
  }

  private void writeMap(Map<?, ?> map) {
    writeMapHeader(map.size());
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      writeEntry((String) entry.getKey(), entry.getValue());
    }
  }

  private void writeHeader(int tinyMarker, int marker8, int size) {
    if (size < 16) {
      out.writeByte(tinyMarker | size);
    } else {
      writeSize(marker8, size);
    }
  }

  private void writeSize(int marker8, int size) {
    if (size <= 0xFF) {
      out.writeByte(marker8).writeByte(size);
    } else if (size <= 0xFFFF) {
      out.writeByte(marker8 + 1).writeShort(size);
    } else {
      out.writeByte(marker8 + 2).writeInt(size);
    }
  }
}
