package keystone.directory.client;

import keystone.wire.directory.Listing;

/** Hears of each version's listings before a session hands that version to anyone (R11, N5). */
public interface ListingListener {
  void committed(long version, Listing listing);

  /** The directory no longer knows all those between the session's last version and this one. */
  void missedSome(long version);
}
