package keystone.cli.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.blob.BlobStore;
import keystone.blob.lease.Markers;
import keystone.blob.lease.Standing;
import keystone.bulk.BulkException;
import keystone.bulk.cluster.BucketTakeover;
import keystone.cli.CommandFailure;
import keystone.directory.client.AdminClient;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.OwnerRecord;

/** Makes a bucket the given cluster's, whichever copy of that cluster has it now (B5). */
public final class HandOver {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private final Consumer<AdminCommand> directory;
  private final BlobStore blobs;
  private final OwnerRecord ownerRecord;
  private final Supplier<OwnerRecord> latest;
  private final long clusterId;

  public HandOver(AdminClient admin, BlobStore blobs) {
    this(admin.status(REPLY_TIMEOUT).join().image(), admin, blobs);
  }

  public HandOver(ClusterImage image, AdminClient admin, BlobStore blobs) {
    this(
        image.clusterId(),
        image.ownerRecord(),
        () -> admin.status(REPLY_TIMEOUT).join().image().ownerRecord(),
        command -> admin.call(command, REPLY_TIMEOUT).join(),
        blobs);
  }

  HandOver(
      long clusterId, OwnerRecord ownerRecord, Consumer<AdminCommand> directory, BlobStore blobs) {
    this(clusterId, ownerRecord, () -> ownerRecord, directory, blobs);
  }

  HandOver(
      long clusterId,
      OwnerRecord ownerRecord,
      Supplier<OwnerRecord> latest,
      Consumer<AdminCommand> directory,
      BlobStore blobs) {
    this.latest = latest;
    this.directory = directory;
    this.blobs = blobs;
    this.ownerRecord = ownerRecord;
    this.clusterId = clusterId;
  }

  /**
   * Takes the bucket from a cluster, on behalf of another that is restored in its place (K8).
   * Returns what the markers then say.
   */
  public static OwnerRecord retire(long clusterId, OwnerRecord ofHeir, BlobStore blobs) {
    return takeover(blobs, clusterId, NodeSettings.withMemory(0).bucketLease()).forHeir(ofHeir);
  }

  /**
   * Takes the bucket if it would be the cluster's, but that its directory has other addresses now.
   *
   * @return why that cannot be told yet, if so
   */
  public Optional<String> followMove() {
    OwnerRecord asHolder = ownerRecord.locatedAt(ownerRecord.holder());
    Standing standing = new Markers(new PatientStore(blobs), clusterId).judge(asHolder).join();
    Standing.Kind kind = standing.kind();
    if (kind == Standing.Kind.UNKNOWN || kind == Standing.Kind.MOSTLY_OURS) {
      return Optional.of(standing.reason());
    }
    if (standing.permitsWrites() || kind == Standing.Kind.CHOSEN) {
      run(false, Duration.ZERO);
    }
    return Optional.empty();
  }

  /**
   * Writes the markers of a later owner epoch, and then tells the directory.
   *
   * @param unmarkedToo whether to take a bucket that shows no sign of being this cluster's
   * @param notice how long the other copy may go on writing after the markers have changed
   */
  public void run(boolean unmarkedToo, Duration notice) {
    OwnerRecord taken;
    try {
      taken =
          takeover(blobs, clusterId, notice).forCopy(ownerRecord.ownerEpoch(), latest, unmarkedToo);
    } catch (BulkException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    directory.accept(new AdminCommand.TakeBucket(taken.ownerEpoch(), taken.token()));
  }

  private static BucketTakeover takeover(BlobStore blobs, long clusterId, Duration notice) {
    return new BucketTakeover(
        new PatientStore(blobs),
        clusterId,
        () -> {
          try {
            Thread.sleep(notice);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandFailure("interrupted", e);
          }
        });
  }
}
