package keystone.bulk.backup;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.backup.BackupFile.Source;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.model.VertexHash;
import keystone.model.catalog.RestoreFence;
import keystone.model.io.Level;
import keystone.proxy.system.Administration;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Notice;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.Mark;
import keystone.wire.history.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * Copies a checkpoint to another bucket, where it is a history of its own (K10). Objects keep their
 * names, so a run copies only what is missing or damaged, and any number of processes can share the
 * work. The plan goes first, and the description last. Its methods block.
 */
public final class BucketBackup {
  private final Source source;
  private final Cluster cluster;
  private final BlobStore own;
  private final BlobStore target;
  private final Progress progress;

  /** One process's part of the objects. */
  public record Share(int worker, int workers) {
    boolean has(String object) {
      return Math.floorMod(VertexHash.ofText(object), workers) == worker;
    }
  }

  /**
   * How the backup stands.
   *
   * @param time that of the graph, which is when the first run of its name began
   * @param missing how many objects other workers have yet to copy
   */
  public record Result(
      String checkpoint,
      long version,
      Instant time,
      long sizeBytes,
      long copiedBytes,
      long missing) {}

  /** What a backup asks of its cluster. */
  interface Cluster {
    Mark mark();

    boolean includes(Mark mark);

    /** The active format level. */
    int level();

    /** Those that have not been dropped. */
    List<Checkpoint> checkpoints();

    /** Takes one unless the name has one, and returns it once it is ready. */
    Optional<Checkpoint> take(String name);

    void drop(long version, String name);
  }

  BucketBackup(Source source, Cluster cluster, BlobStore own, BlobStore target, Progress progress) {
    this.source = source;
    this.cluster = cluster;
    this.own = own;
    this.target = target;
    this.progress = progress;
  }

  /**
   * Makes one, once the cluster is known to have its bucket.
   *
   * @param own that bucket. Both stores try failed reads again
   */
  public static BucketBackup of(
      ClusterSession session, BlobStore own, BlobStore target, Progress progress) {
    CommandLease.require(session, own);
    RestoreFence.requireLifted(session.call(Administration::catalog));
    BucketLayout layout = session.bucketLayout();
    return new BucketBackup(
        new Source(layout.clusterId(), layout.ownerEpoch()),
        new SessionCheckpoints(session),
        own,
        target,
        progress);
  }

  /**
   * Whoever finds every object there completes the backup, and then removes all but the latest few.
   *
   * @param name runs with one name make one backup. With none, the run starts a new one
   */
  public Result run(@Nullable String name, Share share, int keep) {
    String checkpoint = Description.BACKUP + Objects.requireNonNullElse(name, "");
    BucketContents contents = open();
    if (name == null) {
      // An earlier run's lacks the writes since, and nothing tells whether that run is alive.
      cluster.checkpoints().stream()
          .filter(each -> each.name().equals(checkpoint))
          .forEach(each -> cluster.drop(each.version(), checkpoint));
    } else if (contents.named(source.clusterId(), checkpoint).isPresent()) {
      Described earlier = completed(contents, checkpoint).orElseThrow(BucketBackup::overtaken);
      requirePartIn(earlier, checkpoint, share, contents);
      return finish(checkpoint, earlier, share, keep);
    }
    progress.update("Flushing", 0);
    Optional<Checkpoint> taken = cluster.take(checkpoint);
    Optional<Described> described =
        taken.flatMap(each -> Described.find(own, source.clusterId(), each));
    // Another worker may have completed it meanwhile, and dropped its checkpoint.
    Optional<Described> complete =
        name == null ? Optional.empty() : completed(new BucketContents(target), checkpoint);
    if (complete.isPresent()) {
      taken.ifPresent(each -> cluster.drop(each.version(), checkpoint));
      return finish(checkpoint, complete.get(), share, keep);
    }
    Described backup =
        described.orElseThrow(() ->
            new BulkException(
                "the cluster did not keep the checkpoint '%s'. It may have only %d named ones, and a later run without --name replaces an earlier one's."
                    .formatted(checkpoint, Checkpoint.MAX_NAMED)));
    requireUnclaimed(backup, checkpoint);
    Mark mark = cluster.mark();
    Notice plan = new Notice(mark.office(), mark.version(), backup.objects().keySet());
    Copies.await(
        target.put(HistoryLayout.planOf(backup.name()), plan.encode(), Priority.DURABILITY));
    requireNoFollower();
    return finish(checkpoint, backup, share, keep);
  }

  /**
   * Throws unless a backup that was complete before this run began still needs it (K16). Otherwise
   * the run was meant to make a new one.
   */
  private void requirePartIn(
      Described complete, String checkpoint, Share share, BucketContents contents) {
    boolean isLateWorker =
        leavesReceipt(share) ? complete.receipts().await(share, contents) : share.workers > 1;
    if (!isLateWorker
        && cluster.checkpoints().stream()
            .noneMatch(each -> each.is(complete.version(), checkpoint))) {
      throw new BulkException(
          "the bucket already has the complete backup '%s', of %s. No new one was made. Give each backup a new --name, or none."
              .formatted(checkpoint, complete.time()));
    }
  }

  private boolean leavesReceipt(Share share) {
    return share.workers > 1 && Level.THIRD.isIn(cluster.level());
  }

  /** Throws unless the cluster may add a backup to the bucket. */
  private BucketContents open() {
    if (isClaimed(Set.of())) {
      throw claimed();
    }
    requireNoFollower();
    EndpointList.prepare(target);
    BucketContents contents = new BucketContents(target);
    contents
        .series()
        .requireContinuedBy(source, cluster.mark().version(), cluster::includes, "bucket");
    return contents;
  }

