package keystone.bulk.cluster;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import keystone.blob.BlobStore;
import keystone.blob.claim.Markers;
import keystone.blob.claim.Standing;
import keystone.bulk.BulkException;
import keystone.proxy.transaction.Administration;
import keystone.wire.directory.BucketClaim;

/** Keeps a command from using a bucket that is not its cluster's (B2). */
public final class BucketProof {
  /** Long enough for a new cluster to choose its bucket, or for the store to come back. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A session hears of a renewal only with its next tick, and until then the marker is ahead. */
  private static final Duration PATIENCE_IF_IN_USE = Duration.ofSeconds(2);

  private static final Duration GAP = Duration.ofMillis(100);

  private BucketProof() {}

  /** Returns once every endpoint has shown the cluster's marker, and otherwise throws. */
  public static void require(ClusterSession session, BlobStore blobs) {
    Markers markers = new Markers(blobs, session.call(Administration::clusterId));
    long startNanos = System.nanoTime();
    while (true) {
      BucketClaim claim = session.claim();
      Standing found = markers.judge(() -> claim, Runnable::run).join();
      if (found.permitsWrites()) {
        return;
      }
      Duration patience =
          found.isProvisional()
              ? PATIENCE
              : found.kind() == Standing.Kind.IN_USE ? PATIENCE_IF_IN_USE : Duration.ZERO;
      if (System.nanoTime() - startNanos >= patience.toNanos()) {
        throw new BulkException(found.reason() + ".");
      }
      LockSupport.parkNanos(GAP.toNanos());
    }
  }
}
