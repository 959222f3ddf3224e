package keystone.bulk.backup;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.backup.FollowerBucket.Lost;
import keystone.bulk.backup.FollowerBucket.Refusal;
import keystone.bulk.backup.FollowerStanding.Lane;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import keystone.store.history.HistoryLayout;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of a cluster's history in another bucket (K17 to K19). One lane copies the archive,
 * and another copies checkpoints and prunes, so that a large checkpoint holds no epoch up. All its
 * state is in that bucket, so any number may run, and any may be killed. Its methods block.
 */
public final class Follower implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  /** After a failure, a lane pauses for this share of the time that it has been failing. */
  private static final int PAUSES_AN_OUTAGE = 8;

  private final FollowedCluster cluster;
  private final FollowedHistory history;
  private final HistoryLayout layout;
  private final Buckets buckets;
  private final Progress progress;
  private final FollowerStanding standing;
  private final ArchiveLane archive = new ArchiveLane();
  private final CheckpointLane checkpoints;
  private volatile @Nullable RuntimeException end;

  /**
   * Opens the two buckets. Each lane has stores of its own, and new ones after they have failed.
   *
   * @param address the target's, by which operators know it
   */
  public record Buckets(Supplier<BlobStore> source, Supplier<BlobStore> target, String address) {}

  /** Makes one that has not touched either bucket. */
  public Follower(FollowedCluster cluster, BucketLayout own, Buckets buckets, Progress progress) {
    this.cluster = cluster;
    this.layout = new HistoryLayout(own.clusterId(), own.ownerEpoch());
    this.buckets = buckets;
    this.progress = progress;
    history = new FollowedHistory(cluster);
    checkpoints = new CheckpointLane(new CopyAudit(cluster.loop(), progress));
    standing = new FollowerStanding(cluster, history, buckets.address(), progress);
  }

  /** Returns the cluster's layout, and throws if it cannot have a follower. */
  public static BucketLayout requireFit(ClusterSession session) {
    if (!Level.THIRD.isIn(session.level())) {
      throw new BulkException(
          "a follower needs format level 3. Run 'keystone admin finalize' first.");
    }
    return session.bucketLayout();
  }

  /** Checks both buckets, and tells the cluster of the copy, which erasure then waits for. */
  public void start() {
    disowningIfLost(() -> {
      HistoryReply now = history.look();
      requireHistory(now.state());
      FollowerStanding.requireRoom(now, buckets.address());
      var _ = archive.resume(archive.open(FollowerBucket::reserve));
      standing.report(now);
    });
  }

  /** Follows until something is wrong that no later attempt can mend, and throws that. */
  public void run() {
    List<Worker> lanes = List.of(archive, checkpoints);
    new Workers(lanes.size(), Progress.SILENT)
        .onEach(at -> {
          try {
            lanes.get(at).repeat();
          } catch (RuntimeException e) {
            end = e;
            throw e;
          }
        });
  }

  /** Does what is due in both lanes, one after the other, and throws at the first failure. */
  public void catchUp() {
    for (Worker lane : List.of(checkpoints, archive, checkpoints)) {
      disowningIfLost(() -> lane.step(history.look()));
    }
  }

  @Override
  public void close() {
    archive.close();
    checkpoints.close();
  }

  static Refusal handedOver() {
    return new Refusal(
        "the cluster has run take-bucket, so its history may have gone another way. Give its follower a new bucket.");
  }

  private static void requireHistory(HistoryState state) {
    if (state.keepsNoHistory()) {
      throw new Refusal(
          "the cluster keeps no history to follow. Give it some with 'keystone admin settings --history'.");
    }
  }

  private void disowningIfLost(Runnable work) {
    try {
      work.run();
    } catch (Lost e) {
      standing.disown(e);
      throw e;
    }
  }

  private Workers workers(Progress shown) {
    return new Workers(Copies.WORKERS, shown, this::requireNoEnd);
  }

  private void requireNoEnd() {
    RuntimeException reason = end;
    if (reason != null) {
      throw reason;
    }
  }

  /** The thread of one lane, and its stores. */
  private abstract class Worker {
    private final Lane lane;
    private @Nullable FollowerBucket bucket;
    private @Nullable HistoryReply answered;

    Worker(Lane lane) {
      this.lane = lane;
    }

    abstract void work(HistoryReply now);

    void step(HistoryReply now) {
      requireHistory(now.state());
      if (now.state().listed().stream().anyMatch(each -> each.ownerEpoch() > layout.ownerEpoch())) {
        throw handedOver();
      }
      standing.report(now);
      work(now);
      standing.troubled(lane, "");
      standing.report(now);
    }

    void repeat() {
      for (long soundAtNanos = System.nanoTime(); ; ) {
        requireNoEnd();
        answered = null;
        Duration pause = POLL;
        try {
          disowningIfLost(() -> {
            answered = history.look();
            step(answered);
          });
          soundAtNanos = System.nanoTime();
        } catch (Refusal e) {
          standing.complain(lane, e, answered);
          throw e;
        } catch (BulkException
            | BlobException
            | KeystoneException
            | FormatException
            | UncheckedIOException e) {
          standing.complain(lane, e, answered);
          // Asking the directory again costs nothing.
          if (answered != null) {
            pause = pauseAfter(e, System.nanoTime() - soundAtNanos);
          }
        }
        LockSupport.parkNanos(pause.toNanos());
      }
    }

    private Duration pauseAfter(RuntimeException failure, long failingNanos) {
      if (!(failure instanceof ArchiveCopy.Gap)) {
        close();
      }
      return Duration.ofNanos(
          Math.clamp(
              failingNanos / PAUSES_AN_OUTAGE, LEAST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos()));
    }

    FollowerBucket bucket() {
      return bucket != null ? bucket : open(FollowerBucket::reopen);
    }

    FollowerBucket open(Consumer<FollowerBucket> check) {
      FollowerBucket opened =
          new FollowerBucket(layout, buckets.source.get(), buckets.target.get());
      bucket = opened;
      check.accept(opened);
      cluster.requireOwn(opened.source());
      var _ = history.require(opened.latestMark());
      return opened;
    }

    /** Starts again from what the copy has, if it has been put back or has lost an object. */
    void requireStillThere(BlobInfo written) {
      if (!bucket().holds(written)) {
        standing.doubt("the copy has lost " + written.name() + ".");
        close();
      }
    }

    void close() {
      if (bucket != null) {
        bucket.source().close();
        bucket.target().close();
        bucket = null;
      }
    }
  }

  private final class ArchiveLane extends Worker {
    private @Nullable ArchiveCopy copy;
    private int doubtsAtResume;

    ArchiveLane() {
      super(Lane.ARCHIVE);
    }

    ArchiveCopy resume(FollowerBucket bucket) {
      if (copy == null) {
        doubtsAtResume = standing.doubts();
        ArchiveCopy found = new ArchiveCopy(bucket, workers(Progress.SILENT));
        found.requireSame(history);
        copy = found;
        standing.archived(copy.reached());
      }
      return copy;
    }

    @Override
    void work(HistoryReply now) {
      HistoryState.Archive kept = now.state().archive();

      if (doubtsAtResume < standing.doubts()) {
        close();
      }
      resume(bucket()).lastHeader(kept).ifPresent(this::requireStillThere);
      ArchiveCopy epochs = resume(bucket());
      long base = standing.base();
      // The archive of an idle cluster ends before its first checkpoint.
      boolean isIdle = epochs.reached() < kept.start() && kept.frontier() <= epochs.reached();
      if ((epochs.reached() == 0 || isIdle) && base > epochs.reached()) {
        epochs.skipTo(base);
      }
      try {
        catchUp(epochs, now);
      } catch (ArchiveCopy.Gap gap) {
        if (base <= epochs.reached()) {
          throw new ArchiveCopy.Gap(
              gap.getMessage() + " The copy will go on from a later checkpoint.");
        }
        progress.note(
            "The copy has fallen behind: %s It goes on from the checkpoint at version %d, and no time in between can be restored from it."
                .formatted(gap.getMessage(), base));
        epochs.skipTo(base);
        catchUp(epochs, now);
      }
    }

    private void catchUp(ArchiveCopy epochs, HistoryReply now) {
      standing.archived(epochs.reached());
      if (epochs.reached() > 0) {
        epochs.catchUp(
            now.state().archive(),
            reached -> {
              standing.archived(reached);
              standing.report(now);
            });
      }
    }

    @Override
    void close() {
      super.close();
      copy = null;
    }
  }

  private final class CheckpointLane extends Worker {
    private List<Checkpoint> copied = List.of();
    private List<Checkpoint> prunedFor = List.of();
    private @Nullable BlobInfo base;
    private int doubtsAtCopy;
    private boolean hasFailedAudit;
    private final CopyAudit audit;

    CheckpointLane(CopyAudit audit) {
      super(Lane.CHECKPOINTS);
      this.audit = audit;
    }

    @Override
    void work(HistoryReply now) {
      HistoryState state = now.state();
      List<Checkpoint> offered = CheckpointCopy.offered(state, layout.ownerEpoch());
      if (offered.stream().noneMatch(Checkpoint::isScheduled)) {
        return;
      }
      if (base != null && offered.equals(copied)) {
        requireStillThere(base);
      }
      int doubts = standing.doubts();
      if (!offered.equals(copied) || doubtsAtCopy < doubts) {
        base = newCopy().run(state, standing::based);
        copied = offered;
        doubtsAtCopy = doubts;
      }
      long start = state.archive().start();
      // Until then the other lane may yet upload what ends before the start.
      if ((standing.swept() < start || !offered.containsAll(prunedFor))
          && standing.archived() >= start
          && CopyPruning.isPossible(state)) {
        standing.pruned(
            start, new CopyPruning(bucket(), workers(progress), state, now.version()).run());
        prunedFor = offered;
      } else if (offered.containsAll(prunedFor)) {
        prunedFor = offered;
      }
      try {
        audit.runIfDue(newCopy(), state);
      } catch (CopyAudit.Unrestorable e) {
        standing.doubt(String.valueOf(e.getMessage()));
        // At first the other lane gets its turn to fill a gap.
        if (hasFailedAudit) {
          throw e;
        }
        hasFailedAudit = true;
        return;
      }
      hasFailedAudit = false;
      standing.settled(doubts);
    }

    private CheckpointCopy newCopy() {
      return new CheckpointCopy(history, bucket(), workers(progress), progress);
    }
  }
}
