package keystone.cli.admin;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.blob.BlobStore;
import keystone.blob.lease.Marker;
import keystone.blob.lease.Markers;
import keystone.blob.lease.Standing;
import keystone.cli.CommandFailure;
import keystone.directory.client.AdminClient;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.OwnerRecord;

/** Makes a bucket the given cluster's, whichever copy of that cluster has it now (B5). */
public final class HandOver {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_ATTEMPTS = 5;

  private final Consumer<AdminCommand> directory;
  private final BlobStore blobs;
  private final OwnerRecord ownerRecord;
  private final Supplier<OwnerRecord> latest;
  private final Markers markers;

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
    this.markers = new Markers(new PatientStore(blobs), clusterId);
  }

  /**
   * Takes the bucket from a cluster for good, on behalf of another that is restored in its place
   * (K8).
   */
  public static void retire(long clusterId, OwnerRecord ofHeir, BlobStore blobs) {
    try {
      new HandOver(clusterId, ofHeir, _ -> {}, blobs)
          .run(true, NodeSettings.withMemory(0).bucketLease());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandFailure("interrupted", e);
    }
  }

  /**
   * Takes the bucket if it would be the cluster's, but that its directory has other addresses now.
   *
   * @return why that cannot be told yet, if so
   */
  public Optional<String> followMove() throws InterruptedException {
    OwnerRecord asHolder = ownerRecord.locatedAt(ownerRecord.holder());
    Standing standing = markers.judge(asHolder).join();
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
  public void run(boolean unmarkedToo, Duration notice) throws InterruptedException {
    var _ = markers.recognizeEndpoints().join();
    List<Optional<Marker>> found = markers.read().join();
    int ownerEpoch = Math.max(ownerRecord.ownerEpoch(), markers.latestOwnerEpoch().join());
    for (int position = 0; position < found.size(); position++) {
      Optional<Marker> marker = found.get(position);
      if (!unmarkedToo && marker.filter(one -> one.endpoints() == found.size()).isEmpty()) {
        throw new CommandFailure(
            blobs.endpoints().get(position)
                + " lacks this cluster's marker. Check --blob-bucket, and the list and order of"
                + " --blob-endpoint. If they are right and the marker is lost, add --unmarked");
      }
      ownerEpoch =
          Math.max(ownerEpoch, marker.map(one -> one.ownerRecord().ownerEpoch()).orElse(0));
    }
    int nextEpoch = ownerEpoch + 1;
    long token = ThreadLocalRandom.current().nextLong();
    mark(() -> latest.get().takenOver(nextEpoch, token), notice);
    directory.accept(new AdminCommand.TakeBucket(nextEpoch, token));
  }

  /**
   * The other copy may be in the middle of a renewal, and write its own marker once more. This
   * cluster may also go on renewing until the markers arrive, which must not then look like those
   * of an old copy.
   */
  private void mark(Supplier<OwnerRecord> next, Duration notice) throws InterruptedException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      markers.write(next.get()).join();
      Thread.sleep(notice);
      if (markers.judge(next.get()).join().permitsWrites()) {
        return;
      }
    }
    throw new CommandFailure("the bucket's markers do not stay as they are written");
  }
}
