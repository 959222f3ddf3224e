package keystone.model.read;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * How many matching rows the reader needs for each input (a vertex, or a scanned partition). A
 * scan's ordered limit is on all its partitions together. The store may return more, so the reader
 * still sorts and cuts.
 *
 * <p>The <em>stable order</em> depends only on the data. Vertices come by their unsigned hash, and
 * so by partition, and then by identity. Edges come by the vertex that they are read from, then by
 * type, outgoing before incoming, and then by id.
 *
 * @param orderBy a property such that the first rows in its ORDER BY order, and all that tie with
 *     the last of them, must be among those returned, or {@link #ANY_ORDER}
 * @param stable whether the rows of each input vertex, or of a whole scan, must come in the stable
 *     order. Under {@link #ANY_ORDER} they are then its first rows, and those past the limit may
 *     have gaps. Not for counts
 */
public record Limit(long rows, int orderBy, boolean descending, boolean stable) {
  public static final int ANY_ORDER = -2;
  public static final Limit NONE = new Limit(Long.MAX_VALUE, ANY_ORDER, false);

  /**
   * A page may be full after a few rows, though no limit says so. So a stable scan's replies start
   * at this size, and grow.
   */
  public static final int FIRST_STABLE_ROWS = 16;

  private static final int BOUNDED = 1;
  private static final int STABLE = 2;

  /** One whose rows may come in any order. */
  public Limit(long rows, int orderBy, boolean descending) {
    this(rows, orderBy, descending, false);
  }

  public boolean isBounded() {
    return rows != Long.MAX_VALUE;
  }

  /** How many rows are enough, whatever their values. */
  public long enoughRows() {
    return orderBy == ANY_ORDER ? rows : Long.MAX_VALUE;
  }

  public Limit withStable(boolean wanted) {
    return wanted == stable ? this : new Limit(rows, orderBy, descending, wanted);
  }

  public Limit unbounded() {
    return NONE.withStable(stable);
  }

  /** What it asks of one list of edges, whose stable order is that of their ids. */
  public Limit ofOneList() {
    return stable && isBounded() && orderBy == ANY_ORDER
        ? new Limit(rows, Filter.EDGE_ID, false, true)
        : this;
  }

  static Limit read(ByteReader in) {
    int flags = in.readByte();
    Limit limit =
        (flags & BOUNDED) != 0
            ? new Limit(in.readVarLong(), in.readVarInt(), in.readBoolean())
            : NONE;
    return limit.withStable((flags & STABLE) != 0);
  }

  void write(ByteWriter out) {
    out.writeByte((isBounded() ? BOUNDED : 0) | (stable ? STABLE : 0));
    if (isBounded()) {
      out.writeVarLong(rows);
      out.writeVarInt(orderBy);
      out.writeBoolean(descending);
    }
  }
}
