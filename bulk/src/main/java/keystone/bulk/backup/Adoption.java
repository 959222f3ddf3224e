package keystone.bulk.backup;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.RestoreFence;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.proxy.system.Administration;
import keystone.store.history.HistoryLayout;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.directory.SessionCommand;

/**
 * Gives a new cluster a whole graph, as an import of ready-made segments (C2). The cluster is
 * unchanged until every object is in its bucket. Then it takes the catalog, and one transaction
 * attaches the segments.
 */
final class Adoption {
  /**
   * The graph's source cannot know the ids that were given out after it, nor those of another
   * cluster that was restored from it. So a restored cluster starts from a line that rises with the
   * clock, faster than any cluster uses ids (W10).
   */
  private static final long IDS_PER_SECOND = 1 << 24;

  private static final Instant LINE_STARTS = Instant.parse("2026-01-01T00:00:00Z");

  /** A partition takes the segments that it is sent, so the change's vertex is never looked at. */
  private static final VertexId ANY_VERTEX = VertexId.of(Catalog.UNLABELLED, 0);

  private final ClusterSession session;
  private final BlobStore blobs;
  private final Instant vouched;
  private final Progress progress;

  /** Whether an {@link EarlierRun} has given the cluster the schema. */
  private final boolean hasSchema;

  private final Catalog.Fence uploading;
  private final BucketLayout layout;
  private final long nonce = new SecureRandom().nextLong();

  /**
   * One version of another cluster.
   *
   * @param isLatest whether it was chosen as the latest of a history
   * @param segments each partition's, oldest first
   */
  record Graph(
      long source,
      long version,
      boolean isLatest,
      Catalog catalog,
      long nextId,
      List<List<SegmentRef>> segments) {}

  /**
   * Checks the clocks and the bucket, and readies the cluster for uploads.
   *
   * @param taken the time of the graph
   */
  Adoption(ClusterSession session, BlobStore blobs, Instant now, Instant taken, Progress progress) {
    this.progress = progress;
    this.session = session;
    this.blobs = blobs;
    RestoreClock.requireNoLongStep(session.call(Administration::time));
    vouched = RestoreClock.vouch(now, RestoreClock.of(session), taken);
    CommandLease.require(session, blobs);
    Catalog present = session.call(Administration::catalog);
    hasSchema = present.hasNames();
    Catalog.Fence all = present.fenceOfAll(0);
    // The session's end sweeps its objects away. The fence ends with it, and so stops the attach.
    uploading = session.call(cluster -> cluster.closeNames(all.labels(), all.types()));
    layout = session.bucketLayout();
    // The cluster's own history will show it with a schema and no graph, which no later restore
    // must take for its source (A9).
    mark(blobs, historyOf(layout).restoreBegun());
  }

  private static HistoryLayout historyOf(BucketLayout layout) {
    return new HistoryLayout(layout.clusterId(), layout.ownerEpoch());
  }

  static void mark(BlobStore blobs, String name) {
    Copies.await(blobs.put(name, ByteBuffer.allocate(1), Priority.DURABILITY));
  }

  /**
   * Saves an upload that would be in vain. The directory has the last word.
   *
   * @param source such as "the backup"
   * @return the cluster's number of partitions
   */
  static int requireFit(ClusterSession session, String source, int level, int partitions) {
    int active = session.level();
    if (level > active) {
      throw new BulkException(
          "%s is at format level %d, and the cluster at %d. Make the cluster with this release, or run 'keystone admin finalize'."
              .formatted(source, level, active));
    }
    int found = session.call(Administration::partitionCount);
    if (found % partitions != 0) {
      throw new BulkException(
          "%s has %d partitions, and the cluster %d. Make a cluster with --partitions %d, or a multiple of that."
              .formatted(source, partitions, found, partitions));
    }
    return found;
  }

  /** Starts the names of what is uploaded for a partition. */
  String prefix(int partition) {
    return layout.uploadPrefix(uploading.session(), partition, nonce);
  }

