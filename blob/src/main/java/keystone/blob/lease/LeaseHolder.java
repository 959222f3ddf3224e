package keystone.blob.lease;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.wire.directory.BucketClaim;
import keystone.wire.directory.Seal;
import keystone.wire.directory.SealRequest;

/**
 * What a {@link BucketLease} needs of its process, on the lease's loop. The defaults are those of a
 * command, to which the directory tells only the owner record.
 */
public interface LeaseHolder {
  /** The latest that the directory has given. */
  BucketClaim ownerRecord();

  /** For how long the directory has not answered. */
  long silenceNanos();

  /** Sends it to the directory's leader. It may be lost. */
  void send(SealRequest request);

  /** How many processes read the endpoints in turn, this one included. */
  default int readers() {
    return 1;
  }

  default Optional<Seal> latestBarrier(int endpoint) {
    return Optional.empty();
  }

  /** Whether it has heard of every node's newest objects, as it must before its first lease. */
  default boolean knowsNewestObjects() {
    return true;
  }

  /** Completes, on the loop, with one of the newest objects that an endpoint lacks. */
  default CompletableFuture<Optional<String>> firstMissingOfNewest(int endpoint, PacedStore store) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Is shown each upload of a barrier. */
  default void uploading(CompletableFuture<?> upload) {}
}
