package keystone.bulk.backup;

import keystone.bulk.backup.FollowerBucket.Lost;
import keystone.wire.directory.Mark;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/**
 * A follower's only view of the directory, whose replies are all of one history (K17). Its methods
 * block, and any thread may call.
 */
final class FollowedHistory {
  private final FollowedCluster cluster;
  private volatile Mark seen = Mark.NONE;
  private @Nullable HistoryState vouched;

  FollowedHistory(FollowedCluster cluster) {
    this.cluster = cluster;
  }

  /** It is past every checkpoint and epoch that a reply has shown. */
  Mark seen() {
    return seen;
  }

  /** Throws if the cluster's history does not continue that of the replies before. */
  synchronized HistoryReply look() {
    while (true) {
      HistoryReply now = cluster.look();
      Mark mark = now.mark().isKnown() ? now.mark() : markOfThirdLevel(now);
      if (seen.isKnown() && mark.office() == seen.office() && mark.version() >= seen.version()) {
        seen = mark;
        vouched = now.state();
        return now;
      }
      // The reply may be of either office, so it is asked for again.
      seen = require(seen);
    }
  }

  /** Throws unless the cluster's history includes a mark. Returns where it is now. */
  Mark require(Mark mark) {
    return cluster.markAfter(mark).orElseThrow(FollowedHistory::parted);
  }

  static Lost parted() {
    return new Lost(
        "the cluster was put back to an earlier state, or that bucket follows a copy of it that has gone another way. Give the follower a new bucket.");
  }

  /** Such a reply has none, so a status gives it whenever there is something new to copy. */
  private Mark markOfThirdLevel(HistoryReply now) {
    return now.state().equals(vouched) ? seen : require(seen);
  }
}
