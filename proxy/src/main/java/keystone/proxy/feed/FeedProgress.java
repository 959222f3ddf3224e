package keystone.proxy.feed;

import keystone.proxy.cluster.Snapshot;

/**
 * How far a transaction has come in the feed. Its queries go on past its version, to all that is
 * archived, and a cursor for now must not lead back before what they gave (D5).
 */
public final class FeedProgress {
  private long latestEventVersion;

  /** That of a checkpoint stays, since a copy of the checkpoint follows from there. */
  public long currentVersion(Snapshot snapshot) {
    return snapshot.isOfCheckpoint()
        ? snapshot.version()
        : Math.max(snapshot.version(), latestEventVersion);
  }

  void noteEvent(long version) {
    latestEventVersion = Math.max(latestEventVersion, version);
  }
}
