package keystone.node.log;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Level;

/**
 * Steps through encoded log records, without decoding their bodies. Memory, the write-ahead log and
 * messages all hold the same bytes:
 *
 * <pre>varint length of the rest, varint term, byte kind, [byte level], body</pre>
 *
 * <p>The high bit of the kind says that a format level follows. Otherwise it is the first.
 */
public final class Records {
  private static final RecordKind[] KINDS = RecordKind.values();

  private static final int SHOWS_LEVEL = 0x80;

  private final ByteReader in;
  private int start;
  private int bodyStart;
  private long term;
  private int level;
  private RecordKind kind = RecordKind.NEW_TERM;

  public Records(byte[] bytes, int offset, int length) {
    this(new ByteReader(bytes, offset, length));
  }

  Records(ByteReader in) {
    this.in = in;
  }

  /** Encodes one record, at the level of its body. */
  public static void write(ByteWriter out, long term, RecordKind kind, ByteWriter body) {
    int termBytes = (Long.SIZE + 6 - Long.numberOfLeadingZeros(term | 1)) / 7;
    boolean showsLevel = body.level() != Level.FIRST.number();
    out.writeVarInt(termBytes + (showsLevel ? 2 : 1) + body.size());
    out.writeVarLong(term);
    out.writeByte(kind.ordinal() | (showsLevel ? SHOWS_LEVEL : 0));
    if (showsLevel) {
      out.writeLevel(body.level());
    }
    out.writeRaw(body.array(), 0, body.size());
  }

  /** Moves to the next record, if there is one. */
  public boolean next() {
    start = in.position();
    if (in.remaining() == 0) {
      return false;
    }
    int end = in.readVarInt() + in.position();
    term = in.readVarLong();
    int kindByte = in.readByte();
    level = kindByte < SHOWS_LEVEL ? Level.FIRST.number() : in.readLevel("a record of the log");
    int ordinal = kindByte & ~SHOWS_LEVEL;
    if (ordinal >= KINDS.length) {
      throw new FormatException("unknown kind of log record: " + ordinal);
    }
    kind = KINDS[ordinal];
    bodyStart = in.skip(end - in.position());
    return true;
  }

  public long term() {
    return term;
  }

  public RecordKind kind() {
    return kind;
  }

  public ByteReader body() {
    ByteReader body = new ByteReader(in.array(), bodyStart, end() - bodyStart);
    body.setLevel(level);
    return body;
  }

  byte[] array() {
    return in.array();
  }

  /** Where the record starts in the array. */
  public int start() {
    return start;
  }

  public int end() {
    return in.position();
  }
}
