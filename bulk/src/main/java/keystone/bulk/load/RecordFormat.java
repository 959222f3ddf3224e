package keystone.bulk.load;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A vertex or an edge, as it is spilled. Only the import that wrote it ever reads it. The head has
 * a fixed size, so that sorting and linking decode nothing. A vertex is an edge's start alone.
 *
 * <pre>
 *  0  int32  length of the whole record
 *  4  int64  type, the start's label and the end's, 20 bits each; then which keys are text
 * 12  int64  the start's key
 * 20  int64  the end's key
 * 28  int64  {@link Origin}
 * 36         the keys that are text, then the {@link SpilledProperties}
 * </pre>
 *
 * <p>An incoming half is the edge's id as an int64, and then the same record.
 */
final class RecordFormat {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int TOKENS_AT = 4;
  private static final int KEYS_AT = 12;
  private static final int ORIGIN_AT = 28;
  private static final int TAIL_AT = 36;
  static final int TOKEN_BITS = 20;
  private static final int TOKEN_MASK = (1 << TOKEN_BITS) - 1;
  private static final int TEXT_SHIFT = 3 * TOKEN_BITS;

  /** The labels of unique constraints' entries are moved here, above those that have names. */
  private static final int FIRST_ENTRY = 1 << (TOKEN_BITS - 1);

  private static final int ENTRY_OFFSET = Unique.FIRST_ENTRY_LABEL - FIRST_ENTRY;

  /** As the type of a vertex: no other may have its key, but it is not stored itself. */
  static final int ONLY_CHECKED = 1;

  /** The two vertices of a record. */
  static final int START = 0;

  static final int END = 1;

  /** The end in a vertex's record. */
  static final VertexId NO_END = VertexId.of(0, 0);

  private RecordFormat() {}

  /** The tokens of a record whose keys are integers. */
  static long tokens(int type, int startLabel, int endLabel) {
    return type | (long) startLabel << TOKEN_BITS | (long) endLabel << (2 * TOKEN_BITS);
  }

  /** Writes the head, and returns a mark for {@link #end}. */
  static int begin(ByteWriter out, long tokens, long startKey, long endKey, long origin) {
    int mark = out.size();
    out.writeInt(0);
    out.writeLong(tokens);
    out.writeLong(startKey);
    out.writeLong(endKey);
    out.writeLong(origin);
    return mark;
  }

  /** The same for keys of any kind. */
  static int begin(ByteWriter out, int type, VertexId start, VertexId end, long origin) {
    long texts = (start.text() == null ? 0 : 1) | (end.text() == null ? 0 : 2);
    int label = UniqueEntries.isEntry(start.label()) ? start.label() - ENTRY_OFFSET : start.label();
    long tokens = tokens(type, label, end.label()) | texts << TEXT_SHIFT;
    int mark = begin(out, tokens, start.key(), end.key(), origin);
    if (start.text() != null) {
      out.writeString(start.text());
    }
    if (end.text() != null) {
      out.writeString(end.text());
    }
    return mark;
  }

  static void end(ByteWriter out, int mark) {
    out.setInt(mark, out.size() - mark);
  }

  static long longAt(byte[] bytes, int at) {
    return (long) LONG.get(bytes, at);
  }

  static int length(byte[] bytes, int record) {
    return (int) INT.get(bytes, record);
  }

  static long tokens(byte[] bytes, int record) {
    return longAt(bytes, record + TOKENS_AT);
  }

  static int type(long tokens) {
    return (int) tokens & TOKEN_MASK;
  }

  static int label(long tokens, int side) {
    int label = (int) (tokens >>> (TOKEN_BITS * (1 + side))) & TOKEN_MASK;
    return label < FIRST_ENTRY ? label : label + ENTRY_OFFSET;
  }

  static long key(byte[] bytes, int record, int side) {
    return longAt(bytes, record + KEYS_AT + side * Long.BYTES);
  }

  static @Nullable String text(byte[] bytes, int record, long tokens, int side) {
    return isText(tokens, side) ? tailFrom(bytes, record, tokens, side).readString() : null;
  }

  static Origin origin(byte[] bytes, int record) {
    return Origin.unpack(longAt(bytes, record + ORIGIN_AT));
  }

  /** Where the record's properties start. */
  static int propertiesAt(byte[] bytes, int record, long tokens) {
    return tokens >>> TEXT_SHIFT == 0
        ? record + TAIL_AT
        : tailFrom(bytes, record, tokens, END + 1).position();
  }

  private static boolean isText(long tokens, int side) {
    return (tokens >>> (TEXT_SHIFT + side) & 1) != 0;
  }

  private static ByteReader tailFrom(byte[] bytes, int record, long tokens, int side) {
    ByteReader tail = new ByteReader(bytes, record + TAIL_AT, length(bytes, record) - TAIL_AT);
    for (int earlier = START; earlier < side; earlier++) {
      if (isText(tokens, earlier)) {
        tail.skip(tail.readVarInt());
      }
    }
    return tail;
  }
}
