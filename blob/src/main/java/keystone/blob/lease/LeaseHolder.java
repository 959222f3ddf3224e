package keystone.blob.lease;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.directory.UploadBarrier;

/**
 * What a {@link BucketLease} needs of its process, on the lease's loop. The defaults are those of a
 * command, to which the directory tells only the owner record.
 */
public interface LeaseHolder {
  /** The latest that the directory has given. */
  OwnerRecord ownerRecord();

  /** For how long the directory has not answered. */
  long silenceNanos();

  /** How long ago the directory told of an endpoint's latest barrier. */
  default long newsAgeNanos(int endpoint) {
    return silenceNanos();
  }

  /** Sends it to the directory's leader. It may be lost. */
  void send(BarrierRequest request);

  /** How many processes read the endpoints in turn, this one included. */
  default int readers() {
    return 1;
  }

  default Optional<UploadBarrier> latestBarrier(int endpoint) {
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