  /** Each would delete what only the other needs (K17). */
  private void requireNoFollower() {
    if (!Copies.await(target.list(HistoryLayout.FOLLOWERS)).isEmpty()) {
      throw new BulkException("that bucket is for a follower's copy. Give backups another.");
    }
  }

  private Result finish(String checkpoint, Described backup, Share share, int keep) {
    long copiedBytes = copy(backup, share);
    if (leavesReceipt(share)) {
      Adoption.mark(target, backup.receipts().of(share));
    }
    BucketContents contents = new BucketContents(target);
    long missing = contents.countLacking(backup.objects());
    if (missing == 0) {
      requireUnclaimed(backup, checkpoint);
      BucketContents with = complete(backup, contents);
      requireUnclaimed(backup, checkpoint);
      cluster.drop(backup.version(), checkpoint);
      new BucketPruning(target, progress).run(cluster, source, with, backup.name(), keep);
    } else if (backup.objects().entrySet().stream()
        .anyMatch(object ->
            share.has(object.getKey()) && !contents.has(object.getKey(), object.getValue()))) {
      throw overtaken();
    }
    long sizeBytes = backup.objects().values().stream().mapToLong(size -> size).sum();
    return new Result(checkpoint, backup.version(), backup.time(), sizeBytes, copiedBytes, missing);
  }

  /** Returns how many bytes it has copied. */
  private long copy(Described backup, Share share) {
    BucketContents contents = new BucketContents(target);
    Optional<Duration> threat = BucketPruning.threatTo(contents, backup.objects().keySet());
    if (threat.isPresent() && !contents.names().contains(backup.name())) {
      throw new BulkException(
          "another run is removing objects that this backup needs. Run it again once that has ended, or in %d minutes if it was killed."
              .formatted(threat.get().toMinutes() + 1));
    }
    List<Map.Entry<String, Long>> objects =
        backup.objects().entrySet().stream().filter(object -> share.has(object.getKey())).toList();
    LongAdder copiedBytes = new LongAdder();
    try (Passage passage = new Passage()) {
      new Workers(Copies.WORKERS, progress)
          .forEach(
              "Copying",
              objects.size(),
              (_, at) -> {
                String name = objects.get(at).getKey();
                long sizeBytes = objects.get(at).getValue();
                if (contents.has(name, sizeBytes) && passage.isSound(target, name, sizeBytes)) {
                  return;
                }
                if (contents.names().contains(name)) {
                  requireSameObject(contents, name, sizeBytes);
                  progress.note("Replacing the damaged " + name);
                }
                passage.copy(own, name, sizeBytes, target, name);
                copiedBytes.add(sizeBytes);
              });
    }
    return copiedBytes.sum();
  }

  /**
   * The names that earlier releases gave have no nonce, so two copies of a cluster may repeat one.
   */
  private static void requireSameObject(BucketContents contents, String name, long sizeBytes) {
    if (!contents.has(name, sizeBytes)
        && contents.series().entries().stream()
            .anyMatch(other -> other.whole() && other.objects().contains(name))) {
      throw new BulkException(
          "the bucket holds backups of a diverged copy of this cluster. Use another.");
    }
  }

  /** Writes the description, and returns what the bucket holds with it. */
  private BucketContents complete(Described backup, BucketContents before) {
    if (before.names().contains(backup.name()) && before.series().unreadable().isEmpty()) {
      return before;
    }

    Copies.await(target.put(backup.name(), ByteBuffer.wrap(backup.bytes()), Priority.DURABILITY));
    BucketContents after = new BucketContents(target);
    // A later run may have taken this one for dead, and removed its plan.
    if (after.countLacking(backup.objects()) > 0
        || (!after.hasPlanOf(backup.name())
            && BucketPruning.threatTo(after, backup.objects().keySet()).isPresent())) {
      Copies.await(target.delete(backup.name()));
      throw overtaken();
    }
    return after;
  }

  /** The backup of that name, if the bucket has it already. */
  private Optional<Described> completed(BucketContents contents, String checkpoint) {
    return contents
        .named(source.clusterId(), checkpoint)
        .flatMap(backup -> {
          Mark mark = backup.mark();
          if (!(mark == null ? backup.source().equals(source) : cluster.includes(mark))) {
            throw new BulkException(
                "the bucket has a '%s' of another copy of this cluster. Use a new name."
                    .formatted(checkpoint));
          }
          return Copies.find(target, backup.place())
              .flatMap(object -> Described.read(target, object, checkpoint));
        });
  }

  /** A claim is for good, so the backup is given up. */
  private void requireUnclaimed(Described backup, String checkpoint) {
    if (isClaimed(backup.objects().keySet())) {
      cluster.drop(backup.version(), checkpoint);
      throw claimed();
    }
  }

  /**
   * Whether this cluster's folders, or those of some objects, are swept by a cluster that runs on
   * the bucket. After a restore in place, a graph has objects in the folders of earlier clusters.
   */
  private boolean isClaimed(Set<String> objects) {
    Set<Long> clusters = BucketLayout.clustersOf(objects);
    clusters.add(source.clusterId());
    return clusters.stream().anyMatch(each -> Copies.await(Markers.isClaimed(target, each)));
  }

  private static BulkException claimed() {
    return new BulkException(
        "that bucket is the cluster's own, or that of a cluster with which it shares objects by a restore in place. Use another.");
  }

  private static BulkException overtaken() {
    return new BulkException("another run has removed a part of this backup, so none was made.");
  }
}
