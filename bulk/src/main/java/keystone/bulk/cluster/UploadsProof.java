package keystone.bulk.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Retries;
import keystone.blob.Urgency;
import keystone.blob.claim.Markers;
import keystone.blob.claim.Seals;
import keystone.bulk.BulkException;
import keystone.model.change.Change;
import keystone.proxy.transaction.Administration;
import keystone.runtime.Loop;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.directory.Seal;

/**
 * Shows that a command's segments are in the cluster's bucket before they are attached, as a node
 * does for its jobs (B7, B8). The endpoint may have had another bucket for part of the time.
 */
public final class UploadsProof {
  private static final int READS_AT_ONCE = 64;

  private final ClusterSession session;
  private final Loop loop;
  private final long clusterId;
  private final Markers markers;

  private UploadsProof(ClusterSession session, BlobStore blobs) {
    this.session = session;
    loop = session.loop();
    clusterId = session.call(Administration::clusterId);
    markers = new Markers(blobs, clusterId).within(CommandSealer.PATIENCE.toMillis());
  }

  /** Throws unless the bucket has every object of these attachments. */
  public static void require(ClusterSession session, BlobStore blobs, List<Change> attachments) {
    if (attachments.isEmpty()) {
      return;
    }
    BucketProof.require(session, blobs);
    List<SegmentRef> segments =
        attachments.stream().map(change -> SegmentRef.of((Change.AttachSegment) change)).toList();
    try {
      new UploadsProof(session, blobs).require(blobs, new Manifest(0, segments).objectSizes());
    } catch (CompletionException e) {
      throw new BulkException(
          "cannot find the uploads in the cluster's bucket, so nothing was loaded: "
              + BlobException.of(e).getMessage(),
          e);
    }
  }

  private void require(BlobStore blobs, Map<String, Long> sizes) {
    List<Endpoint> endpoints = blobs.endpoints();
    List<Runnable> lastLooks = new ArrayList<>();
    for (int at = 0; at < endpoints.size(); at++) {
      Seals seals = new Seals(loop, endpoints.get(at).store(), clusterId, at, Urgency.DURABILITY);
      Seal seal = sealOn(at, seals).join();
      lastLooks.add(() -> Retries.of(() -> seals.require(seal)).join());
    }
    sizes.entrySet().stream()
        .gather(Gatherers.windowFixed(READS_AT_ONCE))
        .map(objects ->
            objects.stream()
                .map(object ->
                    Retries.of(() ->
                        blobs.get(object.getKey(), object.getValue() - 1, 1, Urgency.DURABILITY)))
                .toList())
        .forEach(reads -> reads.forEach(CompletableFuture::join));
    lastLooks.forEach(Runnable::run);
  }

  private CompletableFuture<Seal> sealOn(int endpoint, Seals seals) {
    return CompletableFuture.supplyAsync(
            () ->
                new CommandSealer(
                        loop,
                        session.network(),
                        session.directory(),
                        seals,
                        () -> confirm(endpoint))
                    .start(),
            loop)
        .thenCompose(sealed -> sealed);
  }

  private CompletableFuture<?> confirm(int endpoint) {
    return CompletableFuture.supplyAsync(session::claim, Thread::startVirtualThread)
        .thenCompose(claim -> markers.judgeAt(endpoint, () -> claim, Runnable::run))
        .thenAccept(found -> {
          if (!found.permitsWrites()) {
            throw new BlobException(BlobException.Kind.UNAVAILABLE, found.reason());
          }
        });
  }
}
