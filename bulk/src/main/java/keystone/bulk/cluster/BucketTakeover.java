package keystone.bulk.cluster;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import keystone.blob.BlobStore;
import keystone.blob.lease.Marker;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.store.history.Heirs;
import keystone.wire.directory.OwnerRecord;

/**
 * Begins a new owner epoch for one cluster's folders, which stops whoever has used them (B5). Its
 * methods block.
 */
public final class BucketTakeover {
  private static final int MAX_ATTEMPTS = 5;

  private final BlobStore blobs;
  private final long clusterId;
  private final Runnable outlastLeases;
  private final Markers markers;

  /**
   * Makes one that has read nothing.
   *
   * @param outlastLeases returns once nobody can hold a lease from before its call
   */
  public BucketTakeover(BlobStore blobs, long clusterId, Runnable outlastLeases) {
    this.blobs = blobs;
    this.clusterId = clusterId;
    this.outlastLeases = outlastLeases;
    markers = new Markers(blobs, clusterId);
  }

  /**
   * Takes them for a copy of the cluster itself, unless it has an heir (B11).
   *
   * @param ownerEpoch that copy's
   * @param own gives its owner record, as of the call
   * @param unmarkedToo whether to take a bucket that shows no sign of being this cluster's
   * @return the record of the new owner epoch, which the directory must then be told
   */
  public OwnerRecord forCopy(int ownerEpoch, Supplier<OwnerRecord> own, boolean unmarkedToo) {
    var _ = markers.recognizeEndpoints().join();
    requireNoHeir();
    OwnerRecord taken = take(ownerEpoch, own, unmarkedToo);
    // A restore that records its heir later than this sees the new epoch.
    requireNoHeir();
    return taken;
  }

  /**
   * Takes them for another cluster, which is restored in this one's place (K8). Of that cluster's
   * record only the addresses are used. So the epoch is the next, which this cluster's nodes look
   * for, and its serial is below any that a copy of this cluster would write.
   */
  public OwnerRecord forHeir(OwnerRecord ofHeir) {
    var _ = markers.recognizeEndpoints().join();
    return take(0, () -> OwnerRecord.NONE.locatedAt(ofHeir.members()), true);
  }

  private void requireNoHeir() {
    List<Long> heirs = Heirs.of(blobs, clusterId).join();
    if (!heirs.isEmpty()) {
      throw new BulkException(
          "a restore in place has given this cluster's objects to the cluster %s, whose graph it would destroy. Use that cluster. If that is gone, or its restore did not finish, restore from the bucket into a new one."
              .formatted(
                  heirs.stream().map("%016x"::formatted).collect(Collectors.joining(" and "))));
    }
  }

  private OwnerRecord take(int afterEpoch, Supplier<OwnerRecord> taker, boolean unmarkedToo) {
    List<Optional<Marker>> found = markers.read().join();
    int ownerEpoch = Math.max(afterEpoch, markers.latestOwnerEpoch().join());
    for (int position = 0; position < found.size(); position++) {
      Optional<Marker> marker = found.get(position);
      if (!unmarkedToo && marker.filter(one -> one.endpoints() == found.size()).isEmpty()) {
        throw new BulkException(
            blobs.endpoints().get(position)
                + " lacks this cluster's marker. Check --blob-bucket, and the list and order of"
                + " --blob-endpoint. If they are right and the marker is lost, add --unmarked");
      }
      ownerEpoch =
          Math.max(ownerEpoch, marker.map(one -> one.ownerRecord().ownerEpoch()).orElse(0));
    }
    int nextEpoch = ownerEpoch + 1;
    long token = ThreadLocalRandom.current().nextLong();
    return mark(() -> taker.get().takenOver(nextEpoch, token));
  }

  /**
   * The other copy may be in the middle of a renewal, and write its own marker once more. The taker
   * may also go on renewing until the markers arrive, which must not then look like those of an old
   * copy.
   */
  private OwnerRecord mark(Supplier<OwnerRecord> next) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      markers.write(next.get()).join();
      outlastLeases.run();
      OwnerRecord expected = next.get();
      if (markers.judge(expected).join().permitsWrites()) {
        return expected;
      }
    }
    throw new BulkException("the bucket's markers do not stay as they are written");
  }
}
