package keystone.proxy.feed;

import java.util.Base64;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import keystone.model.value.Seal;
import keystone.query.graph.Visibility;
import keystone.runtime.Checked;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Mark;
import keystone.wire.history.FeedKey;
import org.jspecify.annotations.Nullable;

/**
 * A place in one cluster's change feed, as consumers hold it (D3). It is a {@link Checked} frame of
 * a format byte and the fields in order, in Base64. An event's place would tell of the hidden
 * changes before it, so format 2 has the key, the rank and the count at fixed widths, under a
 * {@link Seal}.
 *
 * @param ownerEpoch the bucket's
 * @param rank how many transactions of its version have had events before its own
 * @param seq how many of its transaction's events have been passed
 * @param naming as {@link #namingBy} when it was given out. An old plain cursor may lack it
 */
record Cursor(
    long clusterId,
    int ownerEpoch,
    FeedKey key,
    int rank,
    long seq,
    boolean isSealed,
    int naming,
    Anchor anchor) {
  private static final int ANY_NAMING = 0;
  private static final int PLAIN_FORMAT = 1;
  private static final int FORMAT = 2;

  /** More than the transactions that can be open at once, and so commit in one version. */
  private static final long RANKS = 1_000_000;

  /** The text of the cursor at the end of a version. */
  static String after(long version, Mark mark, ClusterImage cluster, Visibility visibility) {
    return new Cursor(
            cluster.clusterId(),
            cluster.ownerRecord().ownerEpoch(),
            FeedKey.endOf(version),
            0,
            0,
            false,
            cluster.has(Level.SECOND) ? namingBy(visibility) : ANY_NAMING,
            new Anchor.Before(mark))
        .text(sealOf(cluster));
  }

  /** Its key is not that of opaque element ids. */
  static Seal sealOf(ClusterImage cluster) {
    return new Seal(~cluster.catalog().idSecret());
  }

  static Cursor parse(String text, ClusterImage cluster, Seal seal) {
    try {
      ByteReader in = readerOf(Checked.read(new ByteReader(Base64.getUrlDecoder().decode(text))));
      int format = in.readFormat("a cursor", FORMAT);
      long clusterId = in.readLong();
      int ownerEpoch = in.readVarInt();
      if (clusterId != cluster.clusterId() || ownerEpoch != cluster.ownerRecord().ownerEpoch()) {
        throw refusal(
            "is from another cluster, or from before a restore or a takeover of the bucket");
      }
      if (format == PLAIN_FORMAT) {
        return new Cursor(
            clusterId,
            ownerEpoch,
            FeedKey.read(in),
            in.readVarInt(),
            in.readVarLong(),
            false,
            in.remaining() == 0 ? ANY_NAMING : in.readVarInt(),
            Anchor.read(in));
      }
      ByteReader place = readerOf(seal.open(in.readBytes()));
      FeedKey key =
          new FeedKey(
              place.readLong(),
              new TransactionId(place.readLong(), place.readLong()),
              place.readEnum(FeedKey.Kind.values()),
              place.readLong());
      return new Cursor(
          clusterId,
          ownerEpoch,
          key,
          place.readInt(),
          place.readLong(),
          true,
          place.readInt(),
          Anchor.read(in));
    } catch (IllegalArgumentException | FormatException _) {
      throw unknown();
    }
  }

  static KeystoneException unknown() {
    return refusal("is not one that the change feed has given out");
  }

  static KeystoneException ofOtherHistory() {
    return refusal("is from a history that a restore has discarded");
  }

  static KeystoneException refusal(String why) {
    return new KeystoneException(
        ErrorCode.INVALID_CURSOR,
        "The change identifier "
            + why
            + ". Read the graph again, and follow from db.cdc.current()");
  }

  /**
   * The cursor at a later place, whose transaction it counts. Only those with events that the user
   * may see should be counted, or gaps would tell of the others.
   */
  Cursor at(FeedKey next) {
    if (next.version() != key.version()) {
      return new Cursor(clusterId, ownerEpoch, next, 0, 0, isSealed, naming, anchor);
    }
    return next.transaction().equals(key.transaction())
        ? new Cursor(clusterId, ownerEpoch, next, rank, seq, isSealed, naming, anchor)
        : new Cursor(clusterId, ownerEpoch, next, rank + 1, 0, isSealed, naming, anchor);
  }

  Cursor pastEvent(Anchor ofEpoch, boolean sealed, Visibility visibility) {
    requireSameNaming(visibility);
    return new Cursor(
        clusterId,
        ownerEpoch,
        key,
        rank,
        seq + 1,
        sealed,
        sealed ? namingBy(visibility) : ANY_NAMING,
        ofEpoch);
  }

  /** One vertex's second label can change the ids of all vertices of its first (D12). */
  void requireSameNaming(Visibility visibility) {
    if (naming != ANY_NAMING && naming < namingBy(visibility)) {
      throw refusal(
          "is from before a second label hid a label's key from this user, which changed those vertices' ids");
    }
  }

  private static int namingBy(Visibility visibility) {
    return visibility.hidesAnything() ? 1 + visibility.keysHiddenByMarks() : ANY_NAMING;
  }

  long txId() {
    return key.version() * RANKS + rank;
  }

  String text(Seal seal) {
    ByteWriter out = new ByteWriter();
    out.writeByte(isSealed ? FORMAT : PLAIN_FORMAT);
    out.writeLong(clusterId);
    out.writeVarInt(ownerEpoch);
    if (isSealed) {
      out.writeBytes(seal.close(place()));
    } else {
      key.write(out);
      out.writeVarInt(rank);
      out.writeVarLong(seq);
      out.writeVarInt(naming);
    }
    anchor.write(out);
    ByteWriter frame = new ByteWriter();
    Checked.write(out.toArray(), frame);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(frame.toArray());
  }

  private byte[] place() {
    ByteWriter out = new ByteWriter();
    out.writeLong(key.version());
    out.writeLong(key.transaction().session());
    out.writeLong(key.transaction().sequence());
    out.writeEnum(key.kind());
    out.writeLong(key.order());
    out.writeInt(rank);
    out.writeLong(seq);
    out.writeInt(naming);
    return out.toArray();
  }

  private static ByteReader readerOf(byte @Nullable [] checked) {
    if (checked == null) {
      throw unknown();
    }
    return new ByteReader(checked);
  }
}
