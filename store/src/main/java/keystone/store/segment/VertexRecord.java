package keystone.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static keystone.model.io.ByteWriter.varIntBytes;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.column.Bits;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;

/**
 * A movable view of what one segment holds for one vertex, and a cursor over its parts.
 *
 * <pre>
 * record    = length key directoryLength entry* payload*    (numbers are varints)
 * key       = (label * 16 + n) then n bytes of an integer, or, for n = 9, a length and UTF-8
 * entry     = (2 + shape number) rows [heapLength]          one chunk of a shape in the footer
 *           | 0 tag rows payloadLength                      framed chunks
 *           | 1 tag rows payloadLength                      the groups of a long list
 * </pre>
 *
 * <p>A short list thus costs two bytes beside its packed rows, and finding it reads only the start
 * of the record. The bytes have passed their checksum, so they are not checked again.
 */
public final class VertexRecord {
  static final int FRAMED = 0;
  static final int LONG = 1;
  static final int FIRST_SHAPE = 2;
  static final int TEXT_KEY = 9;

  private static final int NO_PART = -1;
  private static final byte[] NO_DATA = {};
  private static final Shape[] NO_SHAPES = {};

  private byte[] data = NO_DATA;
  private Shape[] shapes = NO_SHAPES;
  private int position;
  private int end;
  private int head;
  private int keyStart;
  private int keyBytes;
  private int directoryStart;
  private int directoryEnd;

  private int code;
  private int tag;
  private long rows;
  private int payloadStart;
  private int payloadEnd;

  /** Encodes a record. */
  public static void write(
      VertexKey vertex, ByteWriter directory, ByteWriter payloads, ByteWriter out) {
    byte[] utf8 = vertex.utf8();
    int keyBytes =
        utf8 != null
            ? varIntBytes(utf8.length) + utf8.length
            : (Bits.width(vertex.key()) + 7) >>> 3;
    int head = vertex.label() << 4 | (utf8 != null ? TEXT_KEY : keyBytes);
    out.writeVarInt(
        varIntBytes(head)
            + keyBytes
            + varIntBytes(directory.size())
            + directory.size()
            + payloads.size());
    out.writeVarInt(head);
    if (utf8 != null) {
      out.writeBytes(utf8);
    } else {
      out.writeLong(vertex.key());
      out.truncate(out.size() - Long.BYTES + keyBytes);
    }
    out.writeVarInt(directory.size());
    out.writeRaw(directory.array(), 0, directory.size());
    out.writeRaw(payloads.array(), 0, payloads.size());
  }

  /** Copies the entries and payloads of the parts whose tags pass. */
  public void copyParts(IntPredicate tags, ByteWriter directory, ByteWriter payloads) {
    rewind();
    for (int entryStart = position; next(); entryStart = position) {
      if (tags.test(tag)) {
        directory.writeRaw(data, entryStart, position - entryStart);
        payloads.writeRaw(data, payloadStart, payloadEnd - payloadStart);
      }
    }
  }

  /** Moves to the record at an offset, before its first part. */
  public VertexRecord wrap(byte[] newData, int start, Shape[] segmentShapes) {
    data = newData;
    shapes = segmentShapes;
    position = start;
    int length = readInt();
    end = position + length;
    head = readInt();
    keyBytes = (head & 15) == TEXT_KEY ? readInt() : head & 15;
    keyStart = position;
    position += keyBytes;
    int directoryBytes = readInt();
    directoryStart = position;
    directoryEnd = position + directoryBytes;
    payloadEnd = directoryEnd;
    tag = NO_PART;
    return this;
  }

  /** Moves to a vertex's record among those that the reader has left, if it is there. */
  public boolean find(ByteReader records, VertexKey vertex, Shape[] segmentShapes) {
    for (int at = records.position(); at < records.position() + records.remaining(); at = end) {
      if (wrap(records.array(), at, segmentShapes).is(vertex)) {
        return true;
      }
    }
    return false;
  }

  /** Where the next record starts. */
  public int end() {
    return end;
  }

  public int sizeBytes() {
    return end - keyStart;
  }

  public int label() {
    return head >>> 4;
  }

  public boolean is(VertexKey vertex) {
    byte[] utf8 = vertex.utf8();
    if (label() != vertex.label() || (utf8 != null) != hasTextKey()) {
      return false;
    }
    return utf8 == null
        ? integerKey() == vertex.key()
        : Arrays.equals(data, keyStart, keyStart + keyBytes, utf8, 0, utf8.length);
  }

  public VertexKey readKey(VertexKey target) {
    if (!hasTextKey()) {
      return target.set(label(), integerKey(), null);
    }
    String text = new String(data, keyStart, keyBytes, UTF_8);
    return target.set(label(), VertexHash.ofText(text), text);
  }

  /** Moves back to before the first part. */
  public void rewind() {
    position = directoryStart;
    payloadEnd = directoryEnd;
  }

  /** Moves to the next part, if there is one. */
  public boolean next() {
    if (position >= directoryEnd) {
      return false;
    }
    payloadStart = payloadEnd;
    code = readInt();
    if (code >= FIRST_SHAPE) {
      Shape shape = shapes[code - FIRST_SHAPE];
      int count = readInt();
      tag = shape.tag();
      rows = count;
      payloadEnd += shape.packedBytes(count) + (shape.hasHeap() ? readInt() : 0);
    } else {
      tag = readInt();
      rows = readLong();
      payloadEnd += readInt();
    }
    return true;
  }

  /** Moves to the part with a tag, if there is one. */
  public boolean seek(int wantedTag) {
    rewind();
    while (next()) {
      if (tag == wantedTag) {
        return true;
      }
    }
    return false;
  }

  /** Whether the current part has this tag. */
  public boolean isAt(int wantedTag) {
    return tag == wantedTag;
  }

  /** Moves to the vertex's row or to its tombstone, if there is either. */
  public boolean seekRow() {
    rewind();
    return next() && !ListTag.isEdges(tag);
  }

  public int tag() {
    return tag;
  }

  public long rows() {
    return rows;
  }

  /** Whether the part has pages of its own. */
  public boolean isLong() {
    return code == LONG;
  }

  /** Whether the part is a run of framed chunks, to be read from {@link #payload}. */
  public boolean isFramed() {
    return code == FRAMED;
  }

  public int payloadBytes() {
    return payloadEnd - payloadStart;
  }

  public ByteReader payload() {
    return new ByteReader(data, payloadStart, payloadBytes());
  }

  /** The part's first chunk, which is its only one unless it is framed. Not for long lists. */
  public Chunk firstChunk(Chunk target) {
    return code >= FIRST_SHAPE
        ? target.wrap(shapes[code - FIRST_SHAPE], (int) rows, data, payloadStart)
        : target.wrapFramed(payload());
  }

  /** Visits each chunk of a part that is not long, through one view. */
  public void forEachChunk(Chunk view, Consumer<Chunk> visitor) {
    if (!isFramed()) {
      visitor.accept(firstChunk(view));
      return;
    }
    for (ByteReader in = payload(); in.remaining() > 0; ) {
      visitor.accept(view.wrapFramed(in));
    }
  }

  public LongList longList() {
    return LongList.read(payload());
  }

  private boolean hasTextKey() {
    return (head & 15) == TEXT_KEY;
  }

  private long integerKey() {
    return Bits.getLong(data, keyStart) & Bits.mask(keyBytes * Byte.SIZE);
  }

  private int readInt() {
    int first = data[position];
    if (first >= 0) {
      position++;
      return first;
    }
    return (int) readLong();
  }

  private long readLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = data[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
