package keystone.directory.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keystone.wire.directory.Listing;
import keystone.wire.directory.RecentListings;
import keystone.wire.directory.RecentListings.Committed;

/**
 * The listings of one kind in the latest entries, for proxies to catch up from (R11, N5). Snapshots
 * leave it out, since a proxy that has missed some is only slower for a while.
 */
public final class ListingLog {
  private final int maxHashes;
  private final ArrayDeque<Committed> log = new ArrayDeque<>();
  private long completeAfter;
  private long hashes;

  ListingLog(int maxHashes) {
    this.maxHashes = maxHashes;
  }

  /** Those after a version, unless the log does not reach back so far. */
  public RecentListings after(long version) {
    if (version < completeAfter) {
      return RecentListings.UNKNOWN;
    }
    List<Committed> found = new ArrayList<>(0);
    for (Committed logged : log.reversed()) {
      if (logged.version() <= version) {
        break;
      }
      found.add(logged);
    }
    return new RecentListings(version, found);
  }

  void startAfter(long version) {
    completeAfter = version;
  }

  void add(long version, Listing listing) {
    log.add(new Committed(version, listing));
    hashes += listing.weight();
    while (hashes > maxHashes) {
      Committed oldest = log.remove();
      hashes -= oldest.listing().weight();
      completeAfter = oldest.version();
    }
  }
}
