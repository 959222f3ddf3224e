package keystone.bulk.backup;

import java.util.List;
import java.util.OptionalLong;
import keystone.blob.BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.proxy.system.Administration;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;
import keystone.store.history.StoredHistory;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;

/**
 * What a restore has left in a cluster, if it died after the cluster had taken the schema (A9). Its
 * methods block.
 */
record EarlierRun(ClusterSession session, BlobStore blobs, Progress progress) {
  /**
   * Takes the last steps of a run that had attached this version of a source, and returns whether
   * there was one. It throws if the cluster holds anything else.
   */
  boolean finish(long source, long version, Runnable afterAttach) {
    if (!session.call(Administration::catalog).hasNames()) {
      return false;
    }
    BucketLayout layout = session.bucketLayout();
    HistoryLayout history = new HistoryLayout(layout.clusterId(), layout.ownerEpoch());
    String restoring = history.restoring(source, version);
    if (Copies.find(blobs, restoring).isEmpty()) {
      throw writtenTo();
    }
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
      OptionalLong attachedAt = Replay.attachedAt(history.clusterId(), manifests);
      if (attachedAt.isEmpty()) {
        requireEmpty(manifests);
        return false;
      }
      Adoption.mark(blobs, history.restoreEnded(attachedAt.getAsLong()));
    }
    afterAttach.run();
    Copies.await(blobs.delete(restoring));
    progress.note("An earlier run had loaded the graph. Whatever has been written since is kept.");
    return true;
  }

  /**
   * Throws unless the cluster has no graph, and this schema as it took it. Work that was under way
   * in the schema may have ended meanwhile, for lack of anything to do. Call it behind a fence
   * around everything.
   */
  void requireOnlySchema(Catalog taken) {
    requireEmpty(manifests());
    if (!schemaOf(session.call(Administration::catalog))
        .equals(schemaOf(taken.withoutSlicesDone()))) {
      throw new BulkException(
          "an earlier run left the cluster with the schema and no graph, and that schema has changed since. Restore into a new one.");
    }
  }

  private static List<Object> schemaOf(Catalog catalog) {
    return List.of(
        catalog.labels().names(),
        catalog.types().names(),
        catalog.properties().names(),
        catalog.keys(),
        catalog.timeProperties().stream()
            .map(time -> List.of(time.type(), time.property()))
            .toList(),
        catalog.indexes(),
        catalog.uniques(),
        catalog.locks(),
        catalog.idSecret());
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
