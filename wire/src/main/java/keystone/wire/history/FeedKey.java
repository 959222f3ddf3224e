package keystone.wire.history;

import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;

/**
 * A place in the change feed, which is in the order of these fields (D3).
 *
 * @param order tells a transaction's records of one kind apart
 */
public record FeedKey(long version, TransactionId transaction, Kind kind, long order)
    implements Comparable<FeedKey> {
  // These stand for the directory's own changes, before and after the commits of a version.
  private static final TransactionId FIRST = new TransactionId(0, 0);
  private static final TransactionId LAST = new TransactionId(Long.MAX_VALUE, 0);

  public static final FeedKey PAST_ALL = endOf(Long.MAX_VALUE);

  /** In an order in which a consumer can apply them. The ordinals are stored. */
  public enum Kind {
    ORIGIN,
    VERTEX_CREATED,
    EDGE_CREATED,
    VERTEX_UPDATED,
    EDGE_UPDATED,
    EDGE_DELETED,
    VERTEX_DELETED,
    EXPIRY,
    END,
    /** No part of an event: a {@link FarEnd}. */
    FAR_END;

    public static Kind ofVertex(boolean existed, boolean exists) {
      return !existed ? VERTEX_CREATED : exists ? VERTEX_UPDATED : VERTEX_DELETED;
    }
  }

  /** Follows everything of a version. */
  public static FeedKey endOf(long version) {
    return new FeedKey(version, LAST, Kind.END, 0);
  }

  /**
   * An expiry precedes the commits of its version, which may rely on it (D8). In an epoch of the
   * first level it follows them, since a proxy of that level may have given out its cursors.
   */
  public static FeedKey ofExpiry(long version, int type, int level) {
    return new FeedKey(version, Level.SECOND.isIn(level) ? FIRST : LAST, Kind.EXPIRY, type);
  }

  /** The first of its transaction. */
  public FeedKey origin() {
    return new FeedKey(version, transaction, Kind.ORIGIN, 0);
  }

  /** The latest version that has nothing after this place. */
  public long passedVersion() {
    return kind == Kind.END ? version : version - 1;
  }

  public boolean isBefore(FeedKey other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(FeedKey other) {
    if (version != other.version) {
      return Long.compare(version, other.version);
    }
    if (!transaction.equals(other.transaction)) {
      return transaction.compareTo(other.transaction);
    }
    return kind != other.kind ? kind.compareTo(other.kind) : Long.compare(order, other.order);
  }

  public static FeedKey read(ByteReader in) {
    return new FeedKey(
        in.readVarLong(), TransactionId.read(in), in.readEnum(Kind.values()), in.readVarLong());
  }

  public void write(ByteWriter out) {
    out.writeVarLong(version);
    transaction.write(out);
    out.writeEnum(kind);
    out.writeVarLong(order);
  }
}
