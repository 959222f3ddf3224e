package keystone.bulk.cluster;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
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

  /** Others' uploads may fill the link, so a reading has as long again as has passed, plus this. */
  private static final Duration FIRST_READING = Duration.ofSeconds(4);

  private static final Duration GAP = Duration.ofMillis(100);

  private BucketProof() {}

  /** Returns once every endpoint has shown the cluster's marker, and otherwise throws. */
  public static void require(ClusterSession session, BlobStore blobs) {
    require(new Markers(blobs, session.call(Administration::clusterId)), session::claim);
  }

  static void require(Markers markers, Supplier<BucketClaim> claims) {
    long startNanos = System.nanoTime();
    OptionalLong inUseSinceNanos = OptionalLong.empty();
    while (true) {
      long askedNanos = System.nanoTime();
      BucketClaim claim = claims.get();
      Duration passed = Duration.ofNanos(askedNanos - startNanos);
      long limitMillis =
          Math.min(
              passed.plus(FIRST_READING).toMillis(),
              PATIENCE.plus(FIRST_READING).minus(passed).toMillis());
      Standing found =
          markers.within(Math.max(1, limitMillis)).judge(() -> claim, Runnable::run).join();
      if (found.permitsWrites()) {
        return;
      }
      boolean inUse = found.kind() == Standing.Kind.IN_USE;
      if (inUse && inUseSinceNanos.isEmpty()) {
        inUseSinceNanos = OptionalLong.of(System.nanoTime());
      }
      // A slow reading can span the cluster's own renewal, which then looks like a rival's.
      boolean doubtful =
          found.isProvisional()
              || (inUse
                  && (askedNanos - inUseSinceNanos.getAsLong() < PATIENCE_IF_IN_USE.toNanos()
                      || !claim.equals(claims.get())));
      if (!doubtful) {
        throw new BulkException(found.reason() + ".");
      }
      if (System.nanoTime() - startNanos >= PATIENCE.toNanos()) {
        throw new BulkException((inUse ? "the bucket answers too slowly" : found.reason()) + ".");
      }
      LockSupport.parkNanos(GAP.toNanos());
    }
  }
}
