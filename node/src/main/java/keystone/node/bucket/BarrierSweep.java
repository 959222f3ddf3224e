package keystone.node.bucket;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.lease.Barriers;
import keystone.blob.lease.Markers;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.NodeParts;
import keystone.wire.directory.UploadBarrier;

/**
 * On the primary of partition 0, deletes the upload barriers that were replaced a grace time ago
 * (B8). Call it on the node's loop only.
 */
final class BarrierSweep {
  private final NodeParts node;
  private final NodeAgent agent;
  private final BlobStore blobs;
  private final Markers markers;
  private final BooleanSupplier mayDelete;
  private List<UploadBarrier> ripening = List.of();
  private List<UploadBarrier> swept = List.of();
  private long ripeAtNanos;
  private boolean sweeping;

  BarrierSweep(
      NodeParts node,
      NodeAgent agent,
      BlobStore blobs,
      Markers markers,
      BooleanSupplier mayDelete) {
    this.node = node;
    this.agent = agent;
    this.blobs = blobs;
    this.markers = markers;
    this.mayDelete = mayDelete;
    ripeAtNanos = node.loop().nowNanos();
  }

  void tick() {
    long now = node.loop().nowNanos();
    if (sweeping || now - ripeAtNanos < 0) {
      return;
    }
    List<UploadBarrier> ripe = ripening;
    ripening =
        IntStream.range(0, markers.endpointCount())
            .mapToObj(agent.endpointNews()::latestBarrier)
            .flatMap(Optional::stream)
            .toList();
    ripeAtNanos = now + node.settings().deletionGrace().toNanos();
    boolean inCharge = agent.image().placement(0).primary().node() == agent.node();
    if (inCharge && !ripe.equals(swept) && mayDelete.getAsBoolean()) {
      sweeping = true;
      blobs
          .list(Barriers.prefix(agent.image().clusterId()))
          .thenComposeAsync(found -> deleteAllBefore(ripe, found), node.loop())
          .whenCompleteAsync(
              (_, failure) -> {
                sweeping = false;
                swept = failure == null ? ripe : swept;
              },
              node.loop());
    }
  }

  private CompletableFuture<Void> deleteAllBefore(List<UploadBarrier> ripe, List<BlobInfo> found) {
    return CompletableFuture.allOf(
        ripe.stream()
            .map(barrier ->
                deleteEach(
                    markers.endpoint(barrier.endpoint()).store(),
                    found.stream()
                        .map(BlobInfo::name)
                        .filter(name -> Barriers.isBefore(name, barrier))
                        .iterator()))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** One at a time is still faster than they are made. */
  private CompletableFuture<Void> deleteEach(BlobStore endpoint, Iterator<String> names) {
    if (!names.hasNext()) {
      return CompletableFuture.allOf();
    }
    return mayDelete.getAsBoolean()
        ? endpoint
            .delete(names.next())
            .thenComposeAsync(_ -> deleteEach(endpoint, names), node.loop())
        : CompletableFuture.failedFuture(new IllegalStateException("the lease has run out"));
  }
}
