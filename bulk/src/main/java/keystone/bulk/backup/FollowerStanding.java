package keystone.bulk.backup;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.wire.directory.Mark;
import keystone.wire.history.FollowerReport;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.storage.BucketResidue;
import org.jspecify.annotations.Nullable;

/** What a follower's lanes tell each other, and the directory (K19). Any thread may call. */
final class FollowerStanding {
  private static final int MAX_TROUBLE_CHARS = 400;

  enum Lane {
    ARCHIVE,
    CHECKPOINTS
  }

  private final FollowedCluster cluster;
  private final FollowedHistory history;
  private final String bucket;
  private final Progress progress;
  private final Map<Lane, String> troubles = new EnumMap<>(Lane.class);
  private long archived;
  private long base;
  private long swept;
  private int doubts;
  private int settledDoubts;
  private boolean isLost;
  private BucketResidue residue = BucketResidue.NONE;
  private @Nullable FollowerReport told;
  private long toldAt;

  FollowerStanding(
      FollowedCluster cluster, FollowedHistory history, String bucket, Progress progress) {
    this.cluster = cluster;
    this.history = history;
    this.bucket = bucket;
    this.progress = progress;
  }

  static void requireRoom(HistoryReply now, String bucket) {
    if (now.follower(bucket).isEmpty() && now.followers().size() >= FollowerReport.MAX_BUCKETS) {
      throw new FollowerBucket.Refusal(
          "the cluster has %d copies already. 'keystone follow --forget' removes one."
              .formatted(now.followers().size()));
    }
  }

  /** The version from which the archive's copy goes on. */
  synchronized long archived() {
    return archived;
  }

  synchronized void archived(long version) {
    archived = version;
  }

  /** The version of the latest scheduled checkpoint that the copy is known to have, or 0. */
  synchronized long base() {
    return base;
  }

  synchronized void based(long version) {
    base = version;
  }

  /** The copy has lost something, so it counts for nothing until it has been looked through. */
  synchronized void doubt(String reason) {
    progress.note("Starting again from what the copy has, since " + reason);
    doubts++;
    archived = 0;
    swept = 0;
  }

  /** How often that has happened. Each time, both lanes start again from what the copy has. */
  synchronized int doubts() {
    return doubts;
  }

  synchronized void settled(int count) {
    settledDoubts = count;
  }

  /** Has the directory count the copy, if it knows of it, as empty and unpruned from now on. */
  synchronized void disown(FollowerBucket.Lost reason) {
    isLost = true;
    if (cluster.look().follower(bucket).isPresent()) {
      cluster.apply(
          new HistoryCommand.Follow(
              new FollowerReport(
                  bucket, 0, 0, BucketResidue.NONE, String.valueOf(reason.getMessage())),
              Mark.NONE));
    }
  }

  synchronized long swept() {
    return swept;
  }

  synchronized void pruned(long start, BucketResidue left) {
    swept = start;
    residue = left;
  }

  /** Takes nothing if the lane is getting on. */
  synchronized void troubled(Lane lane, String trouble) {
    String earlier = trouble.isEmpty() ? troubles.remove(lane) : troubles.put(lane, trouble);
    if (trouble.isEmpty() ? earlier != null && troubles.isEmpty() : !trouble.equals(earlier)) {
      progress.note(trouble.isEmpty() ? "Following again." : "Held up: " + trouble);
    }
  }

  /** Tells of a failure, and tells the directory too if that has just answered. */
  void complain(Lane lane, RuntimeException failure, @Nullable HistoryReply now) {
    String message = String.valueOf(failure.getMessage());
    troubled(lane, message.substring(0, Math.min(message.length(), MAX_TROUBLE_CHARS)));
    try {
      if (now != null) {
        report(now);
      }
    } catch (BulkException e) {
      // The next step reports it, or meets this failure itself.
    }
  }

  /**
   * Logs any news, or what another follower of this bucket has since logged something worse over.
   */
  synchronized void report(HistoryReply now) {
    if (isLost) {
      return;
    }
    FollowerReport own =
        new FollowerReport(
            bucket,
            settledDoubts < doubts ? 0 : Math.max(archived, base),
            swept,
            residue,
            troubles.values().stream().findFirst().orElse(""));
    Optional<FollowerReport> logged = now.follower(bucket);
    if (own.equals(told)
        && (now.version() < toldAt || logged.filter(other -> !isWorse(other, own)).isPresent())) {
      return;
    }
    HistoryReply after = cluster.apply(new HistoryCommand.Follow(own, history.seen()));
    requireRoom(after, bucket);
    told = own;
    toldAt = after.version();
  }

  private static boolean isWorse(FollowerReport other, FollowerReport own) {
    return own.trouble().isEmpty()
        && (other.through() < own.through()
            || other.swept() < own.swept()
            || !other.trouble().isEmpty());
  }
}
