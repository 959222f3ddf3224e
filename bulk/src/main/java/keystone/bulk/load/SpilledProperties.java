package keystone.bulk.load;

import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.column.ValueColumn;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import keystone.store.segment.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * The end of a spilled record. Each property is a varint (token * 16 + form) and a value. Forms 1
 * to 8 are a zigzag integer of that many bytes, which unlike a varint is read without a branch.
 */
final class SpilledProperties {
  /** A value is read as eight bytes, so this many must follow the last record. */
  static final int SLACK_BYTES = Long.BYTES;

  private static final int FORM_BITS = 4;
  private static final int DOUBLE = 9;
  private static final int FALSE = 10;
  private static final int TRUE = 11;
  private static final int OBJECT = 12;

  private SpilledProperties() {}

  static void write(ByteWriter out, int[] tokens, ValueColumn[] columns, int row, int leftOut) {
    for (int i = 0; i < tokens.length; i++) {
      if (tokens[i] == leftOut) {
        continue;
      }
      ValueColumn column = columns[i];
      int head = tokens[i] << FORM_BITS;
      long bits = column.getLong(row);
      switch (column.kind(row)) {
        case ValueColumn.LONG -> {
          long zigzag = bits << 1 ^ bits >> 63;
          int unusedBytes = Long.numberOfLeadingZeros(zigzag | 1) >>> 3;
          out.writeVarInt(head | (Long.BYTES - unusedBytes));
          out.writeLong(zigzag);
          out.truncate(out.size() - unusedBytes);
        }
        case ValueColumn.DOUBLE -> {
          out.writeVarInt(head | DOUBLE);
          out.writeLong(bits);
        }
        case ValueColumn.BOOLEAN -> out.writeVarInt(head | (bits == 0 ? FALSE : TRUE));
        case ValueColumn.OBJECT -> {
          out.writeVarInt(head | OBJECT);
          ValueCodec.write(out, column.get(row));
        }
        default -> {}
      }
    }
  }

  static void write(ByteWriter out, PropertyMap row) {
    for (int i = 0; i < row.size(); i++) {
      ValueColumn value = new ValueColumn(1);
      value.add(row.valueAt(i));
      write(out, new int[] {row.keyAt(i)}, new ValueColumn[] {value}, 0, Catalog.UNKNOWN);
    }
  }

  static void writeTrue(ByteWriter out, int token) {
    out.writeVarInt(token << FORM_BITS | TRUE);
  }

  /** Gives the properties to the row or edge that the segment has just begun. */
  static void copy(byte[] bytes, int from, int to, SegmentWriter segment) {
    for (ByteReader in = new ByteReader(bytes, from, to - from); in.remaining() > 0; ) {
      int head = in.readVarInt();
      int token = head >>> FORM_BITS;
      int form = head & ((1 << FORM_BITS) - 1);
      if (form <= Long.BYTES) {
        segment.putLong(token, readInteger(in, form));
      } else if (form == DOUBLE) {
        segment.putDouble(token, in.readDouble());
      } else if (form == OBJECT) {
        segment.put(token, readObject(in));
      } else {
        segment.putBoolean(token, form == TRUE);
      }
    }
  }

  /** One property's value, or null. */
  static @Nullable Object find(byte[] bytes, int from, int to, int token) {
    for (ByteReader in = new ByteReader(bytes, from, to - from); in.remaining() > 0; ) {
      int head = in.readVarInt();
      int form = head & ((1 << FORM_BITS) - 1);
      Object value =
          switch (form) {
            case DOUBLE -> (Object) in.readDouble();
            case FALSE, TRUE -> (Object) (form == TRUE);
            case OBJECT -> readObject(in);
            default -> (Object) readInteger(in, form);
          };
      if (head >>> FORM_BITS == token) {
        return value;
      }
    }
    return null;
  }

  private static long readInteger(ByteReader in, int form) {
    long zigzag = RecordFormat.longAt(in.array(), in.skip(form)) & -1L >>> (Long.SIZE - 8 * form);
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  /** With a reader of its own, so that the caller's need not be allocated. */
  private static @Nullable Object readObject(ByteReader in) {
    ByteReader own = new ByteReader(in.array(), in.position(), in.remaining());
    Object value = ValueCodec.read(own);
    in.skip(own.position() - in.position());
    return value;
  }
}
