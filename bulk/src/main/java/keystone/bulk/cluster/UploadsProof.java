package keystone.bulk.cluster;

import java.time.Duration;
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
import keystone.blob.claim.Sealer;
import keystone.blob.claim.Seals;
import keystone.bulk.BulkException;
import keystone.directory.client.SealLink;
import keystone.model.change.Change;
import keystone.proxy.transaction.Administration;
import keystone.runtime.Loop;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.directory.Seal;
import keystone.wire.directory.SealRequest;

/**
 * Shows that a command's segments are in the cluster's bucket before they are attached, as a node
 * does for its jobs (B7, B8). The endpoint may have had another bucket for part of the time.
 */
public final class UploadsProof {
  /** It outlasts an election, and a link that other uploads fill. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration RESEND = Duration.ofMillis(100);
  private static final int READS_AT_ONCE = 64;

  private final ClusterSession session;
  private final Loop loop;
  private final long clusterId;
  private final Markers markers;

  private UploadsProof(ClusterSession session, BlobStore blobs) {
    this.session = session;
    loop = session.loop();
    clusterId = session.call(Administration::clusterId);
    markers = new Markers(blobs, clusterId).within(PATIENCE.toMillis());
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
    return CompletableFuture.supplyAsync(() -> new Asking(endpoint, seals).start(), loop)
        .thenCompose(sealed -> sealed);
  }

  /** One request for a seal. It lives on the loop. */
  private final class Asking implements Sealer.Host {
    private final int endpoint;
    private final Sealer sealer;
    private final SealLink link;

    Asking(int endpoint, Seals seals) {
      this.endpoint = endpoint;
      sealer = new Sealer(loop, seals, this, loop.random().nextLong(), PATIENCE.toNanos());
      link = new SealLink(session.network(), session.directory(), sealer::heard);
    }

    CompletableFuture<Seal> start() {
      CompletableFuture<Seal> sealed = sealer.seal();
      repeatUntil(sealed, loop.nowNanos() + PATIENCE.plus(RESEND).toNanos());
      return sealed;
    }

    private void repeatUntil(CompletableFuture<Seal> sealed, long deadlineNanos) {
      if (sealed.isDone() || loop.nowNanos() - deadlineNanos > 0) {
        link.close();
        sealed.completeExceptionally(
            new BlobException(BlobException.Kind.UNAVAILABLE, "the directory has logged no seal"));
      } else {
        sealer.ask();
        loop.schedule(RESEND.toNanos(), () -> repeatUntil(sealed, deadlineNanos));
      }
    }

    @Override
    public void send(SealRequest request) {
      link.send(request);
    }

    /** A command's proof lasts for as long as it runs. */
    @Override
    public boolean permitsWrites() {
      return true;
    }

    @Override
    public CompletableFuture<?> confirm() {
      return CompletableFuture.supplyAsync(session::claim, Thread::startVirtualThread)
          .thenCompose(claim -> markers.judgeAt(endpoint, () -> claim, Runnable::run))
          .thenAccept(found -> {
            if (!found.permitsWrites()) {
              throw new BlobException(BlobException.Kind.UNAVAILABLE, found.reason());
            }
          });
    }

    /** Only nodes are told of those. */
    @Override
    public CompletableFuture<?> requireNewest() {
      return CompletableFuture.completedFuture(true);
    }
  }
}
