package keystone.node.history;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.lease.Markers;
import keystone.directory.client.HistoryClient;
import keystone.model.catalog.Catalog;
import keystone.model.io.Level;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;
import keystone.store.history.StoredHistory;
import keystone.store.history.Strays;
import keystone.store.manifest.Manifest;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;

/**
 * Sees to it that a cluster which was restored in place inherits every folder that its graph came
 * from (K8). Its methods block the calling fiber.
 */
final class Inheritances {
  private final HistoryClient directory;
  private final BlobStore blobs;
  private boolean isLogged;
  private boolean isWhole;

  Inheritances(HistoryClient directory, BlobStore blobs) {
    this.directory = directory;
    this.blobs = blobs;
  }

  /** A restore that is still running has its fence, and logs the inheritance itself. */
  boolean mayBeUnlogged(ClusterImage image) {
    return !isLogged && image.catalog().hasNames() && !image.catalog().isClosed(Catalog.UNLABELLED);
  }

  /**
   * Finishes a restore whose command has died after its attach. Any node may.
   *
   * @param manifests those of this node
   */
  void finishRestore(HistoryLayout layout, List<Manifest> manifests) {
    HistoryReply now = Fiber.await(directory.look());
    isLogged = !now.state().inheritance().isUnfinished();
    OptionalLong attachedAt = Replay.attachedAt(layout.clusterId(), manifests);
    if (isLogged || attachedAt.isEmpty()) {
      return;
    }
    mark(layout.restoreEnded(attachedAt.getAsLong()));
    List<Long> others =
        new StoredHistory(blobs)
            .family(layout.clusterId()).stream()
                .filter(each -> each != layout.clusterId())
                .toList();
    Fiber.await(directory.apply(new HistoryCommand.Inherit(others)));
  }

  boolean mayLackClusters(Coordinator turn) {
    return !isWhole
        && !turn.state().inheritance().clusters().isEmpty()
        && Level.SECOND.isIn(turn.image().level());
  }

  /**
   * Release 0.3.0 left out the clusters from which a backup's own cluster had been restored. The
   * record goes first, so that a later run finds those that this one has claimed.
   */
  void addForgotten(Coordinator turn, List<Manifest> manifests) {
    List<String> inUse = manifests.stream().flatMap(each -> each.objectNames().stream()).toList();
    long own = turn.image().clusterId();
    for (long cluster : new Strays(blobs, own).forgottenClusters(inUse)) {
      mark(HistoryLayout.heir(own, cluster));
    }
    List<Long> forgotten = new ArrayList<>(new StoredHistory(blobs).sourcesOf(own));
    forgotten.removeAll(turn.state().inheritance().clusters());
    for (long cluster : forgotten) {
      mark(Markers.heirsClaim(cluster));
    }
    if (!forgotten.isEmpty()) {
      turn.log(new HistoryCommand.InheritMore(forgotten));
    }
    isWhole = true;
  }

  private void mark(String name) {
    Fiber.await(blobs.put(name, ByteBuffer.allocate(1), Priority.DURABILITY));
  }
}
