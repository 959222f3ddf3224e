package keystone.bulk.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.backup.BackupFile.Copy;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.proxy.system.Administration;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.SegmentRef;

/**
 * Loads a backup into a new cluster, as an import of ready-made segments (C2). The cluster is
 * unchanged until every object has been checked and uploaded. Then it takes the catalog, and one
 * transaction attaches the segments.
 */
public final class Restore {
  /**
   * The backup cannot know the ids that were given out after it, nor those of another cluster that
   * was restored from it. So a restored cluster starts from a line that rises with the clock,
   * faster than any cluster uses ids (W10).
   */
  private static final long IDS_PER_SECOND = 1 << 24;

  private static final Instant LINE_STARTS = Instant.parse("2026-01-01T00:00:00Z");
  private static final int[] NO_TYPES = {};

  /** A partition takes the segments that it is sent, so the change's vertex is never looked at. */
  private static final VertexId ANY_VERTEX = VertexId.of(Catalog.UNLABELLED, 0);

  private final Path file;
  private final BackupFile backup;
  private final Copies copies;
  private final List<Copy> all;
  private final Workers workers;

  /** Reads the description of a backup, or of a folder's latest. */
  public Restore(Path path, Progress progress) throws IOException {
    file = Series.find(path);
    backup = BackupFile.read(file);
    copies = new Copies(BackupFolder.holding(file));
    // A later backup may have replaced a copy that was corrupt when this one took it.
    Map<String, Copy> mended = backup.vetted() ? Map.of() : Series.read(copies.folder()).vetted();
    all = backup.copies().stream().map(copy -> mended.getOrDefault(copy.name(), copy)).toList();
    workers = new Workers(Copies.WORKERS, progress);
  }

  /** Reads every byte of the backup, and throws unless it is whole and holds a graph. */
  public BackupSummary check() {
    if (all.isEmpty()) {
      throw new BulkException(
          file + " holds no vertex and no edge. If the graph had any, this is not its backup.");
    }
    workers.forEach("Checking", all.size(), (_, at) -> copies.requireWhole(all.get(at), _ -> {}));
    return backup.summary(file, 0);
  }

  public BackupSummary into(
      ClusterSession session, BlobStore blobs, Instant now, boolean ignoreBackupTime) {
    requireFit(session);
    RestoreClock.requireNoLongStep(session.call(Administration::time));
    Instant vouched =
        RestoreClock.vouch(now, RestoreClock.of(session), ignoreBackupTime ? now : backup.taken());
    CommandLease.require(session, blobs);
    // The session's end sweeps its objects away. The fence ends with it, and so stops the attach.
    Catalog.Fence uploading =
        session.call(cluster -> cluster.closeNames(new int[] {Catalog.UNLABELLED}, NO_TYPES));
    BucketLayout layout = session.bucketLayout();
    long nonce = new SecureRandom().nextLong();
    Map<String, String> newNames = new HashMap<>();
    SortedMap<Integer, List<Change>> attachments =
        attachments(
            partition -> layout.uploadPrefix(uploading.session(), partition, nonce), newNames);
    List<Copy> needed = all.stream().filter(copy -> newNames.containsKey(copy.name())).toList();
    workers.forEach(
        "Uploading",
        needed.size(),
        (_, at) -> {
          Copy copy = needed.get(at);
          copies.upload(copy, blobs, Objects.requireNonNull(newNames.get(copy.name())));
        });
    CommandLease.confirm(
        session, blobs, attachments.values().stream().flatMap(List::stream).toList());
    publish(session, attachments, firstId(backup.graph().nextId(), vouched));
    return backup.summary(file, needed.stream().mapToLong(Copy::sizeBytes).sum());
  }

  /** An earlier release's common value may be a user's text, which erasure could not reach. */
  Catalog catalog() {
    return backup.graph().catalog().withoutCommonValues();
  }

  static long firstId(long nextIdOfBackup, Instant now) {
    return Math.max(
        nextIdOfBackup, IDS_PER_SECOND * Duration.between(LINE_STARTS, now).toSeconds());
  }

  /** Saves an upload that would be in vain. The directory has the last word. */
  private void requireFit(ClusterSession session) {
    int active = session.level();
    if (backup.level() > active) {
      throw new BulkException(
          "the backup is at format level %d, and the cluster at %d. Make the cluster with this release, or run 'keystone admin finalize'."
              .formatted(backup.level(), active));
    }
    int wanted = backup.graph().manifests().size();
    int found = session.call(Administration::partitionCount);
    if (found != wanted) {
      throw new BulkException(
          "the backup has %d partitions, and the cluster %d. Make a cluster with --partitions %d."
              .formatted(wanted, found, wanted));
    }
    if (session.call(Administration::catalog).hasNames()) {
      throw new BulkException("the cluster has been written to. Restore into a new one.");
    }
  }

  private void publish(
      ClusterSession session, SortedMap<Integer, List<Change>> attachments, long firstId) {
    Catalog.Fence everything = session.call(cluster -> cluster.adoptCatalog(catalog(), firstId));
    try {
      session.run(cluster -> cluster.commit(List.of(everything), attachments));
    } catch (KeystoneException e) {
      throw new BulkException(
          "the cluster took the backup's schema, but perhaps not its graph (%s). Discard that cluster, and restore into a new one."
              .formatted(e.getMessage()),
          e);
    }
    session.run(cluster -> cluster.reopen(everything));
  }

  /** Each partition's segments, oldest first, under the new names that this adds to the map. */
  private SortedMap<Integer, List<Change>> attachments(
      IntFunction<String> prefixOf, Map<String, String> names) {
    SortedMap<Integer, List<Change>> all = new TreeMap<>();
    for (int partition = 0; partition < backup.graph().manifests().size(); partition++) {
      String prefix = prefixOf.apply(partition);
      List<Change> changes =
          backup.graph().manifests().get(partition).segments().stream()
              .map(this::withoutDroppedIndexes)
              .map(
                  ref -> ref.renamed(old -> names.computeIfAbsent(old, _ -> prefix + names.size())))
              .<Change>map(ref -> ref.attachment(ANY_VERTEX))
              .toList();
      if (!changes.isEmpty()) {
        all.put(partition, changes);
      }
    }
    return all;
  }

  /**
   * The new cluster may give their ids to other indexes. Inline files go too, since they would
   * swell the one transaction, and are quickly made again.
   */
  private SegmentRef withoutDroppedIndexes(SegmentRef segment) {
    List<Index> indexes = backup.graph().catalog().indexes();
    return segment.withIndexFiles(
        segment.indexFiles().stream()
            .filter(kept -> !kept.isInline())
            .filter(kept -> indexes.stream().anyMatch(index -> index.id() == kept.indexId()))
            .toList());
  }
}
