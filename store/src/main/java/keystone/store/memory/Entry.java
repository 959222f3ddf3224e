package keystone.store.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntPredicate;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.store.column.Bits;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.segment.KeyRange;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * A movable view of one change in a {@link MemoryTable}.
 *
 * <pre>
 * state:byte kind:byte shape:short previous:int version:long key:long label:int tag:int size:int
 * session:long sequence:long [length:int utf8] payload
 * </pre>
 *
 * <p>An edge's payload is a one-row {@link Chunk}, so reads treat it just as they do a segment's. A
 * deleted edge's is its id, and a vertex's is a property map. For a patch, the tag is a mask of the
 * tokens that it touches. Only state and version ever change.
 */
public final class Entry {
  /** The offset that ends a chain. */
  public static final int NONE = 0;

  public static final int PUT = 0;
  public static final int PATCH = 1;
  public static final int SHARED_PATCH = 2;
  public static final int DELETE = 3;
  public static final int ADD_EDGE = 4;
  public static final int REPLACE_EDGE = 5;
  public static final int DELETE_EDGE = 6;

  /** An exclusive hold on whatever has the digest that is stored as the key. */
  static final int HOLD = 7;

  static final int TEXT_FLAG = 0x40;

  static final byte PENDING = 0;
  static final byte COMMITTED = 1;
  static final byte ABORTED = 2;

  static final int KIND = 1;
  static final int SHAPE = 2;
  static final int PREVIOUS = 4;
  static final int VERSION = 8;
  static final int KEY = 16;
  static final int LABEL = 24;
  static final int TAG = 28;
  static final int SIZE = 32;
  static final int SESSION = 36;
  static final int SEQUENCE = 44;
  static final int HEADER_BYTES = 52;

  private static final byte[] NO_ARENA = {};

  private byte[] arena = NO_ARENA;
  private int at;

  // If the table has swapped entries out: its own arena, and what offsets exceed places in that by.
  private @Nullable SwappedEntries swapped;
  private byte[] tableArena = NO_ARENA;
  private int tableBase;

  /** What the offset exceeds {@link #at} by. A swapped entry is seen in an arena of its own. */
  private int base;

  /** The bit that stands for a token in a patch's mask. */
  public static int maskOf(int token) {
    return 1 << (token & 31);
  }

  Entry in(byte[] newArena, int newBase, @Nullable SwappedEntries older, int offset) {
    arena = newArena;
    base = newBase;
    swapped = older;
    if (older != null) {
      tableArena = newArena;
      tableBase = newBase;
    }
    return moveTo(offset);
  }

  /** Moves to another entry of the same table. */
  public Entry moveTo(int offset) {
    if (swapped == null || offset == NONE) {
      base = 0;
    } else if (offset - tableBase >= MemoryTable.FIRST_OFFSET) {
      arena = tableArena;
      base = tableBase;
    } else {
      arena = swapped.copyOf(offset);
      base = offset - MemoryTable.FIRST_OFFSET;
    }
    at = offset - base;
    return this;
  }

  /** Moves to the next older entry of the chain. */
  public void moveBack() {
    moveTo(Bits.getInt(arena, at + PREVIOUS));
  }

  /** Whether the view is on an entry, not past the end of a chain. */
  public boolean exists() {
    return at != NONE;
  }

  public int offset() {
    return at + base;
  }

  public int kind() {
    return arena[at + KIND] & ~TEXT_FLAG;
  }

  /** Whether the entry changes a vertex's row. */
  public boolean isRow() {
    return kind() <= DELETE;
  }

  /** Whether the entry replaces a whole row, or patches any of the tokens in a mask. */
  public boolean touches(int tokenMask) {
    return kind() == PUT || kind() == DELETE || (isRow() && (tag() & tokenMask) != 0);
  }

