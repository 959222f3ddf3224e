package keystone.bulk.backup;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.RestoreFence;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.system.Administration;
import keystone.query.graph.Read;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.SessionCommand;

/**
 * What a restore has left in a cluster, if it died after the cluster had taken the schema (A9). Its
 * methods block.
 */
record EarlierRun(ClusterSession session, BlobStore blobs, long source, Progress progress) {
  RestoreMarks marks() {
    BucketLayout layout = session.bucketLayout();
    return new RestoreMarks(
        blobs, new HistoryLayout(layout.clusterId(), layout.ownerEpoch()), source);
  }

  /** As the next, for a caller to whom only one version will do. */
  boolean finish(long version, Runnable afterAttach) {
    return finish(attached -> Optional.of(version).filter(_ -> attached == version), afterAttach)
        .isPresent();
  }

  /**
   * Takes the last steps of a run that had attached a version of the source, if there was one. It
   * throws if the cluster holds anything else.
   *
   * @param ifWanted gives the result for that version, or nothing if it will not do
   */
  <T> Optional<T> finish(LongFunction<Optional<T>> ifWanted, Runnable afterAttach) {
    if (!session.call(Administration::catalog).hasNames()) {
      return Optional.empty();
    }
    RestoreMarks marks = marks();
    List<Long> versions = marks.versions();
    if (versions.isEmpty()) {
      throw writtenTo();
    }
    if (!hasAttached()) {
      readyForAnotherRun();
      return Optional.empty();
    }
    Optional<T> loaded = ifWanted.apply(versions.getFirst());
    if (loaded.isEmpty()) {
      throw new BulkException(
          "an earlier run has loaded the cluster with the graph of another time. Restore into a new one.");
    }
    afterAttach.run();
    Adoption.end(session, marks, versions.getFirst());
    progress.note("An earlier run had loaded the graph.");
    return loaded;
  }

  /**
   * Opens a closed cluster that has its graph, and returns the failure for a run that finds no
   * source. That may be gone for good, and the cluster would otherwise stay closed (A15).
   */
  static RuntimeException openIfLoaded(
      ClusterSession session, BlobStore blobs, Progress progress, RuntimeException noSource) {
    boolean isLoaded =
        RestoreFence.standsIn(session.call(Administration::catalog))
            && new EarlierRun(session, blobs, 0, progress).hasAttached();
    if (!isLoaded) {
      return noSource;
    }
    Adoption.open(session);
    return new BulkException(
        noSource.getMessage()
            + "\nBut an earlier run had loaded a whole graph, and the cluster now serves that.",
        noSource);
  }

  /** Waits for the run to end, and marks its attach if it had not. */
  private boolean hasAttached() {
    HistoryLayout history = marks().history();
    CommandLease.require(session, blobs);
    progress.update("Waiting for an earlier run to end", 0);
    session.run(cluster -> {
      while (cluster.catalog().isClosed(Catalog.UNLABELLED)) {
        Fiber.sleep(NodeAgent.HEARTBEAT_NANOS);
      }
    });
    if (session.call(_ -> new StoredHistory(blobs).restoredAt(history.clusterId())).orElse(0)
        == 0) {
      List<Manifest> manifests = manifests();
      OptionalLong attachedAt = attachedAt(history.clusterId(), manifests);
      if (attachedAt.isEmpty()) {
        requireEmpty(manifests);
        return false;
      }
      Adoption.mark(blobs, history.restoreEnded(attachedAt.getAsLong()));
    }
    return true;
  }

  /**
   * Merges soon leave no segment with a restore's name. But nothing else gives a closed cluster a
   * vertex, and a later version than the attach's will do.
   */
  private OptionalLong attachedAt(long cluster, List<Manifest> manifests) {
    OptionalLong named = Replay.attachedAt(cluster, manifests);
    return named.isEmpty() && session.call(EarlierRun::isClosedWithVertex)
        ? manifests.stream().mapToLong(Manifest::version).max()
        : named;
  }

  private static boolean isClosedWithVertex(Administration cluster) {
    ReadSpec any =
        new ReadSpec.Scan(
            ReadSpec.ANY_LABEL,
            List.of(),
            new Limit(1, Limit.ANY_ORDER, false),
            Projection.VERTICES);
    return cluster.readPinned(pinned -> {
      if (!RestoreFence.standsIn(pinned.catalog())) {
        return false;
      }
      try (Read read = pinned.reader().open(any, ReadInput.NONE)) {
        return read.next() != null;
      }
    });
  }

  /** The locks that came with the schema would keep a fence out. They come again with it. */
  private void readyForAnotherRun() {
    session.run(cluster -> {
      for (CatalogLock lock : cluster.catalog().locks()) {
        if (lock.worker() == CatalogLock.NO_WORKER) {
          cluster.change(new SessionCommand.OpenVertices(lock.ticket(), lock.digests()));
        }
      }
    });
  }

  /**
   * Throws unless the cluster has no graph, and nothing in its schema that a user made and this
   * catalog would replace. Call it behind a fence around everything.
   */
  void requireReplaceableBy(Catalog next) {
    requireEmpty(manifests());
    Catalog present = session.call(Administration::catalog);
    if (!next.continues(present) || !marks().accountFor(present)) {
      throw new BulkException(
          "an earlier run left the cluster with a schema and no graph. That schema has been changed since, or is of a later time. Restore into a new one.");
    }
  }

  private List<Manifest> manifests() {
    return PinnedGraph.read(session, progress, PinnedGraph::manifests);
  }

  private static void requireEmpty(List<Manifest> manifests) {
    if (!manifests.stream().allMatch(manifest -> manifest.segments().isEmpty())) {
      throw writtenTo();
    }
  }

  private static BulkException writtenTo() {
    return new BulkException("the cluster has been written to. Restore into a new one.");
  }
}
