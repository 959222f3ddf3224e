package keystone.proxy.feed;

import java.util.Base64;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.runtime.Checked;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.FeedKey;
import org.jspecify.annotations.Nullable;

/**
 * A place in one cluster's change feed, as consumers hold it (D3). It is a {@link Checked} frame of
 * a format byte and the fields in order, in Base64.
 *
 * @param ownerEpoch the bucket's, since a cluster that was put back to a snapshot uses versions
 *     again
 * @param rank how many transactions of its version precede its own
 * @param seq how many of its transaction's events have been passed
 */
record Cursor(long clusterId, int ownerEpoch, FeedKey key, int rank, long seq) {
  private static final int FORMAT = 1;

  /** More than the transactions that can be open at once, and so commit in one version. */
  private static final long RANKS = 1_000_000;

  static Cursor after(long version, ClusterImage cluster) {
    return new Cursor(
        cluster.clusterId(), cluster.ownerRecord().ownerEpoch(), FeedKey.endOf(version), 0, 0);
  }

  static Cursor parse(String text, ClusterImage cluster) {
    Cursor cursor = decode(text);
    if (cursor == null) {
      throw refusal("is not one that the change feed has given out");
    }
    if (cursor.clusterId != cluster.clusterId()
        || cursor.ownerEpoch != cluster.ownerRecord().ownerEpoch()) {
      throw refusal(
          "is from another cluster, or from before a restore or a takeover of the bucket");
    }
    return cursor;
  }

  static KeystoneException refusal(String why) {
    return new KeystoneException(
        ErrorCode.INVALID_CURSOR,
        "The change identifier "
            + why
            + ". Read the graph again, and follow from db.cdc.current()");
  }

  /** The cursor at a later record. */
  Cursor at(FeedKey next) {
    if (next.version() != key.version()) {
      return new Cursor(clusterId, ownerEpoch, next, 0, 0);
    }
    return next.transaction().equals(key.transaction())
        ? new Cursor(clusterId, ownerEpoch, next, rank, seq)
        : new Cursor(clusterId, ownerEpoch, next, rank + 1, 0);
  }

  /** Only events that the user may see are counted, or gaps would tell of the others. */
  Cursor pastEvent() {
    return new Cursor(clusterId, ownerEpoch, key, rank, seq + 1);
  }

  long txId() {
    return key.version() * RANKS + rank;
  }

  String text() {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeLong(clusterId);
    out.writeVarInt(ownerEpoch);
    key.write(out);
    out.writeVarInt(rank);
    out.writeVarLong(seq);
    ByteWriter frame = new ByteWriter();
    Checked.write(out.toArray(), frame);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(frame.toArray());
  }

  private static @Nullable Cursor decode(String text) {
    try {
      byte[] payload = Checked.read(new ByteReader(Base64.getUrlDecoder().decode(text)));
      if (payload == null) {
        return null;
      }
      ByteReader in = new ByteReader(payload);
      in.readFormat("a cursor", FORMAT);
      return new Cursor(
          in.readLong(), in.readVarInt(), FeedKey.read(in), in.readVarInt(), in.readVarLong());
    } catch (IllegalArgumentException | FormatException _) {
      return null;
    }
  }
}
