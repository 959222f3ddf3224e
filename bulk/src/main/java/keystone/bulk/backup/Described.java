package keystone.bulk.backup;

import java.time.Instant;
import java.util.Optional;
import java.util.SortedMap;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.wire.history.Checkpoint;

/**
 * A checkpoint's description as a bucket has it, and the sizes of its objects. Its methods block.
 */
record Described(
    String name, byte[] bytes, long version, Instant time, SortedMap<String, Long> objects) {
  static Optional<Described> find(BlobStore bucket, long cluster, Checkpoint checkpoint) {
    String folder = new HistoryLayout(cluster, 0).descriptionFolder();
    // A change of coordinator can leave two, and all workers must take the same.
    return HistoryLayout.parse(Copies.await(bucket.list(folder))).stream()
        .filter(entry -> entry.isOf(checkpoint))
        .flatMap(entry -> read(bucket, entry.object(), checkpoint.name()).stream())
        .findFirst();
  }

  /** Empty if the object has gone, or describes a checkpoint of another name. */
  static Optional<Described> read(BlobStore bucket, BlobInfo object, String checkpoint) {
    return Copies.unlessGone(bucket, object)
        .flatMap(bytes ->
            Optional.of(Description.decode(bytes, object.name()))
                .filter(found -> found.name().equals(checkpoint))
                .map(found ->
                    new Described(
                        object.name(),
                        bytes,
                        found.version(),
                        Instant.ofEpochMilli(found.timeMillis()),
                        found.objectSizes())));
  }

  Receipts receipts() {
    return new Receipts(HistoryLayout.planOf(name));
  }
}
