package keystone.wire.directory;

import java.util.List;
import keystone.model.catalog.CatalogUpdate;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a {@link ClusterImage} that changed after a base version, with its latest value.
 * The directory derives it from the image alone, so it keeps no history for clients that fall
 * behind.
 */
public record ImageDelta(
    long baseVersion,
    long version,
    long clusterId,
    List<NodeInfo> nodes,
    List<Placement> placements,
    @Nullable CatalogUpdate catalog,
    @Nullable List<KnownProxy> proxies,
    List<Long> expiredSessions,
    OwnerRecord ownerRecord,
    int level,
    long secret) {
  /**
   * The directory's snapshots hold a delta, and share this version with it. 2 added the owner
   * record, and each node's slowness. 3 holds a catalog of format 3. 4 added levels and
   * maintenance, and 5 the recent commits and history.
   */
  public static final int FORMAT = 5;

  /** Reads one that a message carries ready encoded. No bytes mean no delta. */
  public static @Nullable ImageDelta decode(byte[] bytes) {
    if (bytes.length == 0) {
      return null;
    }
    ByteReader in = new ByteReader(bytes);
    in.readLevel("the cluster");
    return read(in);
  }

  /** For {@link #decode}, at the active level, whichever message it then goes in. */
  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    out.writeLevel(level);
    write(out);
    return out.toArray();
  }

  public static ImageDelta read(ByteReader in) {
    return read(in, FORMAT);
  }

  public static ImageDelta read(ByteReader in, int format) {
    long baseVersion = in.readVarLong();
    long version = in.readVarLong();
    long clusterId = in.readLong();
    List<NodeInfo> nodes = in.readList(from -> NodeInfo.read(from, format));
    List<Placement> placements = in.readList(Placement::read);
    CatalogUpdate catalog = CatalogUpdate.read(in);
    List<KnownProxy> proxies =
        in.readOptional(from -> from.readList(one -> KnownProxy.read(one, format)));
    List<Long> expiredSessions = in.readList(ByteReader::readVarLong);
    OwnerRecord ownerRecord = format == 1 ? OwnerRecord.NONE : OwnerRecord.read(in);
    int level = format < 4 ? Level.FIRST.number() : in.readByte();
    return new ImageDelta(
        baseVersion,
        version,
        clusterId,
        nodes,
        placements,
        catalog,
        proxies,
        expiredSessions,
        ownerRecord,
        level,
        Level.THIRD.isIn(level) ? in.readLong() : 0);
  }

  public void write(ByteWriter out) {
    out.writeVarLong(baseVersion);
    out.writeVarLong(version);
    out.writeLong(clusterId);
    out.writeList(nodes, NodeInfo::write);
    out.writeList(placements, Placement::write);
    CatalogUpdate.write(catalog, out);
    out.writeOptional(proxies, (known, to) -> to.writeList(known, KnownProxy::write));
    out.writeList(expiredSessions, (session, to) -> to.writeVarLong(session));
    ownerRecord.write(out);
    out.writeByte(level);
    if (Level.THIRD.isIn(level)) {
      out.writeLong(secret);
    }
  }
}