  /**
   * Whether the entry is a write of a row that excludes all others. The row's earlier entries are
   * then its own transaction's, or were aborted, or had committed by its snapshot.
   */
  boolean isExclusiveRow() {
    return isRow() && kind() != SHARED_PATCH;
  }

  public boolean isEdge() {
    return kind() >= ADD_EDGE && kind() <= DELETE_EDGE;
  }

  /** Whether the entry adds or replaces an edge in a list of this tag. */
  public boolean writesEdgeOf(int listTag) {
    return tag() == listTag && isEdge() && kind() != DELETE_EDGE;
  }

  public int tag() {
    return Bits.getInt(arena, at + TAG);
  }

  public int label() {
    return Bits.getInt(arena, at + LABEL);
  }

  public long key() {
    return Bits.getLong(arena, at + KEY);
  }

  public @Nullable String text() {
    return hasText()
        ? new String(arena, at + HEADER_BYTES + Integer.BYTES, textBytes(), UTF_8)
        : null;
  }

  public VertexId vertex() {
    return new VertexId(label(), key(), text());
  }

  /** Chains are shared by keys whose hashes collide, so each entry has to be asked. */
  public boolean isOf(VertexKey vertex) {
    byte[] utf8 = vertex.utf8();
    if (key() != vertex.key() || label() != vertex.label() || (utf8 != null) != hasText()) {
      return false;
    }
    int start = at + HEADER_BYTES + Integer.BYTES;
    return utf8 == null || Arrays.equals(arena, start, start + textBytes(), utf8, 0, utf8.length);
  }

  /** As {@link KeyRange#place}, for its vertex's key. */
  public int placeIn(KeyRange range) {
    int start = at + HEADER_BYTES + Integer.BYTES;
    return hasText() ? range.place(arena, start, start + textBytes()) : range.place(key());
  }

  public TransactionId transaction() {
    return new TransactionId(Bits.getLong(arena, at + SESSION), Bits.getLong(arena, at + SEQUENCE));
  }

  /** The row that a put or a patch carries. */
  public PropertyMap properties() {
    return PropertyMap.readPacked(payload());
  }

  /** Whether a patch touches no other tokens than these. */
  boolean patchesOnly(IntPredicate tokens) {
    return PropertyMap.allKeysMatch(payload(), tokens);
  }

  /** The row that an added or replaced edge carries. */
  public Chunk edge(Shapes shapes, Chunk target) {
    int shape = Bits.getInt(arena, at) >> 16;
    return shape == Shapes.NONE
        ? target.wrapFramed(payload())
        : target.wrap(shapes.get(shape), 1, arena, payloadStart());
  }

  public long deletedEdgeId() {
    return Bits.getLong(arena, payloadStart());
  }

  public boolean isPending() {
    return state() == PENDING;
  }

  public boolean isAborted() {
    return state() == ABORTED;
  }

  /** The version is valid once this has returned {@link #COMMITTED}. */
  byte state() {
    byte state = arena[at];
    VarHandle.acquireFence();
    return state;
  }

  long version() {
    return Bits.getLong(arena, at + VERSION);
  }

  public int size() {
    return Bits.getInt(arena, at + SIZE);
  }

  /** Eight bytes of an array may be written in pieces, so one byte publishes the version. */
  void decide(byte state, long version) {
    Bits.setLong(arena, at + VERSION, version);
    VarHandle.releaseFence();
    arena[at] = state;
  }

  void appendTo(MemoryTable target) {
    target.append(arena, at, size());
  }

  private boolean hasText() {
    return (arena[at + KIND] & TEXT_FLAG) != 0;
  }

  private int textBytes() {
    return Bits.getInt(arena, at + HEADER_BYTES);
  }

  private int payloadStart() {
    return at + HEADER_BYTES + (hasText() ? Integer.BYTES + textBytes() : 0);
  }

  private ByteReader payload() {
    int start = payloadStart();
    return new ByteReader(arena, start, at + size() - start);
  }
}
