package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** All the listings of a kind that were committed after a version, and up to that of the reply . */
public record RecentListings(long afterVersion, List<Committed> committed) {
  /** Vouches for no version. */
  public static final RecentListings UNKNOWN = new RecentListings(Long.MAX_VALUE, List.of());

  /** A listing, and the version of the entry that held it. */
  public record Committed(long version, Listing listing) {}

  public static RecentListings read(ByteReader in) {
    return new RecentListings(
        in.readVarLong(),
        in.readList(from -> new Committed(from.readVarLong(), Listing.read(from))));
  }

  public void write(ByteWriter out) {
    out.writeVarLong(afterVersion);
    out.writeList(
        committed,
        (each, to) -> {
          to.writeVarLong(each.version);
          each.listing.write(to);
        });
  }
}
