package keystone.wire.directory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * Many processes' {@link LogPosition}s, as two columns. The leader of a wide cluster takes in
 * millions a second, and an object for each cost it more than all of its other work.
 */
public final class LogEnds {
  public static final LogEnds NONE = new LogEnds(0);

  private final long[] incarnations;
  private final long[] ends;

  private LogEnds(long[] incarnations, long[] ends) {
    this.incarnations = incarnations;
    this.ends = ends;
  }

  private LogEnds(int size) {
    this(new long[size], new long[size]);
  }

  /** Takes each process once. */
  public static final class Builder {
    private final LongArrayList incarnations;
    private final LongArrayList ends;

    public Builder(int expected) {
      incarnations = new LongArrayList(expected);
      ends = new LongArrayList(expected);
    }

    public void add(int incarnation, long end) {
      incarnations.add(incarnation);
      ends.add(end);
    }

    public LogEnds build() {
      return new LogEnds(incarnations.toLongArray(), ends.toLongArray());
    }
  }

  public int size() {
    return ends.length;
  }

  public int incarnation(int index) {
    return (int) incarnations[index];
  }

  public long end(int index) {
    return ends[index];
  }

  static LogEnds readPacked(ByteReader in) {
    LogEnds read = new LogEnds(in.readCount());
    in.readPackedLongs(read.incarnations, read.size());
    in.readPackedLongs(read.ends, read.size());
    return read;
  }

  /** The form that a tick has, which is the quickest to read. */
  void writePacked(ByteWriter out) {
    out.writeVarInt(size());
    out.writePackedLongs(incarnations, size());
    out.writePackedLongs(ends, size());
  }

  public static LogEnds read(ByteReader in) {
    LogEnds read = new LogEnds(in.readCount());
    for (int i = 0; i < read.size(); i++) {
      read.incarnations[i] = in.readVarInt();
      read.ends[i] = in.readVarLong();
    }
    return read;
  }

  /** The form that the directory's log has, which is that of a list of positions. */
  public void write(ByteWriter out) {
    out.writeVarInt(size());
    for (int i = 0; i < size(); i++) {
      out.writeVarInt(incarnation(i));
      out.writeVarLong(ends[i]);
    }
  }
}