  /** Once there is a schema, a sweep may have doomed what an earlier run has staged (A11). */
  Staging staging() {
    return new Staging(blobs, layout, hasSchema ? " " + nonce : "", progress);
  }

  /** The steps come between the catalog and the segments, and after those. */
  void publish(Graph graph, Runnable beforeAttach, Runnable afterAttach) {
    List<List<SegmentRef>> segments = graph.segments;
    SortedMap<Integer, List<Change>> attachments = new TreeMap<>();
    for (int partition = 0; partition < segments.size(); partition++) {
      for (SegmentRef ref : segments.get(partition)) {
        attachments
            .computeIfAbsent(partition, _ -> new ArrayList<>())
            .add(ref.attachment(ANY_VERTEX));
      }
    }
    CommandLease.confirm(
        session, blobs, attachments.values().stream().flatMap(List::stream).toList());
    EarlierRun earlier = new EarlierRun(session, blobs, graph.source, progress);
    if (hasSchema) {
      earlier.requireReplaceableBy(graph.catalog);
      // Its unfinished constraints are about to get new ids (W30).
      for (KeyUse.Build build : KeyUse.Build.partedByNewIds(graph.catalog, session.level())) {
        attachments
            .computeIfAbsent(build.revocation().partition(segments.size()), _ -> new ArrayList<>())
            .add(build.revoking(vouched.toEpochMilli()));
      }
    }
    RestoreMarks marks = earlier.marks();
    marks.add(graph.version, graph.isLatest, graph.catalog);
    Catalog.Fence everything = session.call(cluster -> adopt(graph, cluster));
    marks.versions().stream().filter(other -> other != graph.version).forEach(marks::remove);
    long version;
    try {
      beforeAttach.run();
      version = session.call(cluster -> cluster.commit(List.of(everything), attachments));
    } catch (KeystoneException e) {
      throw new BulkException(
          "the cluster took the schema, but perhaps not the graph (%s). Run the command again."
              .formatted(e.getMessage()),
          e);
    }
    mark(blobs, historyOf(layout).restoreEnded(version));
    afterAttach.run();
    session.run(cluster -> cluster.reopen(everything));
    end(session, marks, graph.version);
  }

  /** Lets clients in (A15). Until the mark has gone, another run can do that again. */
  static void end(ClusterSession session, RestoreMarks marks, long version) {
    open(session);
    marks.remove(version);
  }

  static void open(ClusterSession session) {
    Catalog.Fence fence = RestoreFence.FENCE;
    session.run(cluster ->
        cluster.change(
            new SessionCommand.OpenFence(fence.session(), fence.labels(), fence.types())));
  }

  /** Returns a fence around the whole schema. */
  private Catalog.Fence adopt(Graph graph, Administration cluster) {
    Catalog catalog = graph.catalog.restoredInto(cluster.catalog());
    long firstId = firstId(graph.nextId, vouched);
    return hasSchema
        ? cluster.adoptCatalogAgain(catalog, firstId)
        : cluster.adoptCatalog(catalog, firstId);
  }

  private static long firstId(long nextId, Instant now) {
    return Math.max(nextId, IDS_PER_SECOND * Duration.between(LINE_STARTS, now).toSeconds());
  }

  /**
   * Each partition's segments, without the files of dropped indexes, whose ids the new cluster may
   * give to others. Inline files go too, since they would swell the one transaction, and are
   * quickly made again.
   */
  static List<List<SegmentRef>> segmentsOf(List<Manifest> manifests, Catalog catalog) {
    return manifests.stream()
        .map(manifest ->
            manifest.segments().stream().map(ref -> withKeptFiles(ref, catalog)).toList())
        .toList();
  }

  static SegmentRef withKeptFiles(SegmentRef segment, Catalog catalog) {
    return segment.withIndexFiles(
        segment.indexFiles().stream()
            .filter(file -> !file.isInline() && catalog.index(file.indexId()) != null)
            .toList());
  }
}
